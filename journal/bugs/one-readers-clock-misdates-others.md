# One reader's wrong clock misdates other users' writes

**Found by** a model tester.

**How it showed.** A C++ client that could only read, with a clock a year ahead, read one large value by a transaction. From 40 s later, `FEED READ … WITHTIMES` dated a healthy proxy's writes a year ahead, in all ranges, until that proxy restarted.

**Cause.** A range forgets a large result by raising its horizon past that write's number. Every other client must then raise its numbers, for good, and the feed took a write's number for its time.

**Fix.** A client whose numbers have been raised sends its wall time with each batch. The log keeps that beside the write, and the feed gives it. Other clients send and store nothing more.

| Option | Verdict |
| --- | --- |
| Forget a client that is ahead by its own floor | It mends this case. But a purge, 65,536 clients or an owner's wrong clock raise the horizon too. |
| The owner dates a write whose number is ahead of its own clock | Nothing new on the wire, but one slow compute node would misdate its ranges, and a transaction's parts would differ. |
| Give no time for such writes | True, but one reader could blank a proxy's times for good. |
| **The sender says when** | Built. |

**Cost.** Seven bytes of log for each write of such a client, and one more for the others in its record. Its first write to a lane waits for the handshake. Below level 4 nothing can be stored, so [such a write has no time](an-upgrade-misdates-writes.md).

**Test.** `FeedTimes.AReaderWhoseClockIsAheadMisdatesNoWrite`.
