# Nodes that etcd had forgotten made its absence stop all service

**Status: fixed.** An independent tester (a model), on the operator's tools, found it.

Three of six memory nodes were drained and stopped, and etcd lost its data before they were declared lost. The status was healthy, and `weir node lost` did not know their names. At the next outage of etcd, every request got `BUSY` after 4.5 s.

## Cause

A compute node is isolated if it hears from neither etcd nor most memory nodes. It counted every node that it had ever known, unless it had seen it declared lost.

## Fix

A node that etcd no longer lists counts only while a known replica set names it. A compute node that has just started counts the same nodes.

## Cost

After etcd's loss, a spare node does not count until it has registered again. A search for a lost range and one for the change feed's log still ask forgotten nodes, as those may hold the only copy.

## Test

`Leases.NodesThatEtcdHasForgottenCountForIsolationOnlyWhileTheyHoldReplicas`, and `tests/test_forgotten_nodes.py`.
