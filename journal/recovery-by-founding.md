# A recovery founds a new range from the latest copy of each key

## The problem

`weir recover` had two ways to reopen keys. It reopened a range **in place**, with a log record that cut it to the bounds in the order. Or it **founded** a new range, empty or from
a copy from before a split. Some two hundred lines chose between the two and patched the choice: which keys to take back, which copies to spare, which could donate, which joins a copy had missed.
Each of the bug files on recoveries added a case. The last one lost rows that an answering node held intact. A paused node had got a range's seal but not its join, and the range was
split again elsewhere. A sealed copy could neither donate nor take keys back, so the command cut it in place, and said that no copy of the upper keys was left. It did so 5 times of 5.

Two more losses had the same root, that the plan thought in ranges while copies of a key lie in several: joined keys started empty beside a copy from before their split,
and whole sealed copies were joined again although a copy from after their join answered.

## The rule

For each closed key, take the latest copy that answers, whichever range it belongs to. Each run of keys with one such copy becomes a new range, made from that copy, which is only read.
No order can cut a copy any more: the owner has lost the code for it.

`quorum::LatestCopy` is the order. Within a range it is the rank of the logs. Between ranges it is `joined`, and then the first key, since a key changes hands only by a join, a recovery or a split.

## Wrong guesses

- **Epochs order the copies of a key.** The old choice of a donor said so. But a sealed range may be taken again after its join, and a copy may log later terms before it applies a split.
- **`joined` can be read from the end of the log.** A join that is not applied may have been overruled. It now counts only for the keys that it brings.
- **A half-founded range is the latest copy,** as it has the highest epoch. Then a second run would prefer it to a later copy that has come back meanwhile, or to a sound twin of a source that proved damaged.
  So a new copy keeps its source's epoch and position until its start record commits, and ranks by those. One that was founded empty does not count at all.
- **`Contents::Excerpt` already did all that was needed.** It stopped at any join record. After a join of no keys, which every recovery logs, nothing forces a new checkpoint, so a second recovery would have waited for ever.
  It now replays joins. It also carries over the epoch of the range's end, without which an old sealed range above would fit again, and the mark of an operator's split.

## What founding lacks, and what makes up for it

| In place | By founding |
| --- | --- |
| The fence deposed an old owner, on the copies that answered. | The lane fences the old copies too, and marks them as having lost writes. They keep their rows. |
| An order for a sealed range was harmless after its join. | It would found a second range inside the joined one. So the lane compares all copies again, and drops the order if one is later than its source. |
| Two copies could commit the start record at once. | The new replicas must first be filled, and any other take-over would break that off. Seed 962 did so every 2 s, for ever. So a lane leaves a range alone while its decree stands and no copy has started. |
| Copies repaired each other's damage. | They cannot across ids. So a damaged copy that has peers, and that keeps exactly its keys, is still reopened under its id. That is the one exception, and it cuts nothing. |
| A copy that was a little behind caught up from the log. | Both other replicas copy the whole range, and the old copies take room until then. |

The last row is the cost. It matters most after all nodes have crashed under `--ack memory`, when every range is closed and is then copied twice.
With 256 MiB in 16 ranges, on four cores that other tests kept busy, the command took 11.7 s against 1.1 s in place (one run each). The disks, limited to 420 MiB, were back at their old use when it ended,
as each old range is freed while the next is copied. We did not time a large cluster, where the time grows with the data.
Letting each member with an equal log make its own excerpt would save the copying. It was dropped on paper: the copies of one id must begin with the same rows, and nothing checks that across nodes.

Reopening in place wherever it would cut nothing was also weighed. It is cheaper, but it keeps two paths, of which the rare one would again be the one that loses data.
If the time comes to matter more, that is the way: drop the condition of damage from `NeedsItsPeers`.

## Keys that start empty

A route in etcd may be old, and the range may since have moved to nodes that a restored etcd does not list. So all keys that start empty now need `--no-unlisted-nodes`, as keys without a route did before.

## A decree inside a served range

An interrupted recovery could leave its decree on keys that the range below had just joined. Nothing heeded it until a later split began a range there, which was closed at once.
The planner now deletes such a decree. That is safe because the order that goes with it expires, by the second row above.

At first it expired only if its lane heard from some copy of the joined range. A scenario showed what happens if those are all silent and the source is still there: the order was carried out,
and a key that had been written since the join went back to its old value. So the order now lists the nodes that answered its plan. It expires if one of them does not answer the lane, and two or more are silent, which is enough to hide a range.
The command then plans anew.

| Other option, not built | Why not |
| --- | --- |
| Ask the lane's routes, or whether it still knows the decree | A paused lane, which is what makes an order late, has old news of both. |
| Require an answer from all nodes but one | A recovery often runs with two nodes silent that are not declared lost. |
| Wait for the silent nodes instead of expiring | The waiting take would look like a new range, and hide the closed one from the next plan. |

The order still missed a joined range that lay wholly on nodes which were silent both for the plan and for the lane, and came back in between. That has [since been reproduced and fixed](bugs/a-late-order-whose-nodes-are-silent-twice.md).

## Sealed keys that cannot be joined again

One of 12,000 seeds beyond the promises (1016 of caf5313) left some keys closed for good, and the recovery found nothing to do. Their range had been sealed and joined, and its three copies were left over.
The keys were split off again, and all later copies of them were lost. The cluster view took the sealed range for a live one that only awaited its join.
But the range below had been founded with the epoch of that later split, so each owner of the sealed range concluded, rightly, that it had been joined already.

The view now knows what the owner knows. A copy's summary has the epochs of its seal and of its end, and a sealed range is obsolete if the range below was split at its first key after the seal.
The keys are then a gap, which the recovery fills from the sealed copy once every node answers or is declared lost.

Two shorter ways were dropped on paper. Without the end's epoch the old rows would be joined again unasked, although the later range may only be silent.
And if the owner marked the sealed copies as having lost writes, the range would count as closed, and be reopened without waiting for silent nodes.
Until the recovery, each new owner of the sealed range still takes the range below to its own lane, about five times a second in that seed.

## A join that a copy has only logged

One of 23,500 later seeds beyond the promises lost a write that a copy still held. A range had been joined, and its sealed copies were left over. The range below took a write behind the join, and then lost two disks.
The recovery founded the lower keys anew, the sealed range joined its old rows to that, and the copy with the write was freed. Only an *applied* join had barred a sealed range, since a logged one may be overruled.

Now a logged join bars it too, once a recovery has replaced the range that logged it: nothing can overrule or commit it any more. The owner and the view share that rule, `quorum::HasOrphanedJoin`.
The keys are then a gap, which the recovery fills from their latest copy.

My first guess was wrong for that seed, but was a bug too: a copy that had logged a join and then a split seemed to hold none of the joined keys. Its summary now says where the join ends.
Widening the plan to the sealed keys was dropped on paper. They are a later part of the plan, and the sealed range would be joined before their turn came.

The seed no longer takes that course, as other code has changed. `Scenario.ASealedRangeIsNotJoinedAgainBesideACopyThatHasOnlyLoggedItsJoin` fails without the rule.

## Checks

The simulator used to forgive a recovered key any value that was ever sent for it. It now reads the key from every copy on every running node when the loss is accepted, and fails the run if the key comes
back older than an acknowledged value that one of them held. That check uses only the clients' history, and none of the plan's ordering. It also forgives the sealed keys that the command names, which it had overlooked (seed 70017198 of f0e975b).

With the old plan, that check failed 6 of 2,500 seeds beyond the promises. Its first form also failed a right recovery, once in some 8,000: a copy had an overruled attempt at a write whose retry was later acknowledged.
So a log's unapplied end now counts only in the latest epoch. Seed 3126 seemed to show a real loss after that, but it had run on a build with the first form. The write lay in a log that ended in epoch 20.
Epoch 22 had overruled it, as reads showed, and the recovery took the log of epoch 22. The retry was acknowledged later, and every running node had gone back to a disk from before it.
Two runs that had been stuck (70073747 and 70108913) had asked for a third node while three answered. A kept copy no longer rules out its node.

The tests are `src/testing/sim/scenarios/recoveries_test.cc`, `src/protocol/quorum/latest_copy_test.cc`, `src/control/recovery/missed_joins_test.cc`, and
`test_a_decree_that_is_left_inside_a_served_range_closes_no_later_split`.
