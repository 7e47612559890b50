# A hung lane kept its ranges

**Found by** a reviewer (a model) who read the documents, where it stood as a limit. No real hang has been seen; the test stops one thread with `ptrace`.

**Cause.** Beats come from a thread of their own, so that a busy lane is not taken for a dead node.

**Fix.** A compute node exits once a lane has run no task for 30 s. It holds no data, and taking back only the lane's claims would have left that lane's Redis
clients without answers. The watcher counts its own looks, so that a frozen process does not end when it wakes.

**Cost.** One wake-up of each lane a second. The lane's ranges still stand still for 30 s: under a sanitizer a sound lane's turn can take seconds.

**Test.** `test_a_node_with_a_hung_lane_ends` in `tests/test_hangs.py`, which fails without the fix.
