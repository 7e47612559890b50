# Ranges leave slow nodes, and nothing else moves meanwhile

**A range moves when its node is slow now and another would carry it better. A fine balance is sought only while the layout lasts.**

## The problem

On 20 + 40 machines under a steady load, the planner of b088940c moved ranges 2,700 times in 11 minutes. A move holds up every Redis pipeline. A run of 9e33778d, with about 200 s of load, gave the reasons:

| Reason | Moves | What set it off |
| --- | --- | --- |
| To even out the lanes | 519 | Noise, and other moves: see below |
| Back from a standby | 223 | As many take-overs, in stalls that were mostly under 50 ms |
| For fewer links | 193 | The moves above, which each add up to three links |
| Off a slow node | 114 | Real spells |
| For a spread | 101 | The first layout, but for 15 |
| Cuts for even lanes; for load | 45; 26 | The same |

Orphans, drains, joins and lapsed leases also change owners. They were rare, and are needed. Copies changed 118 times, 77 of them for the first layout.

**All those moves hardly relieved the slow nodes.** Four or five of twenty had most late writes, with round trips of 13 to 33 ms against 7. Most of those still took over 100,000 writes a second, where the others took 140,000.

- **A weight was a handicap, added to a lane's load.** A lane has two ranges, so none left until the weight was under a half. The planner cut ranges to even out the rest.
- **Every change of a weight moved healthy lanes' ranges too,** on the way down and for 90 s on the way up. The nodes that got the most ranges for evenness were the slowest five.
- **Lanes over 50% busy made the balance fine again, and those over 60% ended all relief.** Through proxies they were 50% to 70% busy. Much of that is the cost of their turns: a lane with under a third of the load was still two thirds as busy.
- **An emptied node changed the division.** With 38 lanes the planner aims at 114 ranges instead of 80, so every range was within 5% of being hot.

## The model

`planner_benchmark --benchmark_filter=Restless` has hosts that were fitted to that run by eye. A host takes 15% to 45% of the core that moves a machine's packets, in spells of 20 s and of 1 s, and a quarter of the hosts do so most of the time.
A round trip follows that core's queue, so it is 7 ms at an even load, 9 at 1.25 times that, and 15 at 1.5 times. **The last figure is a guess,** from the tunnel's CPU and from a run at twice the load. Late writes follow the round trip as they did there.
The old planner makes 177 moves a minute in it, and made 270 to 440 on the machines.

These are means of four seeds over five minutes. "Held" is the time for which some owner or move holds up the pipelines.

| Design | Moves a minute | Late, % | Held, % | Links | Ranges |
| --- | --- | --- | --- | --- | --- |
| No moves but the returns from standbys | 27 | 4.1 | 83 | 4.1 | 84 |
| As it was | 177 | 2.1 | 57 | 7.0 | 132 |
| As it was, with lanes 65% busy | 49 | 4.0 | 81 | 6.9 | 129 |
| That with a tolerance of 50%, and weights that rise for ten minutes | 102 | 3.3 | 67 | 7.0 | 98 |
| And fall three times as slowly, and rise for five | 64 | 3.0 | 66 | 6.5 | 100 |
| **Relief by pressure (chosen),** at either busy share | 63 | 1.8 | 52 | 7.7 | 86 |

So the moves were not all waste: without them twice as many writes are late. And a coarser balance alone makes it worse, as it fills both lanes of one good node, which then turns slow.

## The rule

A node's **pressure** is its load divided by its weight. While a node is slow its weight falls, and a range leaves it as soon as its pressure is a fifth above what the best other node's would become.

- So the harm so far must have paid for the move, and a worse taker needs more of it. A blip moves nothing.
- It ends when the node is quick again, which is often at half its load.
- It goes by nodes, since their lanes share the slow network.
- A node that has recovered is the best taker for the next spell, so most ranges need no move back.

Two such moves or take-overs within half a minute make the cluster restless. It then evens out only lanes that are 40% above the mean or nearly empty, cuts nothing for evenness, and moves for links twice a minute.

That replaced the emptying of nodes, with its closed lanes, and the tolerance that rose by degrees.

| Variant, of a draft with 48 to 59 moves and 1.9% to 2.2% late | Moves a minute | Late, % |
| --- | --- | --- |
| Ranges never return from a standby | 52 | 1.75, but with 8.9 links |
| They return to nodes of any weight over 0.3 | 51 | 2.0 |
| No margin | 70 | 1.7 |
| Weights fall by the fourth power of a round trip that is smoothed over a second | 70 | 2.2 |
| And copies follow their owners | 70 | 2.2; half a link fewer, for 8 GiB of copies |
| Slow from 1.8 times the usual round trip instead of 1.5, in the final form | 56 | 2.0 |

The fourth power overshot, since the smoothed round trip was still long after the first range had left. The weight now falls by the lesser of that and the latest one.

**The aim of a tenth as many moves is missed: the model has about a third.** No variant came below 44 a minute. Half of the 63 relieve a spell, and most others return from a standby.

### With 750 ranges

| Design | Moves a minute | Of those, back from standbys | Late, % | Links |
| --- | --- | --- | --- | --- |
| As it was | 608 | 128 | 2.2 | 9.0 |
| As above | 380 | 185 | 1.9 | 13.6 |
| And ranges return to nodes of a weight over 0.4, not 0.75 | 363 | 219 | 1.9 | 12.4 |
| **And a rare round for links moves up to 31 ranges, not 11 (chosen)** | 346 | 181 | 1.8 | 10.9 |

Links are the price, as ranges that stay with their standbys scatter. With 80 ranges the third row has 55 moves a minute, 1.85% late and 7.7 links.

## On the machines

"Move ranges off slow nodes, and leave the rest alone meanwhile" ran on 20 + 40 machines, in turn with 9e33778d and beside other changes. Each figure is one run, and the hosts took more CPU during the new build's: up to 3 cores against 2.2.

| | 9e33778d | New | New, with a patch that stops all but the returns from standbys |
| --- | --- | --- | --- |
| Proxies: take-overs a second | 6.6 | 0.9 | |
| Their median write, ms; refused | 72; 0.6% | 68; 0.7% | 80; 2.1% |
| C++ client: take-overs a second | 4.6 | 3.9 | |
| Its late writes | 2.8% | **4.5%** | Not comparable |

Through proxies, the slow nodes were held at about a quarter of a load, and the busiest node at 1.3. The C++ run began just after its accounts were loaded, and the planner's log of it showed three faults that the model lacks.

- **Ranges bounced.** Standbys took them from a slow node as soon as they were back, every 1.2 s. A range that is lost within a second of a move now stays four times as long, up to 16 s.
- **A range's burst after its move was believed to be a surge,** and the range was cut in three. For a second after a move, no surge is believed of a range whose share is well known.
- **An emptied node was soon the best taker again,** and its round trips were 11 to 22 ms even at a quarter of a load. A node now gets nothing while its weight is under 0.4.

That run had neither these three, nor the changes for 750 ranges, nor those of the next two sections. The model's slow hosts were then made slower at a low load, so the benchmark now gives this:

| Design | Moves a minute | Late, % | Held, % | Links |
| --- | --- | --- | --- | --- |
| 9e33778d | 210 | 3.5 | 74 | 7.2 |
| With lanes 65% busy | 49 | 4.9 | 90 | 6.9 |
| Before those three | 77 | 3.5 | 74 | 8.4 |
| **With them (chosen)** | 77 | 3.5 | 74 | 8.4 |
| And nothing under a weight of 0.5 | 77 | 3.7 | 75 | 8.6 |

So the model shows no gain from them. They rest on the log.

## What a move costs

The scenario `PlannedMove` has 4 ms between any two machines, and requests every millisecond. These are the longest waits in six moves.

| The clients hear of the move | A write, ms | A lookup, ms |
| --- | --- | --- |
| No move | 17 | 24 |
| Once the new owner serves, as before | 41 to 49 | 41 to 42 |
| **As its fences leave, as from a standby (chosen)** | 32 | 40 to 41 |
| A round trip earlier, and leave their calls with the old owner: "Tell a moving range's clients a round trip before its fences" | 37 to 48 | 47 to 55 |

I had expected 25 ms of the last, since no call would fail. Probably the client spoils it: it takes back calls that are 16 ms old if their range has moved, and those then wait for the whole take-over. Lookups still wait for the start record.

## Busy keys that hop

A surge cannot be told from a load that will pass, so the first three are chased. But the copies of other ranges also fled from the memory nodes that a surge had landed on. They now stay for its first 10 s.
In a pretend cluster with 11 GiB of copies, fifteen hops of 4 s made 438 to 580 MiB be copied, against 808 to 1,120, in four seeds. A drifting load moves 50 copies of 360, against 83. The 21 cuts and 24 to 42 moves of owners remain.

## Standbys

A take-over lasted 34 ms on those machines, or five round trips, and the standby had waited for four. So beyond round trips of 5.5 ms the write is late anyway, where [the rule](patient-standbys.md) had assumed 6.25.
Of the lanes' logged stalls of over 20 ms, 262 were under 30 ms, 70 under 50, and 26 longer. The patience is now 60 ms at round trips of 6.5 ms, where it was 34. The model leaves that out.

## Lost leases

The 766 lines were few spells. When a round trip takes nearly as long as a lease, each answer begins one that runs out at once. Three nodes had 89 of the 129 lines in the later run.
The lapses are right, and stay. A spell now gets one line in the log, and `weir_lease_fences_total` counts them all. That mends the log, and makes no write quicker.

## What is left

- A node has about one more link than before, and two with 750 ranges. Without any relief it would have four, where it has eight. Copies do not follow their owners while the cluster is restless.
- Standbys still take many ranges when a load begins, as their patience dates from the idle round trips.
- A slow node that has no ranges looks well, so it is tried again about every half minute.
- A surge into a quiet prefix still makes writes late, both before it is cut up and while it is.

`benchmarks/stalls.py` with five compute nodes, where no node counts as slow, shows no change. In three pairs side by side on four crowded cores, 3.5%, 2.3% and 0.9% of the writes were late, against 4.4%, 1.3% and 0.8% for 9e33778d. Both made about 20 moves.

## Two tests that changed

- `ASlowNodeKeepsItsRangesIfTheRestAreBusy` has lanes that are 86% busy, where it had 70%, since relief now goes on up to 85%. A new test asks for relief at 65%.
- `OneThatStaysSlowStaysEmpty` was loosened for the first form, to allow moves for two minutes. A reviewer (a model) objected. The final form passes the test as it was, so that is back.
