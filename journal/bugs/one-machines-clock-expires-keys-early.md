# One machine's clock expired keys early

**Found by** independent testers (models), on expiry, on the store and on leases.

**How it showed.** In five ways, each on real processes.

| Fault | Result |
| --- | --- |
| A machine with the owner and a replica jumped 40 days ahead for a second, and another replica answered 8 ms late | All 1,000 keys with 30 days to live were gone for good. |
| The owner stood still for 5 s with both its clocks | A lock of 4 s went to a second client in under a second. |
| The owner's clocks ran 8% slow, as in a slew | A lock of 2 s went to a second client after 2 to 5 ms. |
| One replica's clock was mended, and another's jumped half a second later | A key with a day to live was gone. |
| Two replicas had stalled for 5 s, ten seconds before | A key with `PX 100` lived for 5.1 s. |

**Cause.** The median had three votes, but they were not independent. The owner kept each reading for up to 30 s and advanced it by its own monotonic clock, so all three shared its error.
It also voted whenever only two readings were at hand, even beside a replica on its own machine.

**Fix.** One rule: only readings count, as they came, and only those that were asked for after the request arrived. A right clock's reading is then no later than now, and no earlier than the request.
Keys expire by the latest time that a quorum has reached. A time to live counts from the earliest that a quorum has not passed. The owner has no vote. In a swap the quorum is that of the log, since the two
that change places may share a machine.

If the first two answers differ, the owner waits for the third for as long as they differ, but not for a node that has been silent for 250 ms.
Old readings still serve one purpose: a read guesses from them whether a deadline is near enough to ask. A wrong guess can only show a key late.

**Rejected.**

- A bound on drift, which does nothing against a pause.
- Dropping readings when the lease lapses. A machine that stood still with its clocks does not know of that in time.
- Letting the owner break a tie if it is on another machine. No node can be sure of that in a container.

**Cost.** A write that sets a time to live [takes one more round trip](../presumed-lives.md), and queues in its group like a write that must read. So does an increment of a cached counter in a range with deadlines. Other writes that read ask beside their read.
Each time record takes one more round trip too.

`weir bench --shape expiring` ran twice on each build, at 20,000 SETs a second, on a machine that was far overloaded. The compute node's CPU seconds for a million operations rose from 7.5 and 6.8 to 8.9 and 8.7.
The median write took 9.6 and 24.6 ms before, and 13.5 and 17.3 ms after, which says little. Peak throughput was not measured.

With one replica away and another's clock wrong, keys are now late, where the owner's vote used to make them punctual. A deadline that is set then stays late.
`AKeyExpiresOnTimeWhicheverOneClockIsWrong` demanded that vote, and now expects the key to be kept in those three of its sixteen settings.

**Tests.** In `src/testing/sim/scenarios/expiry_test.cc`: `AMachineWithTheOwnerAndAReplicaHasOneVoteOnTheTime`, `AKeyLivesItsTimeAfterTheOwnerStoodStillWithItsClocks`, `AKeyLivesItsTimeAtAnyPaceOfTheOwnersClocks`,
`AMendedClockKeepsNoWrongVote` and `APastStallOfTheReplicasLengthensNoLife`. Some of the random seeds now give a compute node and a memory node the same clocks, which step, drift and pause. On the old code 23 of 1,500 seeds then failed.
At least one of those was the fault of the check on snapshots, which did not allow for a paused clock, and now counts by the owner's.
