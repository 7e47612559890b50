# A compute node that ran through a change of `--ack` acknowledged from memory

**Found by** an independent tester (a model), on operations.

**How it showed.** The operator emptied etcd and started the nodes under `--ack disk`, but one compute node still ran under `--ack memory`. It went on owning ranges, and the status did not
list it. In the test it acknowledged ten writes, the memory nodes were killed, and all ten were gone from a healthy cluster.

**Cause.** The owner decided by its own flag whether to wait for the disks, and a memory node by its own whether a crash is a loss. Only the record in etcd kept the two alike, and a node that etcd
turns away goes on serving.

**Fix.** A memory node names its `--ack` in its answer to a fence, and a copy counts by its disk if either side says `disk`. So the flag of a running compute node no longer matters for safety, and it
registers whatever the record says, also when its keys were deleted under a lease that lives. It does not write its outdated flag into an empty etcd.

A memory node that is left running under the other flag is still turned away, and judges its own crashes by the flag that it ran with. No other setting is fixed for the whole cluster.

**Failed attempts.** Stopping a node that finds another `--ack` in etcd was dropped on paper. One new node with a wrong flag, first at a wiped etcd, would have stopped the whole cluster.

**Cost.** One byte in the answer to a fence. A compute node reads one more key from etcd, once a second at most.

**Test.** `tests/test_ack_changes.py`, `src/testing/sim/scenarios/ack_test.cc`, and `AComputeNodeThatRunsThroughAChangeOfAckIsListedAndDoesNotUndoIt` in `src/control/membership/membership_test.cc`.
