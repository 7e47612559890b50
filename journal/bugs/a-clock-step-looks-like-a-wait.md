# A step of the wall clock looks like a wait

CI found it: `rpc.Turns.InputIsAsOldAsItsWaitInTheKernel` failed once, under TSan, on files that had passed before. The output that was kept names the test, but not the assertion.

## Cause

The kernel stamps packets by the wall clock. A stream took the stamp from the wall clock's present reading, and called the difference the input's age.
So a step forward while a packet waited made it older. The test allows a margin of only the time between its own reading and the send, and a node would take such a step for a queue.

By reading, that is the only way for the test's upper bound to fail. Its lower bound is tried a hundred times.
A preloaded library that steps the wall clock and the stamps by 2 ms in each sleep failed the old code in 20 of 20 runs.
That does not prove that CI's clock stepped: a watch on a development machine saw no step in half an hour, and 12,300 plain runs had no failure.

## Fix

`ArrivalClock` dates a stamp by two readings of both clocks, the present one and the one before, and takes the later date. One of the two is from the same side of a step as the stamp.
Input can so seem younger than it is, for one read, but not older. The test is unchanged, and passes 20 of 20 under that library.

It costs one more reading of the clocks for each new connection. `Arrivals.*` in `arrival_clock_test.cc` shows the rule without real time.
