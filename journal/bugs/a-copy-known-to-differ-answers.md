# A copy that was known to differ still answered, and increments spread its values

**Status: fixed.** An independent tester (a model), on the faults that the manual admits, found it in 2 of 2 runs.

The tester changed 40 counters in one memory node's RAM, and waited until the status named that node. Then 1,300 of 4,000 `GET`s were wrong, and `INCRBY` logged 13 wrong sums, which the good copies took too.

## Cause

A finding was only a line in the owner's report. Nothing that chose a copy knew of it. [Filling a new copy](a-clone-outvotes-the-right-copy.md) and [splitting](a-split-hides-a-copy-that-differs.md) failed for the same reason.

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

## Later finds

| What went wrong | Fix |
| --- | --- |
| `DEL` of a disputed key failed, once it [read before it was logged](cold-deletes-end-unknown.md). A tester of the fixes found that. | The owner takes each copy's digest of that key, and weighs only whether it is empty. If the copies differ even in that, `DEL` still fails. Counting the key as present would have been a guess. |
| A recovery took the latest copy even if it was disputed or outvoted. Its clones then agreed with it, which ended the dispute. | Of equally late copies it prefers an undisputed one. Otherwise it refuses and names the keys, which for an outvoted copy are all. The operator can bring another copy back, give this one up, or take it with `--accept-disputed-keys`. Keeping the keys unreadable instead would lose the many that are right, and no digest shows that a key was written since. |
| A finding that came after a split missed the upper part. | A copy passes it on, as a dispute, to the copies that were split off it. |
| Writing a disputed key ended the dispute also for open snapshots, which still read the old values. | The digest of disputed keys also covers each open snapshot's position. So the new value cannot be read until those snapshots end. A position in the stored finding would have spared that, but needed a new format. |
| A long scan has no pin, so it could still reach the old value once the dispute had ended. A developer found that by reading, and the simulator showed it. | A copy whose dispute ends refuses all earlier positions that are not pinned, and the scan starts again. A checkpoint does not record that, so a copy that starts from one refuses the positions before it too. While keys are disputed, a comparison bars new pins of earlier positions. |

## What remains

- A wrong copy answers until a comparison has reached those keys, which may take a scrub period. `test_a_copy_with_flipped_bits_answers_no_lookup_before_the_scrub` is expected to fail on that.
  No fix was built. Asking two copies would double the memory nodes' lookups, and a checksum for each row in memory would add work to every write and lookup. Neither covers a bit that flips in a proxy or an owner, which hold a value only once.

## Tests

`comparisons_test.cc`, `ACopyThatDifferedIsTakenOnlyOnTheOperatorsWord` and `tests/test_differing_copies.py`.
