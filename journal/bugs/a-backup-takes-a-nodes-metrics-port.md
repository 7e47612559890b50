# A backup with a node's settings file took that node's metrics port

**Found by** an independent tester (a model), on use in the field.

**How it showed.** Whichever of the two started second failed, since the port was taken.

**Cause.** A command passed over only `resp` in a node's file, and `weir backup` had since got a `--metrics` of its own.

**Fix.** It passes over `metrics` too.

**Test.** `test_a_backup_leaves_a_nodes_metrics_port_alone`.
