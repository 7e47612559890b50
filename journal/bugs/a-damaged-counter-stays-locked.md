# A damaged counter stayed locked for good

**Found by** a review, and reproduced by two model testers.

**How it showed.** All nodes crashed while an `ADDBY` across groups had yet to be delivered, and the counter's file was then damaged in every copy. `GET`, `SET`, `DELRANGE` and snapshots got `BUSY` for ever.

**Cause.** The delivery of a shared counter is an addition, so its close had to read the key. It failed, and was sent again without end. The `SET` that would have mended the key waited for that lock.

**Fix.** While an intent adds to a counter, the counter's value is part of the range's logged state. The lock brings it there, and each later write of the key updates it. So a close reads nothing, and it mends the counter as it writes the sum.

| Other options, weighed on paper | Why not |
| --- | --- |
| Drop an addition that cannot read its key. | A good file may turn up, and the acknowledged payment would then be missing. |
| Let a `SET` settle the intents. | An intent with two damaged keys needs half a close, and the close and the `SET` would have to be one entry. |
| Keep the value only in the intent. | Other additions change it while the intent is open. |

**Cost.** A few bytes for each such lock. While a range has one, each node that applies its log looks every written key up in a hash table. A delivery no longer needs a lookup. Neither was timed.

**Test.** `Scenario.ACounterThatIsDamagedUnderItsLockGetsItsDelivery`.
