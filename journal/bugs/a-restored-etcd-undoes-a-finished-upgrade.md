# A restored etcd undid a finished upgrade

**Found by** an independent tester (a model), on upgrades.

**How it showed.** etcd was put back to just before `weir upgrade finish`. The status said that the cluster "may still go back", although all folders had level 2. With both compute nodes on 0.3.0, no range was served.

**Cause.** Memory nodes put their level back only when they registered. The restored etcd still had their leases, so they did not. The status believed etcd.

**Fix.** A memory node above level 1 checks the record at each renewal of its lease. The status takes the highest level in etcd, a folder or a log.

**Not taken.** Checking only when etcd's revision changes. A restored etcd can have the very revision that the node saw last.

**Cost.** One small read of etcd for each memory node every 4 s. An old compute node that starts before the first such check is let in, and the status then asks for its restart.

**Tests.** `LevelsTest.ItDoesSoTooIfARestoredEtcdStillHasItsLease` and `Upgrade.OffersNoWayBackOnceAFolderOrALogHasTheLevel`.
