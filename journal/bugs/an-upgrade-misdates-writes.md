# The feed misdated writes from before an upgrade was finished

**Found by** the author of [the fix for a reader's wrong clock](one-readers-clock-misdates-others.md), as what that left open.

**How it showed.** Below level 4, one client's clock was a year ahead. `WITHTIMES` then dated other clients' writes a year ahead, also when they were read after `weir upgrade finish`.

**Cause.** The feed takes a write's number for its time unless a date is stored. Below level 4 none can be, and a reader could not tell which level a record was from.

**Fix.** A record's header says whether it was written at level 4 or later, in a byte that was zero. The feed gives no time for a write in any other record.

| Option | Verdict |
| --- | --- |
| Refuse `WITHTIMES` until the upgrade is finished | A later read of the same records would still be wrong. |
| Give no time that lies in the future | A reader that is behind would get the wrong time once that has come. |
| Keep the level in the cursor | A new format of cursors, with rules for splits and joins. |
| **A flag in the record** | Built. It adds no bytes. |

**Cost.** Writes below level 4 have no time, although most had the right one. So have those of a new cluster's first moment, before its range has logged the level.

**What remains.** A proxy or C++ program of an earlier release sends no date. If its numbers were raised, its writes look like those of a client whose own clock is wrong.

**Test.** `FeedTimes.AReaderWhoseClockIsAheadMisdatesNoWrite`, below level 4.
