# Simulated loops spun while their clock stood still

**Found by** CI's sweep of the simulator, in seed 2218 at 9c002a1a. The bug was the simulator's own.

**How it showed.** The run reached the limit of 20 million events.

**Cause.** A fault stops a machine's clocks and stalls its threads. A process that started during that pause was not stalled. Its loop slept for the time left to its next timer, woke to the same reading, and did so again.

**Fix.** That time counts from when the clock runs again. The seed then passes at that commit, in 87,136 events. Other seeds with such a pause may take new courses.

**Failed attempts.** None.

**Test.** `SimulatedLoop.SleepsWhileItsClockStandsStill`, which counted 997,984 events without the fix, and allows 9.
