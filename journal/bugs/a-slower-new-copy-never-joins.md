# A new copy on a slightly slower node never joined

**Found by** an independent tester (a model), on the core.

**How it showed.** A spare's syncs or round trips took 8 to 20 ms longer than the members'. Under 3,000 to 10,000 steady writes/s a dead node was not replaced, and a drain did not end, in the 30 to 45 s watched.

**Cause.** A learner was added only if it reached a commit point within 5 ms. One that trails by a constant above that never does. It makes progress, so the planner tried no other node.

**Fix.** Any fixed limit has that edge, so the limit now grows, by 1 ms for each 50 ms that the learner has followed the log. With 20 ms more, the tester's node was replaced 1.4 s after `--replace-after` ran out. With 60 ms more, a drain took about 6 s. Each is one run.

**Failed attempts.** The first scenario passed without the fix. It opened one direction of the link just as it cut the other, and at that moment the learner did not trail.

**Cost.** Commits may now have to wait for the slower copy, as for any slow member.

**Test.** `ANewCopyThatAlwaysTrailsJoinsUnderSteadyWrites`, which fails without the fix.
