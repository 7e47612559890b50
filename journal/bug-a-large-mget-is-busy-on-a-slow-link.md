# A lone large MGET always gets BUSY on a slow link

**Found by** an independent tester (a model), on clients. **Open.**

**How it showed.** Through a proxy that received at 100 Mbit/s, nine of nine `MGET`s of 25 MB got `BUSY` after 1.4 s. A `RANGE` of the same rows took 2 s.

**Cause, by reading.** A `MultiGet` keeps at least 256 lookups in flight, whatever their size. The owner refuses those that have waited for a second, and one refusal ends the command.

**Not tried,** for lack of time: asking again for a refused key as long as other values keep arriving.

**Test.** `tests/test_open_large_reads.py`, in which a client that seldom polls stands in for the link.
