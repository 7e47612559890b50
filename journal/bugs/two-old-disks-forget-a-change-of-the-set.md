# Two old disks lost a write just after a node was removed

**Found by** an independent tester (a model), on [the fix for two disks that go back](two-disks-that-go-back-lose-writes.md).

**How it showed.** A node was drained, stopped and declared lost, and a write got `OK`. All nodes crashed. Two disks went back to before the drain, and the new third member started 5 s late. The old value was served for good, in 5 runs of 5.

**Cause.** The change of the set and the write both committed on three copies, so no mark was asked for. The old disks did not name the new member, and the only other copy that did was the one that left.

**Fix.** A member leaves a set of four only once etcd has marks from a quorum that cover that set. Disks from before it are then noticed.

**Cost.** A move of a copy waits for one write to etcd. Without etcd the old member stays, and writes go on.

**Tests.** `TwoOldDisksAreNoticedIfTheMemberThatLeftIsLost` and `AMemberLeavesOnlyOnceEtcdIsBackAndWritesGoOn`.
`reconfigure.pml` with `MARKS` passes with the rule in 4.1 million states, and fails without it. It has one owner, which ends with the first fault; with one that goes on, the search was unfinished at 61 million.
