# A deleted journal file went unnoticed, and a crash then lost its range

**Status: fixed.** An independent tester (a model), on the faults that the manual admits, found it in 3 of 3 runs.

The oldest journal file of each running memory node was deleted. The status stayed healthy. All nodes crashed 1.5 s later, and all 1,300 acknowledged keys were gone, though each node had had them in memory.

## Cause

The node watched only the file that it was writing. And when that one was gone, it took its copies out of service without a flush, so it threw away the last place that had those writes.

## Fix

Four times a second, and at a stop, the node compares the folder with all the files that the journal counts on.

| Gone | The node |
| --- | --- |
| A full file | Flushes every copy that needs it, as a purge does. The status is not healthy until the file has been trimmed. A stop waits for those flushes. |
| A file that waits to be written, or `extent` | Makes it anew. |
| The file that is being written | Commits nothing more, flushes all copies, and only then takes them out of service. |

In the last case the next start still counts the copies as lost, as it cannot tell what the journal had. If that hits most copies of a range, `weir recover --accept-loss` opens it with all that was flushed.

The copies fail together, and not each after its own flush. A range saves no checkpoint before the one that was split off it has one.

## Cost

One listing of the journal's folder every 250 ms; not measured. A crash between the deletion and the end of the flush still loses the file's writes on that node, and the next start notices that.

## Tests

`WhicheverFileOfTheJournalIsDeletedItsWritesAreSaved` in `recovery_test.cc`, and `tests/test_old_and_deleted_files.py`.
