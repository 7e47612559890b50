# After going back to 0.4.1, a second upgrade keeps expired keys alive

**Found by** a model tester, which upgraded from 0.4.1, went back, and upgraded again a day later by a short stop of all nodes.

**How it showed.** The cluster's time fell back by a day. A lock with `EX 10` was still held 15 s after its deadline, and each new `SET … EX 10` got `BUSY`.

**Cause.** The first attempt left `node-time`, which 0.4.1 neither updates nor removes. The second went on from it, and so took all the time under 0.4.1 for a stop.

**Fix.** Below level 3, where 0.4.1 may still run, the file names the run that saved it. It counts as missing if the superblock has a later run. Each start saves it again, so that short runs do not lose it.

Starting from the highest time that the node's ranges have logged would need no new field, but would spread one range's wrong time to all. Ignoring the file below level 3 would take the guard against wrong clocks from every unfinished upgrade.

**Cost.** Release 0.5.0 takes the longer file for a missing one. That matters only for a cluster below level 3 that goes from 0.6.0 to 0.5.0, which then begins with its peers' time or its clock, as after 0.4.1.

**Test.** `SavedTime.ItCountsAsNoneIfAReleaseThatIgnoresItHasRunSince`.
