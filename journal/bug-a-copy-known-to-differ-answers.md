# A copy that was known to differ still answered, and increments spread its values

**Status: fixed.** An independent tester (a model), on the faults that the manual admits, found it in 2 of 2 runs.

The tester changed 40 counters in one memory node's RAM, and waited until the status named that node. Then 1,300 of 4,000 `GET`s were wrong, and `INCRBY` logged 13 wrong sums, which the good copies took too.

## Cause

A finding was only a line in the owner's report. Nothing that chose a copy knew of it. [Filling a new copy](bug-a-clone-outvotes-the-right-copy.md) and [splitting](bug-a-split-hides-a-copy-that-differs.md) failed for the same reason.

## Fix

The owner now tells each replica what it found, and the replica stores that in its journal and checkpoint. An outvoted copy revokes its ticket and counts as having lost writes. It cannot leave quarantine until it has taken a peer's checkpoint.
It reuses none of its files for that, as the mistake may lie in their cache. Its log still counts for a take-over, since records have checksums.

If nothing tells which copy is right, each refuses the keys in question. The owner compares those again in ever smaller pages, so that their neighbours soon work again.

The first design was a log record, with the findings in the range's state. Every place that picks a copy would have had to look there: reads, catch-up, repair, joins and freeing. A copy that refuses by itself needs none of that.

## Cost

- The wrong copy is no longer kept as evidence. The logs keep its keys and position.
- While it is filled, its range has two voters, as after a lost disk.
- Disputed keys cannot be read. Before, such a read was right or wrong by chance.
- Each compared page takes one more small call to each replica, and each lookup one look at an empty list. Neither was measured.

## What remains

- A wrong copy answers until a comparison has reached those keys, which may take a scrub period.
- If a split falls between a digest and its finding, the upper part does not get the finding. Its own next pass makes it again.
- Writing a disputed key ends the dispute also for open snapshots, which still read the old values.
- A recovery takes the latest copy, even an outvoted one.

## Tests

`comparisons_test.cc` and `tests/test_differing_copies.py`.
