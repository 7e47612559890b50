# An empty etcd at the first endpoint is believed

An independent tester (a model), on the operator's tools, restarted etcd's first member on a new disk without its peers. Commands said that no node had joined.
A memory node on an empty folder founded a second cluster there, and every later start was refused.

A member that held another cluster was passed over, but one that held none was always accepted. It is now passed over too, if another endpoint holds the cluster.

While etcd is really empty, each call first asks the other endpoints, and waits for any that is frozen. That ends with the first memory node.
`EtcdTest.AnEmptyEndpointIsPassedOverForOneThatHoldsTheCluster` shows it.
