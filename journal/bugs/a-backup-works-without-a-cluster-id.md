# A backup or a restore went on without its cluster's id

**Found by** an independent tester (a model), on backups.

**How it showed.** Started in a new cluster's first seconds, a backup never copied its base and later refused its own folder. A restore waited out its patience. With etcd down, `weir backup --dir` likewise called its own folder another cluster's.

**Cause.** The commands took the id from etcd's record, where it is empty until a memory node joins, and which is a blank one while etcd is down.

**Fix.** They take the id that their connections are held to, which a local cluster's folder gives too, and wait until there is one. An empty id in an older folder counts as none. A backup opens its metrics port only after that wait, so that it shows no lag of 0.

**Tests.** `test_a_backup_begins_nothing_until_its_cluster_has_an_id` and `test_a_backup_knows_its_cluster_and_its_lag_through_outages`.
