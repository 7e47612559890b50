# Serving without etcd

## The problem

An operator declares a running compute node and two running memory nodes lost, and accepts the loss. If those three reach each other and are most of the memory nodes that they know, [they go on serving](bugs/cut-off-nodes-serve-after-a-recovery.md).

## The options

| A compute node without etcd serves while it hears | An old side with two of three nodes | An old side with all nodes | etcd and one spare memory node are killed |
| --- | --- | --- | --- |
| Most memory nodes. This is the default. | Serves old data | Serves old data | Reads go on |
| All memory nodes | Stops | Serves old data, by reading | Reads stop within 5 s |
| Nothing will do: `--require-etcd` | Stops | Stops, by reading | Reads stop, even with every memory node up |

The second was built in "Try isolating a compute node without etcd by its oldest answer", and the open test passed with it. But the loss of a zone that holds etcd's majority would stop a whole cluster, which witnesses exist to prevent, and the hole only narrows. So it was taken out.
Six process tests of faults without etcd passed with it all the same, probably as they end within the 4.5 s.

No rule that counts memory nodes can close the hole. A recovery may use only new nodes, so the old side can be the whole old cluster. That sees just what it would if etcd were down.
So service without etcd and safety from a false `weir node lost` exclude each other.

## The choice

The operator has it. The default keeps the promise to serve without etcd, because the other fault takes a false statement by the operator, after a refusal that warns of just this.
With `--require-etcd`, the wait that every recovery already makes is enough, whatever was declared.

The tests are `test_given_up_nodes_that_were_the_majority_stop_serving_if_etcd_is_required` and `test_a_node_that_requires_etcd_serves_only_beside_it`. The same case without the flag is in `tests/test_open_recover.py`.
