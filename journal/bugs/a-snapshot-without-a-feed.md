# A snapshot that is opened during an outage has no feed

**Found by** an independent tester (a model), on the change feed.

**How it shows.** `SNAPSHOT OPEN` waits out a pause of two memory nodes, and gives correct rows. Seconds later `FEED OPEN … AT` it answers `EXPIRED`.

**Cause.** The client first asks the ranges to keep their logs. That gives up after 3 s and tells nobody, while the snapshot tries for 10 s.

**Fix.** A pin says that it needs the log. An owner that has not kept it from that position on begins to, and refuses the pin, so the client takes the snapshot again.
Repeating the first request would not have been enough, as the log could still end before the pin arrives.

**Test.** `Scenario.AFeedBeginsAtASnapshotThatWaitedOutAnOutage`.
