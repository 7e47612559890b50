# A trickle of transactions kept a range from being joined

The recorded test `tides` failed once under ASan: a range of 339 KiB with about 450 operations a second was still not joined after 120 s. Every answer was right.

A range may be sealed only while it has no intent or delivery. Its owner reported that condition to the planner together with the lasting ones, such as a snapshot. The planner wants a range to be joinable in every look for 5 s, and so started again whenever a look met a transaction.
Under ASan transactions last long enough for that to be most looks. The same would happen on a slow network.

The other suspect was the limit of 500 operations a second. In two traced runs the ranges of those keys stayed under 430 between surges, and fell to between 20 and 300 for several seconds in each cycle of the workload. So the cause is inferred, and the failure was not reproduced.

| Option | Verdict |
| --- | --- |
| Leave transactions out of the report, and let the join fail | Each try is a lottery, and the pause between tries doubles up to five minutes. |
| Hold new transactions back until the range is empty of them | Sure to end, but it is one more gate on the write path, for a range that is nearly idle. |
| **Leave them out of the report, and wait up to a second for a gap (chosen)** | It needs no state: the joiner looks again after each round trip to the replicas. |

A range that always has an open transaction is still never joined. That costs a range, and nothing else.
