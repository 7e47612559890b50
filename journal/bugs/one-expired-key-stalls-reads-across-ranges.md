# One expired key stalls reads across ranges

**Status: fixed.** An independent tester (a model) found it, on the core. It came with [the fix that shows a read's keys as of one time](ranges-expire-apart.md).

A range held a key with 30 days to live, and another key had expired. Nothing wrote. With syncs of 20 to 30 ms, 8 of 9 snapshots across ranges got `BUSY`, and dumps took up to 17 s or failed.
With 2,000 such ranges on two cores, 6 of 11 scans got `BUSY`.

| Cause | Fix |
| --- | --- |
| A range's state has only its least and its greatest deadline. Between the two it counted as expiring, so each freeze first committed the time. | The owner keeps up to 16 spans that hold the deadlines that it has logged. Between them it logs no time. |
| That commit took longer than a reader waits for a freeze. A reader chose a stop only after a whole freeze, so it never got to choose one. | Answers to a failed attempt count too, also late ones. If one shows that keys are expiring, the next attempt names a stop, and its freeze commits nothing. |
| A stop lasts 200 ms. After that an idle range's timer moved its time on, before a slow reader had frozen all ranges. | The timer rests for 2 s after a reader has had the time logged. |

At level 1 the spans are not stored. A new owner then starts with one span from the least deadline to the greatest, and its reads still wait for a commit. The other two fixes are for that case, and for keys that really expire all the time.

A longer wait for the freeze was rejected by reading: it would hold the other ranges' writes, and their freezes end after 20 ms.

**A second cause.** The slow disks now open a snapshot in under 0.1 s. The 2,000 ranges still refused 3 of 8 scans, against none before a key had expired, on two cores that other tests shared. All three said that an owner did not answer.
A second run, on a still busier machine, refused a scan before any key had expired, and was cut short. Its commonest epochs were 26 to 46. So the likely cause is that take-overs lose the spans; that was not traced.

The spans are now part of the range's state, and are stored from level 2 on, so a new owner has them. Replicas thus look each deadline up too.
A first attempt kept them in memory and only raised the stored lower bound. That needed no new format, but the state then depended on when a node had restarted. `ANewOwnerKnowsThatTheNextDeadlineIsFarOff` shows the fix.

A developer (a model) then repeated the run three times, with 2,000 ranges on two shared cores and ten scans in each state.

| State | Refused, of 30 | Median time in each run, s |
| --- | --- | --- |
| No key has expired | 0 | 0.9, 0.8, 0.8 |
| One has in each range | 0 | 1.1, 1.4, 1.0 |
| The same, just after a compute node was killed and started | 1 | 1.5, 1.9, 3.2 |

The one refusal said that the ranges kept changing, as the manual allows while owners are too slow to be held together. It was not traced. The slowest scan of that run took 9 s.

**Cost.** Each logged deadline is looked up among the spans. After a read across ranges, an idle range may log its next expiry a second later. Neither was measured.

**Tests.** `AFreezeLogsNothingWhileTheNextDeadlineIsFarOff`, `ASnapshotOpensThoughACommitTakesLongerThanAFreeze` and `AnIdleRangeStaysAtItsStopForASlowReader` in `expiry_across_ranges_test.cc`, which all fail on the old code, and `deadline_spans_test.cc`.
