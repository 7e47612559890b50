# One frame of 30 MB took 1.9 GiB

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** A write on the native port named 30 million empty memory nodes. The node peaked at 1,935 MiB under a budget of 1 GiB, stood still for 2 s and was fenced.

**Cause.** The decoder bounds a list only by the bytes that are left, and each byte became a string of 32.

**Fix.** A lane and its guard look at a write's list before they decode it. With over 4,096 items or 256 KiB, the frame is malformed. No other call of a client has a list.
The same frame now closes its connection, at a peak of 102 MiB. A write also leaves its list behind before it waits.

**What is left.** A write of over 2,048 steps keeps its list while it waits, uncounted. Calls that need the cluster's secret have no such bound. One rule in `Reader` would cover all, but it also reads stored formats, whose longest lists I did not survey.

**Test.** `AWriteThatNamesAMillionNodesIsMalformed`.
