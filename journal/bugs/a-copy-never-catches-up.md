# A copy of a busy range never caught up

**Found by** an independent tester (a model), under stress.

**How it showed.** A range of 300 MiB took 100 MiB/s of overwrites, and one of its nodes was away for 5 s. After 45 s that node had copied 8 checkpoints and
4.3 GiB, and was no nearer. The status said "wait".

**Cause.** The source keeps the log behind a checkpoint only while its pool has room, here for under 3 s. A copy that no quorum waits for is paced at 128 MiB/s,
and took longer. By then merges had replaced the files, so each round was as long as the last.

**Fix.** A replica that needs a second checkpoint before it has followed its owner copies that one with no pace, at the priority of a flush, and with four pieces in flight.
The source drops that log last, at 80% of its pool for logs. The same steps took 8 s on a busy machine, and 15 s with 700 MiB at 60 MiB/s.

**Failed attempts.** Taking the pace away was not enough: with one piece in flight the copy ran at 130 to 180 MiB/s. Holding the source's merges back, so that
later rounds have only new flushes to copy, caught up after 27 s with 300 MiB and not in 45 s with 700 MiB, and the runs that piled up had writes refused. Slowing the range's writes to fit the
copy was not tried, since one slow disk would then hold up a range that has a quorum.

**Cost.** Such a copy competes with flushes for the disk, and takes 4 MiB of memory.

**Second fix.** A copy at full speed could still take longer than the log lasts, round after round. The second round now spools the log: it fetches it on a connection of its own as it is written, and keeps it
in nameless files until the checkpoint is in. So the source need keep none. While it works through the log, the replica puts off its merges until its runs would slow other ranges.
With 1,000 MiB at 100 MiB/s, it caught up after 22 s and 2 checkpoints; 76fbfdb had not after 60 s and 8. With the tester's 300 MiB it took 8 s. Each is one run, at a load average over 100.

**Failed attempts at that.** On the connection of the files, the log waited behind them until the source had dropped it. Up to four more rounds of files, while the spool held more than a pool,
took 13 to 22 s where taking the spool at once took 8 to 12 s. Leaving the spooled log out of the journal would save a quarter of the disk's work. It was not tried, as a split in that log would make a range
from records that no crash could restore.

**Its cost.** The log of that round is written once more. A spool takes up to 16 MiB of memory, more with large records, and on disk up to twice the files to copy and the pool's share for logs, within half the room for puts.
A slow disk may take longer than it did with luck: on one five times as fast as the writes, four runs took 10, 11, 24 and 28 s, against 8, 16, 16 and 17 s before.

**What remains.** Each byte is spooled, journalled, flushed and merged, about 4.2 writes in all. On a disk that takes little more than that, the copy gains slowly, and below it not at all. A node without room for a spool does without.
That is an open bug.

**Tests.** `Memory.ACopyThatTheWritesOutranIsNoLongerPaced` and `Memory.ACopyThatTheWritesOutranNeedsOnlyOneMoreCheckpoint` in `src/testing/sim/scenarios/memory_test.cc`; without the spool, the second needs 10 checkpoints.
What remains has a test in `tests/test_open_store.py`, expected to fail. On a busy machine it showed the bug in 8 runs of 10.
