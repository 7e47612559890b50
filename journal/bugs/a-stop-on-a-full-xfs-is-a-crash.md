# Under `--ack memory` a stop on a full XFS counted as a crash

**Found by** an independent tester (a model), on storage.

**How it showed.** Another program filled two nodes' XFS, or used up the inodes. On SIGTERM they exited with 1, and once they had room again the range stayed closed, as if both had crashed.
The test for this also showed that the first start after an upgrade failed there, as it had to make `node-acks-from-memory`.

**Cause.** Without room for its record a stop left an empty file, which was thought to take no room. It takes an inode, and a full XFS gives none.

**Fix.** Neither needs a new file now. A start renames the record of the stop to `node-acks-from-memory`, and a stop without room empties that and renames it back.
If even the new name finds no room, the stop waits for some, as it does for the journal. Under `--ack disk` the record is not needed, and the stop ends without it.

**Not tried.** Freeing `node-reserve` at the stop, since the other program may take the room.

**Cost.** None.

**Test.** `test_a_node_restarts_where_no_file_can_be_made` fails without the fix, under both kinds of `--ack`. No test reaches the wait for a name.
