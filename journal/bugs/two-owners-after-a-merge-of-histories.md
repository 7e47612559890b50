# Two ranges served the same keys, under a healthy status

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two recoveries knew nothing of each other. The first had made one range of all keys, and the second had reopened those from `m` on. Once all nodes ran together, both ranges were served for good.
A `SET` got `OK`, and a `GET` on another node gave the old value. It took a merge of the histories, or a spare node that had run in both, or an unfinished upgrade.

**Cause.** A range was barred only if a later one had its first key. Within one history that is enough, as a recovery reopens the keys below first. The cluster's view cut the wide range short, so the status and the planner saw no overlap.

**Fix.** An owner that knows of a later recovery's route among its keys stops serving, and splits those keys off from the top down. The old rule then bars each part that the recovery has replaced, and the other parts keep their data.

**Rejected on paper.** To bar the whole range, which would lose keys that only it has. To refuse at the merge, which two of the three ways never pass.

**Wrong guess.** I expected the planner to have to find the parts, and wrote a test that played its role. They were taken as vacant ranges before it looked.

**What is left.** The wide range serves until its node hears of the later route, from etcd or from that range's owner. Writes in between are given up with it.

**Cost.** A starting range looks at the known routes for each early write. Not measured.

**Tests.** The two scenarios in `overlaps_test.cc` fail without the fix. The tester's script held once in each of its three forms.

**Since 0.5.** By [the rule of histories](../histories.md), histories are never merged, so the split of reopened keys is gone with its tests.
