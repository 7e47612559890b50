# One crash gave `UNKNOWN` to a client that had paused

**Found by** an independent tester (a model), on the C++ client.

**How it showed.** A client issued a write and did not poll for 45 s. Its compute node was killed and started again meanwhile. That write ended as `kUnknown`, and so
did one that was issued after the pause, in 4 of 4 runs. The tester also saw it once with no fault, in clients that paused with 800 KB in flight. That was not traced.

**Cause.** A write's number is the wall clock, and owners forget numbers after 30 s. The first poll finds the connection closed, so its writes are in doubt, and cannot get new numbers.
The later write had an old number too: the clock was read once for each turn of the loop, and no turn begins between polls.

**Fix.** Each write reads the clock, which mends the later write. For the one from before the pause, a range now remembers its writes for an hour while its retry table has at most 32 KiB.
That is about a thousand clients, or 2,500 writes whose results their clients have yet to confirm.

We had turned that down on paper, as it would "fail just the same on a busy range". But the table grows with the clients and the writes in flight, not with their rate.

A busy range still forgot the paused client after 30 s, although that freed next to nothing. So [only old results count now](a-stale-number-stays-in-doubt.md), and a range with under 4 KiB of those forgets nobody.

**What is left.** A pause of over an hour in a range that has 4 KiB of results as old, or of over 30 s at 32 KiB. Only a table without bounds could settle every such write, since a range cannot tell a client that pauses from one that has gone.
Noticing that a write never left would not help a client that polled once before its pause. A thread that polls for the program would not run while the whole process is stopped.

**Cost.** One more reading of the clock for each write. Up to 32 KiB more in a range's state, which each take-over copies.

**Tests.** `WritesTest.AWriteThatIsIssuedAfterAPauseSurvivesALostConnection`, `Retries.ASmallTableSettlesTheWritesOfAClientThatStoodStill` and `tests/test_slow_polls.py`. The scenario after the second shows what is left. Also `AWriteIsSettledOnceAfterAPauseOfHours` and `RecentResultsOfOthersDoNotShortenThePause`.
