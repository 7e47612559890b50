# A feed's cursor crossed into another history, and a backup spliced the two

**Found by** two independent testers (models), one on backups and one on use in the field.

**How it showed.** A stopped cluster was copied, ran on, and was then started on the copy. A reader got empty pages while writes were acknowledged, and then 200 of 500 writes with no error. The backup carried on, and its restore exited with 0, lacked 300 keys and brought back 300 undone ones.

**Cause.** A place was a stream and a position, and a copy has the same streams. The client took a place beyond the head for caught up, and replicas compared only positions.

**Fix.** A place has a [mark](../../docs/formats/feed.md) from the log's chain of checksums. Replicas check it against the record there, and an owner against its log's end. A part counts as caught up only if its mark is the head's, and a place beyond a confirmed head expires.
The mark of `until` is checked too, since a backup's saved cursor may lie before the fork and its next point after it.

**Not chosen.** Epochs: both histories take the same next one. The checksum of the record before the place: that record may be long gone from an idle range, and the next one can be checked against it only with the range's id, which the feed's files lack.
So the mark is the next record's seed. Where an owner does not know that, as at a snapshot's position, it asks a replica for the next record's own checksum. A join's link has no place in the chain, so a cursor now rests before the seal.

**Cost.** A cursor grows by 11 characters for each range, so the test of its size allows 32 kB more for 3,000 ranges. Opening a feed on a busy range takes one more call to a replica, and so does reaching `until` there. Their time was not measured.

**Left.** A cursor from before 0.3.0 has no mark until its first read. A base's pages have none either, which was [a second bug](a-base-keeps-rows-of-an-undone-history.md).

**Tests.** `AFeedsCursorOfAnotherHistoryExpiresWhereverTheLogEnds` in the simulator's scenarios, and `test_a_copy_that_is_put_back_expires_cursors_and_gets_a_new_base`.
