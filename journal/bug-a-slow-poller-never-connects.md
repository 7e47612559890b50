# A client that is polled seldom never connects

**Found by** an independent tester (a model), on the C++ client. **It is still open.**

**How it shows.** A program that calls `Poll(0)` every 2.1 s gets `kBusy` for every call, from an idle cluster. Nothing is lost.

**Cause.** The handshake advances one step in each poll, and the node gives it 2 s.

**Why it is not fixed.** No fix was tried. A longer limit only moves the threshold, and lets silent callers hold a node's descriptors longer. A real fix
finishes handshakes on a thread. That would give a thread to every program that uses a plain client, which matters to those that fork or wait for signals.

**Meanwhile.** Call `Drain()`, or poll more often, while calls are under way.

**Test.** `tests/test_open_slow_polls.py`, which is expected to fail. With a poll every 0.3 s, its write is acknowledged.
