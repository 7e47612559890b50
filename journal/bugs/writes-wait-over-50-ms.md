# Writes wait for over 50 ms (open)

**Found by** the benchmarks, and confirmed by a reviewer (a model) on 60 machines.

**How it shows.** Under heavy load, and when a node of each kind fails, some writes wait for longer than the 50 ms that the user allows. Under overload
even a client that asks for little has waited 0.5 s. [Performance](../../docs/performance.md) has the figures.

**Cause.** There are several: fail-overs that overlap, commits that share a disk with merges, and slow nodes that keep their share. The collapse through RESP was never traced.

**Not tried.** It is speed work, which was set aside for correctness.

**Test.** `tests/test_open_waits.py`, expected to fail. On 32 shared cores it showed the bug in 6 runs of 6 at 250,000 writes/s, and in none of 4 at 100,000.
