# Another cluster's `files/` and `journal/` were served

**Found by** an independent tester (a model), on an operator's slips.

**How it showed.** Each node's two folders were links to a disk, and two clusters' disks came up in each other's places. One cluster was healthy, served the other's rows, and
acknowledged 1,001 writes. With the disks put right it lacked those writes, and the other cluster had them.

**Cause.** `node-identity` lay only beside the two folders, which were compared with each other alone.

**Fix.** Each of the two has the identity as well, and it is checked in the same way.

**Limit.** Folders of an earlier release get it at their first start, which cannot check them.

**Cost.** Two small files, written once.

**Test.** `FoldersTest.RefusesBothHalvesOfAnotherNodeOrCluster` fails without the fix.
