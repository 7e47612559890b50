# A client that was polled seldom never connected

**Found by** an independent tester (a model), on the C++ client.

**How it showed.** A program that called `Poll(0)` every 2.1 s got `kBusy` for every call, from an idle cluster. Nothing was lost.

**Cause.** The handshake advanced one step in each poll, and both sides give it 2 s.

**Fix.** A polled client notices when a gap of over 75 ms has held up a dial. It starts that dial again on a thread, and makes its later ones so too. Each thread ends with its handshake. A program that
polls promptly while it connects gets none, and one that cannot have a thread dials as before.

**Not chosen.** A longer limit only moves the threshold, and lets silent callers hold a node's descriptors longer. Waiting inside `Poll(0)` breaks its contract. A thread for all dials would
reach every program that uses a plain client, which matters to those that fork or wait for signals.

**A first threshold was too high.** At 125 ms, a program that polled every 120 ms needed 11 polls for its first write by a host's name, which is at the edge of that write's patience.

**Cost.** A thread and three descriptors for each dial of such a program, while it lasts.

**Tests.** `tests/test_slow_polls.py`, which failed without the fix with and without TLS, and `src/common/io/net/connector_test.cc`. With three compute nodes and gaps of 150 ms to 2.1 s, a first write took 5 to 7 polls.
