# Estimates kept space from returning

**Found by** an independent tester (a model), on the tree, and by CI.

**How it showed.** A full disk stayed full, and puts stayed refused, after 98% of the data was deleted. An idle range kept 96 MiB for 3 kB of live
data. A range with a third of its data deleted was not swept while it took one write a second. The first test of `tests/test_space.py` failed
once in CI. That run's output was not at hand; the tester made the test's steps fail at their wait for a flush.

**Cause.** Every flush for the sake of space rested on one estimate: a tombstone hides a value of the mean size. With mixed sizes that was
200 times too low, and overwrites did not count at all. The last few tombstones of a range were never flushed. And no rule swept a busy range
for the quarter of garbage that the documents named.

**Fix.** An estimate may hasten a flush, but not prevent it. On a tight disk any tombstone is flushed after 250 ms, and an idle range is flushed once
its oldest unflushed write is 30 s old. To be as quick as promised, the rules for idle and busy ranges also look the files' samples up in the memtables;
samples are drawn by size, so they find large values. A range is swept once a quarter of it has been garbage for 15 s. The test of space is unchanged.

A first attempt had only the 250 ms and the 30 s. It would have kept the idle range's space for 30 s where 4 s are promised.

**Result.** In the tester's steps puts return at once, the idle range is empty after 5 s, and the busy one shrinks after 29 s. Before, none did in 60 s.

**Cost,** not measured. Up to one more flush in 30 s for a range that is written now and then, and up to four a second for each range that takes deletes on a tight disk.
A busy range is swept at a quarter of garbage even if the node as a whole has less.

**The busy range came back.** The tester's script later saw 5 to 8 of its 19 MiB return in three runs of three, and nothing in 85 s in a fourth. Both it and the store were at fault.
It takes its first measure 25 s after the load, when up to 8 MiB may still be unflushed, so those three runs had freed about 11 MiB. The rest stayed, presumably because one sweep took the
estimate below a quarter. In the fourth the tombstones were flushed, but the range was one file of 600 large values, which got 16 samples: a third of
garbage then reads as under a quarter about one time in six. A file now gets a sample for each 128 KiB too, still at most 64. And once deletes have hidden a quarter of a range, it is swept down to a tenth.
Four runs then left 1 to 3 MiB of the 19. The script still failed one of them, whose first measure was 8 MiB short.

**Tests.** `src/memory/replica/maintenance/reclaim_policy_test.cc`, and `MixedTreeTest.SamplesShowWhatMemtablesHide` in `src/memory/store/tree_test.cc`.
