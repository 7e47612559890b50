# An etcd that is restored from a rival history's backup stops every node

An independent tester (a model), on the operator's tools, found it.

etcd was backed up after a recovery. A disaster destroyed etcd and all nodes that knew of that recovery, and a second one reopened the keys. Later etcd was restored from the backup.
Every node stopped, with exit code 0, and its log first advised to start it on empty folders. That would have destroyed all data. The status showed dead nodes, and did not mention rivals.

## Cause

A node takes etcd's record for the served history, although no running node may belong to that.

## What changed

The log's first advice is now for this case: stop all nodes, empty etcd, and start them again. That loses nothing. It no longer advises to empty any folder that is in use, but to move it aside.

## What was not tried

The nodes could stay, and replace the record once no node of its history has a lease. Meanwhile compute nodes would learn the rival's routes and recovery orders from etcd, and they cannot unlearn those. No time was left to build and test that.

The exit code stays 0. A supervisor would otherwise restart a refused node for ever, and that node could be the first to reach etcd after its next loss.

**Since 0.5.** By [the rule of histories](../histories.md), a running node treats such an etcd like another cluster's. Every call to etcd reads the record first, so the node learns none of the rival's routes. `test_an_etcd_that_is_restored_from_a_rivals_backup_stops_no_node` tests that.
