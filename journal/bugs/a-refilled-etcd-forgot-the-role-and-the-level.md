# A refilled etcd forgot the cluster's role and level

**Found by** two independent testers (models).

**How it showed.** A secondary lost all copies and its etcd, while a compute node ran on. `weir recover` first demanded an upgrade, and then left the keys absent and writable.

**Cause.** Nodes put back the cluster's id, but not the hint of its phase. Only a memory node with data put back the level.

**Fix.** Every node remembers the highest level and the latest hint that it has read, and gives both back to etcd. A memory node keeps both through restarts.

**Test.** `ANodeWithoutDataGivesAWipedEtcdTheLevelAndTheRole`, `test_it_stays_read_only_through_the_loss_of_all_copies_and_then_of_etcd`.
