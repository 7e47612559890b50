# A running node wrote into whatever took its folder's path

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An operator moved a local cluster's folder away without stopping it, and started a new cluster under the old name. Half a minute later the old nodes
flushed into the new folders, and ruined all three copies. Likewise, disks that were mounted over running nodes got those nodes' records of their stop. They then passed
for old disks, and every range closed.

**Cause.** A node locked and synced its folder by descriptor, but made, renamed, removed and listed files by path.

**Fix.** All of those go by the descriptor. The same mistake was in the start, which opens a missing `files/` or `journal/` only after it has waited for etcd. If that folder has
appeared with files in it, the start now fails.

**Cost.** None. The library with which tests make opens fail now wraps `openat`.

**Tests.** `test_disks_that_are_mounted_over_running_nodes_reopen_their_ranges`, `PosixDisk.KeepsToItsFolderWhenAnotherTakesThePath` and
`FoldersTest.LeavesADiskAloneThatIsMountedWhileTheStartWaits` each fail without the fix.
