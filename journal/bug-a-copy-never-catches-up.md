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

**What remains.** If even a copy at full speed takes longer than the log lasts, round after round, it ends only once the writes ease. Fetching the log beside the files might mend that.
That is an open bug. On a machine with a load average near 100, the tester's steps still made 11 checkpoints in 90 s without catching up.

**Test.** `Memory.ACopyThatTheWritesOutranIsNoLongerPaced` in `src/sim/memory_test.cc`. What remains has a test in `tests/test_open_store.py`, expected to fail; it showed the bug in 2 runs of 3.
