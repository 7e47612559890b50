# A read, an expiry and a delivery waited for each other

**Found by** a model tester, with transfers among accounts whose groups also held rate limits, and one reader of all ranges.

**How it showed.** In 20 s, writes were held for over 150 ms 40 times, and 1,430 got `BUSY`. Reads took up to 5 s, and a backup took no point for 21 s.

**Cause.** The reader stopped a range's time, and waited for its locks. A write met an expired key, and paused its whole group until the stop would end. The Finish that would free a lock queued behind it.

**Fix.** Such a write waits on the Siding, like one that waits for a lock. The group's pause for the time is gone.
One wait of a group for a stop remains: a `DEL` of a key whose copies disagree first has the time logged. It ends with the stop, after half a second at most.

**Test.** `Intents.AFinishPassesAWriteThatWaitsForAStoppedTime`.
