# A recovery missed the keys of an unfinished split

**Found by** an independent tester (a model), in a recorded run.

**How it showed.** Two disks were lost while a range split. The third node held every key. `weir recover --accept-loss` reopened the lower part, and then said that no node knew of the rest.
It offered only `--no-unlisted-nodes`, as a way to give those keys up. With that flag it found them all.

**Cause.** The owner or the map knew of the split, and the last copy had not applied it. The cluster view takes the narrowest bounds, so the upper keys had no range. Any such gap needed the flag.

**Fix.** A closed range is reopened together with the gap above it, as far as one copy is the latest on both sides, and if every memory node answers or is declared lost. That undoes the split, as a recovery
always did if only the log knew of it. Where a gap still needs the flag, the refusal says whether an older copy has its keys.

**Rejected on paper.**

- To need no flag for any gap that some copy covers. After a loss of etcd's data, a left-over copy would then replace a range whose nodes are merely switched off.
- To reopen the upper keys as a second range. A command that is interrupted between the two would leave the same gap.

**What is left.** If a silent node was not declared lost first, the lower part is reopened alone, and the rest then needs the flag. It loses nothing by that.

**Cost.** None measured.

**Tests.** The first three in `src/control/recovery/survivors_test.cc`.
