# Two seeds fail at 9c002a1a (open)

CI's sweep of 13,334 seeds found both. Later commits give the seeds other runs, and the sweep passes. That mends neither.

## Seed 10026: a copy is never freed

A recovery's founding stays unfinished, as its donor is damaged. A second recovery takes the keys with other bounds. Orders are kept by their exact bounds, so the first stays.
Every take-over of the first range then stops in `CheckFounded`, and never reaches the step that has it freed. That code is older than 0.3.0.
By reading, a real planner ends the old order, which the simulator does not model.

Skipping `CheckFounded` when the directory knows a successor range passed this seed, with the same trace up to that step, and 1,000 seeds beyond the promises. It has no test yet, and is not applied.

In that run one node's clock has half the pace and another's 1.7 times. The pause detector [added that drift up](bug-drift-is-taken-for-a-pause.md), and fenced the first every 87 ms.

## Seed 2218: too many events

Loops turn without end, and few of those turns set a timer. I suspect the simulator's new clocks that stand still, since it schedules a turn by the time left on the node's clock. I did not confirm that.
