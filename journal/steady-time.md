# A steady time that outlasts a restart

## The problem

In 0.4 each memory node had a steady time, which followed its wall clock by at most a second in each second. But a node that started set it from the wall clock, on trust.
Each range then tried to undo that. It counted a replica as a **witness** only of the time since its start, let all three vouch for a gap, gave the owner's clock a veto, let that clock stand in in three cases, and logged its time after every start.

Four scenarios showed what was left, and all four failed as expected on 0.4.1.

| Fault | Result |
| --- | --- |
| Three replicas restart 1,000 hours ahead, and the owner's clock is as wrong. | [Keys were erased.](bugs/two-wrong-clocks-harm-later-keys.md) |
| Two do so before level 2. | The same. |
| Two restart a minute ahead, with the third away. | [A life of two minutes lasted three.](bugs/a-late-deadline-stays.md) |
| All stop for a minute with right clocks, and one stays away. | [Reads across ranges got `BUSY`](bugs/a-read-spreads-a-wrong-time.md), for 55 s in one run and 80 s in another. So did short lives. |

Five bug notes were about this one machinery, and several of its fixes had caused the next bug.

## The rule

**A memory node's steady time outlasts its restart.** It comes from running peers, or else from the disk. Only a stop of under ten minutes and `weir clock accept` step it past all of those.

Every second a node asks four peers, and moves to the median of their steady times and its own wall clock. With an even count it moves no further than to the nearer of the middle two.
So one peer never leads it past its own wall clock, and a node with a right clock is never ahead because of one wrong machine.

Each time has a **basis**: kept since it met the wall clocks, resumed from disk, or guessed from a wall clock. Only the best basis that a node hears counts.
Without that, two nodes that restart together outvote the one that ran, and three new nodes outvote an old cluster.

An owner takes a time as come once a quorum has reached it by both its times. It refuses a life that the doubt could lengthen by over 2 s and over 1%.

The product lost about 400 lines and gained about 740, of which the command, the status and the saved file are a third. We had expected 200 and 250. So the gain is not in size, but in one place that decides, and one time for all ranges.

## Options

| Option | Verdict |
| --- | --- |
| A majority of all wall clocks | One time server feeds them all, and a cluster of three gains nothing. In the worst scenario every clock is wrong. |
| Ask every peer | 90,000 calls a second among 300 nodes. Four peers make 1,200. A node reads the list of members only when it lacks a peer or a kept time, and then at most ten members a second. |
| Take the peers from a node's replica sets, which needs no list | A range can move to three new nodes between two rounds. None of them would then know an old one. |
| Believe a short stop only if three memory nodes agree, as first designed | With one of three away, short lives would still get `BUSY` for as long as the stop lasted, which was one of the bugs. Three clocks on one time server are hardly better than two. |
| Believe the first ten minutes of any stop | Clocks that are far ahead would erase ten minutes of keys at each restart of all. |
| While the time lags, count a life from it and double the life | That is exact while the time runs twice as fast. But the command would then end every such lock at once. |
| Grant a life that is longer than the lag, as 0.4 did | It is late by the whole error if the wall clocks are the wrong ones. That was the third scenario. |
| Give back at once what the time has gained, when the clocks are mended | Each node would have to know its gain, through restarts and steps to its peers. The command does the same. |

The notes of 0.4 had rejected both halves of this rule. A saved time seemed useless, as nothing tells how long a machine was off. The peers' time seemed harmful, as a restart was the operator's only way to confirm a leap. A command answers both.

## Wrong guesses

- **That the ten minutes need only be tested at the start.** Machines that boot with a wrong clock, and get the right one seconds later, then lagged by the stop. The test now holds until two nodes agree.
- **That it could then go by the present gap.** An independent tester (a model) saw that the last ten minutes of any long gap would close in one jump. It goes by the length of the stop.
- **That the peers suffice to overrule a start.** The same tester cut the memory nodes off from each other, and restarted two of them five minutes ahead. They erased a key although the third answered the owner. So the owner goes no further than the replicas that have kept their time, and waits for one if none has answered.
- **That a node which is still asking its peers counts as away.** One of the first 600 seeds refused a life 200 ms after a node's return, beside one wrong clock. We took this for the cause without tracing it. The owner now waits for such a node, and 3,000 seeds then passed.

## What it costs

- After a stop of all memory nodes of over ten minutes, keys are late and lives under a hundred times the lag get `BUSY`. That lasts as long again, or until the command. 0.4 needed no command if all three replicas returned.
- Two replicas that start under ten minutes ahead, and reach no node that kept running, make keys that much early. 0.4 needed the third and the owner for that, but then had no bound. Since 0.6 it [takes a reboot](bugs/a-restart-believes-a-fast-clock.md).
- After two clocks were ahead and are mended, short lives get `BUSY` for as long as the fault lasted, or until the command. In 0.4 that took three clocks.
- Two clocks that leap back now refuse a life. 0.4 granted it if the range had just logged its time.
- Two nodes that restart ahead now move the time on by a second in each second, like two that leap while they run. In 0.4 the third held it back.
- `weir local up` runs the command, so a laptop with a wrong clock erases keys by it.
- Each memory node makes five small calls a second, and writes one small file every ten seconds.

No bound can be had without such a cost. Clocks that all move alike look the same whether they were spoilt or mended, so a server can only limit how fast it follows them, or ask.

## Tests

The four scenarios are ordinary tests in `expiry_test.cc`. `steady_time_test.cc` has the votes, and `tests/test_wrong_clocks.py` the command, the status and the metric.

The simulator used to excuse a refusal once any two servers' clocks had been 2 s apart, or two memory nodes had started late. It now counts only memory nodes' clocks, excuses no start, and demands two wrong clocks once the cluster has healed with all its nodes.

Each of the five rules on clocks in `scripts/rules.toml` was switched off once, and its scenario then failed.

Once, by hand, a cluster of 0.4.1 was rolled to this release, back, forward again, and restarted after `weir upgrade finish`. Twelve clients set keys with 700 ms to live throughout. All 420 expired on time, and no write was refused.

## A guess that passed for a witness

A sweep of 13,334 seeds failed three, in which times to live were refused with only one wrong clock and all nodes up. The first guess was a passing lag just after a start, to be excused in the checker.
A trace showed otherwise: all three nodes' steady times were off for good, by 17 hours in one seed. A node without a saved time took its only peer's basis while it kept its own, wrong, wall clock.
It then counted as a node that had kept its time, and the next node without a saved time followed it.

A guess now stays a guess until a peer agrees with it, or two peers answer. The three seeds pass, and the checker is unchanged.

The next sweep failed two other seeds in the same words. In both, two right nodes restarted, and took the lag of 7 s from the one node that had kept running, whose clock was behind.
That is the rule at work: they see what they would if their own clocks had leapt ahead while they were down, and then a refusal is the safe answer. The manual's "one wrong clock changes nothing" was too wide.
It now names this case, and the checker excuses a refusal for one wrong clock once two other nodes have started since. The checker of 0.4.1 excused one wrong clock always.
