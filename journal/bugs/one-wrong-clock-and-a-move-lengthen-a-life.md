# One wrong clock and a move gave a lock of 2 s a life of 40 days

**Status: fixed.** An independent tester (a model) found it while trying to break [the fix for early expiry](one-machines-clock-expires-keys-early.md).

One memory node's clock was 40 days ahead, and all nodes were up. Clients set keys with `PX 2000` while their range was moved. Some keys got a TTL of 3,455,997 s.

A new owner serves once two replicas have attached, and it asked only attached ones for the time. So it expected no third answer, and counted from the later of two clocks.

It now asks every member, which needs no ticket. If two clocks disagree, it waits for the third unless that has failed or been silent for 250 ms.
The cost is that a lane which needs the time also asks a dead member, at most every 5 ms; not measured.

The test is `AReplicaThatANewOwnerHasNotYetFencedStillOutvotesAWrongClock` in `expiry_test.cc`.
