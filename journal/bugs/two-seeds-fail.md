# Two seeds failed at 9c002a1a

CI's sweep of 13,334 seeds found both. Later commits gave the seeds other runs, so the sweep passed before either was mended.

In seed 10026 [a copy was never freed](an-unfinished-founding-is-never-freed.md). In that run one node's clock has half the pace and another's 1.7 times. The pause detector [added that drift up](drift-is-taken-for-a-pause.md), and fenced the first every 87 ms.

In seed 2218 [the simulator's loops spun](simulated-loops-spin-on-a-stopped-clock.md).
