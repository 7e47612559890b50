# A fence leaves a DELRANGE half done (open)

**Found by** an independent tester (a model), who checked a record of requests.

**How it shows.** A node stands still for 150 ms amid a `DELRANGE` over 60 ranges. Its client waits, and gets `UNKNOWN` with two or three ranges deleted, in 5 commands of 5. One node's failure should cause no `UNKNOWN`.

**Cause.** The node sends one write for each range, all in the command's lease period. The fence refuses the next one.

**Why it is open.** After the first range, `BUSY` would be false. `OK` needs the other writes to land after the fence, and the node cannot tell whether its client has given up and written those keys elsewhere.
So both promises hold only if the ranges commit as one. These ways were considered, on paper only.

| Option | |
| --- | --- |
| Go on in the next lease period | It deletes acknowledged writes, which is worse. |
| Go on where nobody has used the range since the fence | It helps only an idle cluster. |
| Send all ranges' writes at once | The gap shrinks, but stays. And one range's refusal would more often turn `BUSY` into `UNKNOWN`. |
| Prepare in every range, and commit in one | This would fix it. It needs a new log record, ranges that wait for another's verdict, and rules for take-overs, splits, joins and recoveries. |

The reply is true, no write is lost, and sending the command again completes it.

**Test.** `tests/test_open_fence.py`, expected to fail.
