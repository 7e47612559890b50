# With one memory node away, keys stopped expiring

**Status: fixed.** It came with 0.4.0, from [the rule that a time needs a witness](two-wrong-clocks-harm-later-keys.md#a-start-hid-the-leap). That rule and this fix [went in 0.5.0](../steady-time.md). The rest of this note describes 0.4, and some of the tests that it names have gone or have new names.

**Found by** an independent tester (a model), on clients.

**How it showed.** A lock of 500 ms got `OK` and then stayed, in three ways.

| When | For how long | Cause |
| --- | --- | --- |
| Amid a rolling restart, with right clocks | 40 s, the age of the range's logged time | An idle range logged its time up to 16 s after a replica's start. By then the last replica that had run at the logged time was stopped, with the owner. |
| A node died just after a join | Until it was back | A join record carries deadlines but no time. A range that never had any was left with the year 1970. |
| The owner's clock was an hour behind, and a node was down | An hour | The range logged that clock's time with its first deadline. The two replicas had started later. |

In all three the range knew that its time lagged, and granted the lock anyway.

**Fix.**

- Whenever a replica or a learner attaches to a range with deadlines, the owner asks when it started. If the logged time has not passed that, it logs the time at once. A new owner does the same.
- Before a join brings a range its first deadlines, that range commits the time. It takes the earlier of its own and the other range's, so neither's wrong time is carried over.
- A time that lacks a witness catches up after at most as long as it lags. So a time to live that is shorter than the lag, by over 2 s and over 1%, gets `BUSY`.

The rule by which a time has come is unchanged, and so are the log and the wire.

**Rejected.** The owner's clock could stand in for the time of a joined range. But with two replicas that start as wrong, it would end the keys that the join has brought.
A time record behind the join record could be lost with the owner.

**Cost.** After a stop of all replicas, with one still away, short locks are refused even under right clocks. That lasts as long as the stop did, plus up to ten minutes, or until the node is back or declared lost.
Before, they were granted and held for that long. Such a join takes one more commit, and each attachment one question to each replica.

**What remains.** The logging needs an owner of this release. If two replicas restart while a range has none, and the third then stays away, that is like a stop of all.
So is a slow owner's time that a long life or an `EXAT` has put into the log. Keys are then late, and short lives are refused.

**Tests.** `src/testing/sim/scenarios/kept_time_test.cc`.
