# One wrong clock and a past restart made a lock last weeks

**Status: fixed.** An independent tester (a model) found it, on the core.

A key with a time to live was set while one replica restarted. Later another replica's clock was 40 days ahead, and the restarted one answered 10 ms late. A lock of 100 ms then lasted 40 days, in 2 of 3 rounds.

If two clocks disagree, a lane waits for the third unless its last question there has failed. It asks only when it needs the time, so that failure could be of any age.

A failure now counts for 20 ms. The cost is that a lane waits for a dead replica to fail again, but only while the other two disagree, and no longer than their difference or 250 ms; not measured.

The test is `AReplicaThatWasOnceAwayStillOutvotesAWrongClock` in `expiry_test.cc`.
