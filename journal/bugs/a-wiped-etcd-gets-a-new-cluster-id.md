# A wiped etcd got a new cluster id

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** etcd came back empty while memory nodes on empty folders waited for it. They founded a second cluster, in which
500 of 500 keys read as nil, and the real nodes were refused.

**Cause.** A node without an id drew one at once. It asks every 100 ms, and a running node every 1 to 4 s.

**Fix.** It first watches the empty etcd for 6 s, in which any running or waiting node of the old cluster writes its id.
`weir local up` knows when its cluster is new, and draws the id itself.

If every old node was down for those 6 s, one new node still founded a cluster, and the old nodes were refused. Now a cluster that has not chosen its first range gives way to a memory node that starts with ranges.
That node replaces the record and deletes the other keys at once. The new nodes stay out until they are started again.

- Waiting with the founding until three new nodes are there was not built. `systemctl start` returns only once a node has joined, so a setup of one machine after the other would hang.
- A first version had the new nodes stop by themselves. Its test failed, as each process's client of etcd stays with the first cluster that it finds: the old node locked itself out, and the new ones could not read what had happened.

**Since 0.5.** Three new memory nodes and a compute node still formed a second cluster, as they saw just what they would of a new one. By [the rule of histories](../histories.md), only `weir init` founds a cluster. The wait and the giving way are gone. `tests/test_newcomers.py` and `init_test.cc` test that.
