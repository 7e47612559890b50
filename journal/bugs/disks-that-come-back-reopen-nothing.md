# Disks that came back reopened nothing

**Found by** two independent testers (models), on storage and on the operator's tools.

**How it showed.** Two memory nodes started on empty mount points, and the status said "bring back their disks". With the disks back
every range stayed closed, and only `weir recover --accept-loss` was left.

**Cause.** etcd had one mark for each name. The journal in the empty folder began at that mark and moved it on, so the real disk passed for an old one.

**Fix.** The mark names its pair of folders, and remembers up to three former pairs, each with the ranges that the node has held elsewhere
since. A pair that returns has lost only those.

**Rejected.** Leaving the mark alone until the new folder holds something fails in any cluster of over three nodes: one range that is
still open refills the new folder, and the real disk is then old for the closed ones too.

**Cost.** After a disk is replaced, the node's mark grows by 19 bytes for each range that it holds, up to 256. The list is as late as the mark, by up to 2 s.

**Tests.** Two in `tests/test_folders.py`, of which the first fails without the fix and the second guards the other direction;
`src/memory/node/etcd_recorder_test.cc` and `src/memory/replica/restart/recovery_test.cc`.
