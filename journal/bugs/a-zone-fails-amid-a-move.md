# A zone that failed amid a move closed the range

**Found by** an independent tester, who aimed a zone's loss by the owners' log. Kills at random moments of a drain missed it 17 times of 17.

**Cause.** A move adds the new copy, and then removes the old one. In between the range had four members, and needed three. With three zones, one zone has two of any four.
Nothing was lost, and the range reopened when one of those two returned.

Say that `c2` replaces `c1`, beside `a` and `b`. All but the last option were weighed on paper only.

| Option | Why not |
| --- | --- |
| Remove first, and then add | With two members, the loss of either other zone closes the range |
| Go through five members | The way there and back passes through four |
| Move only between zones | With three zones, that leaves two copies in one for much longer |
| Replace the member in one record | `{a, c1}` and `{b, c2}` do not meet |
| Let the first two of any four be a quorum, which needs no new format | Earlier releases stored sets of four, and may have removed any of them since |
| A joint quorum, in a record of its own (chosen) | |

**Fix.** The owner logs a **swap** record that names `a, b, c1, c2` in that order. Until the next set, a quorum is a majority of both the old set and the new:
`{a, b}`, `{a, c1, c2}` or `{b, c1, c2}`. One of these survives the loss of any zone.

We had put this off because every quorum test would have to know two sets. It need not. Those quorums are just the majorities of six votes, if `a` and `b` have two each.
So the set stays one list, with one flag in the range state, and routes do not change. `Votes` is the rule.

- The next set must have both `a` and `b`. If one of them is to go after all, as when it dies in that moment, the owner first logs the same four with a vote each.
  Finishing the swap first was the plan, but `c2` may be a damaged copy that can replace only a lost one.
- Two members in quarantine used to start a new take-over. In a swap `c1` and `c2` return together, and rejoin on the word of `a` and `b`.
- Leases and standbys know only routes, and take any four for a swap. They decide only when a take-over is tried.
- Writes no longer wait for the new copy while it replaces a dead one.

**The model.** `reconfigure.pml` with `SWAPS` passes with two owners and three changes (2.8 million states), with two owners, one change and a rollback (13.9 million), and with one owner,
two changes and two restarts (7.4 to 14.8 million). It loses a record if a member that was to stay leaves at once (`NO_STAY`), or if a majority of either set will do (`NO_VOTES_OF_BOTH`).

At first `NO_STAY` passed. The model's successors did without one member at most, so none ever went on with `{a, b}`, and the passes said nothing of the new quorum. They now ask any two or more.

**Tests.** `swaps_test.cc` kills each zone, with and without the owner, at 14 moments of a move. Its three tests fail if the owner logs a plain set of four. The simulator's auditor
states the rule as two majorities, apart from `Votes`. `tests/test_zones.py` has the case on real processes, with slow verbs to widen the window.
