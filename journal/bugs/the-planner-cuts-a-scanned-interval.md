# The planner cut a hot interval, and its scans then crawled

**Found by** an independent tester (a model).

**How it showed.** Half of 8,000 commands a second wrote and scanned one interval of 100 keys. After some seconds the planner split a range inside it. The longest waits rose from about 0.1 s to 1 s, and a sixth of the hot writes got `BUSY`.

**Cause.** A lane's sample counted a scan as load on its first key, so the cut fell just behind that key. Every hot scan then had to freeze two ranges.

**Fix.** The sample also has the keys that each scan has read. No slice begins at a place that over one in 64 operations would cross, so the interval counts as one group. The wire is as it was.

| The tester's load, on 2 + 3 processes | Cuts inside | Snapshots retaken | Worst hot scan, ms | Hot writes refused |
| --- | --- | --- | --- | --- |
| Before, in the first 15 s | 1 | 3,352 | 1,019 | 4,382 of 25,048 |
| After, in four times 15 s | 0 | 0 | 78, 140, 51, 79 | 0, 8, 0, 0 |

A cut that was there before the scans began still stays, and one for size may still fall among them.

**Test.** `LoadSamples`.
