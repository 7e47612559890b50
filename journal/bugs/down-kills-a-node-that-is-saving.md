# `weir local down` killed nodes that were waiting for room

**Found by** an independent tester (a model), who tried to break the fix for stops on a full device.

**How it showed.** Under `--ack memory` on a full device, `down` killed all three memory nodes at its time-out. 214 to 375 acknowledged keys were gone.

**Cause.** That fix made a stop wait for room, but both supervisors still killed on a time-out.

**Fix.** Neither kills a memory node. `down` names it, leaves etcd running for its clean stop, and exits with 1.

**Cost.** A memory node with a hung disk must be killed by hand, and holds up its machine's shutdown. The systemd unit's change was not run.

**Test.** `test_down_kills_no_memory_node_that_is_still_saving` in `tests/test_hangs.py`, which fails without the fix.
