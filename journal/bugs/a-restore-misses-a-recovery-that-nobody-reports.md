# A restore missed a recovery that nobody reported to it

**Found by** a tester (a model).

**How it showed.** A restore had only the clients' password, a recovery dropped a third of its rows, and etcd was away when it ended. It exited with 0.

**Cause.** It took any status for proof that there had been no recovery. Without etcd and the nodes' reports, that status had the routes from the restore's start.

**Fix.** A status counts only if an owner reports on each range of the restore's keys. Otherwise it compares the cluster and loads what is missing, until nothing is.

**Cost.** A restore with only the password always reads all rows back, and so does one that ends amid a fail-over.

**Test.** `test_a_restore_loads_again_what_a_recovery_has_dropped[without any report]`.
