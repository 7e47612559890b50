# An empty etcd hides a zone that is down

An independent tester (a model), on upgrades, stopped one zone of three together with etcd, and started etcd empty. The whole store was copied into the other two zones, and `weir status --wait` then succeeded.

Zones were known only from etcd's members. Nodes that ranges named but etcd did not list were replaced one by one, as lone nodes.

Those nodes now count as one zone without a name, under the same rule as any other. So their copies wait until they return or are declared lost, and the status stays unhealthy.
A single such node is still replaced, as a lone node always is. A cluster without zones is not affected. It costs nothing else.

`Zones.OneStaysDownWhenEtcdHasForgottenItsNodes` shows it.
