# A stale route may mislead the fence

**Status: open.** An independent tester (a model) suspected it, on the core. Reading the code bears it out. It has not been reproduced, and has no test.

A range's replicas change within one epoch, and of two routes with one epoch `RouteMap::Learn` keeps the one that came last. A compute node hears routes from memory nodes and from etcd, so a late one from etcd can bring back an older replica set until the next arrives.

The node's roll call uses those sets. If a partition leaves it a quorum of the old set and none of the new, it is not fenced, although the other side can write.

Keeping the first route would be as wrong, since routes of one epoch have no order. They need a version from the log, which etcd would store too. A node that has not yet heard of the change would still have the old set.
