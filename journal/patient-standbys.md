# A standby waits for as long as a take-over takes

## The problem

On 20 compute and 40 memory machines at the ledger's peak, hosts seldom stalled for 15 ms, but packets were often late. Standbys took the ranges of live owners all the same.

| | One lane | Two lanes |
| --- | --- | --- |
| Lanes' busy share | 0.81 | 0.45 |
| A lookup inside its owner, ms | 11 | 17 |
| Suspicions a second | 5 | 206 |
| False fail-overs a second | 2.7 | 18 |
| A take-over, ms | 60 | 77 |
| The planner's moves a second | 2.7 | 24 |

With two lanes nothing was refused, and yet 23% of the writes were late. A standby fired after 15 ms of silence, and the take-over then held the range's writes for five times as long, twice: once to move and once to return.
With one lane the standbys were calmer only because they were busy, which makes them wait two and a half times as long. So a cheaper lane would have made this worse.

## The rule

Nobody knows how long a silence will last. If the standby waits for as long as the take-over costs, no write waits more than twice as long as with the best choice.

| Option for that cost | |
| --- | --- |
| A longer fixed patience | It would give up the 50 ms on quick networks. |
| The standby's own last take-overs | It learns only from the false alarms that it should avoid, and one closed range spoils it. |
| **Four of the owner's usual round trips to its memory nodes** | Built. A take-over has two, the first commit one, and the clients' resends one. The owner puts it in its beats, so standbys of 0.4.1 follow it too. |

It is still 15 ms up to round trips of 3.75 ms, before a busy standby adds to it. A lane counts its own stalls for the planner by the same measure.

A beat now counts as late once it has used two thirds of the present patience. Before, it had to be late enough for an alarm, so the patience grew only by false alarms.

## That was not enough

The next run on 60 machines had round trips of 10.8 ms, and so a patience of about 43. Suspicions fell to 15 a second, but standbys still took 14.5 ranges a second, for 54 ms each, and the planner made 17 moves.
By node, the two counts had nothing in common: one standby had 7 suspicions and took 45 ranges, and another had 21 and took 2. So most of those ranges were probably stuck, and their owners not silent. No machine stalled for over 21 ms.

My rule had counted one take-over, and only the longest wait. But the aim is to have no write over 50 ms. Where a take-over fits into that, it costs nothing, and neither does the way back. Where it does not, the writes that waited are late anyway,
and each of the two moves makes more of them late. So once the wait and the take-over together exceed 50 ms, the patience grows by four times the excess.

| Round trip, ms | Up to 3.75 | 6.25 | 8 | 10 | From 12.5 |
| --- | --- | --- | --- | --- | --- |
| Patience, ms | 15 | 25 | 88 | 160 | 250 |

The factor is a judgement. The limit outlasts TCP's least time to resend a packet. A node that is silent on all its paths still loses its ranges to the leases after 100 ms.

## Idle ranges

Sixty processes with 3,000 ranges and no client failed over 267 times a second, on a machine that was 42% busy. A standby that took a range began to beat itself, for all its 150 ranges. One late beat then moved those, and the planner moved them back.

| Option | Verdict |
| --- | --- |
| Cover only ranges that have had requests | The first write to any other would wait for the lease, or for good if only the lane hangs. |
| A budget of moves for each standby | It could not tell which ranges have writes waiting. |
| Take every range only when a request comes | One rule, but busy ranges would pay one more round trip. |
| **Take busy ranges at once, and offer the others** | Built |

An offer is the same news that clients get of a take-over, so they send their waiting requests to the standby. It then takes that range, if its owner is still silent. Otherwise it sends them back, which costs each client two round trips once.
A take-over no longer makes a lane beat.

`Standby` and `IdleRange` are the scenarios.

## What it costs on one machine

`benchmarks/failover.py` at 20,000 writes a second, with two trials of each fault, on a machine with a load average of 100 to 200. The runs are in their order.

| Worst write, ms | No fault | Kill | Freeze |
| --- | --- | --- | --- |
| After all of this | 50 | 75 | 89 |
| Before | 29 | 48 | 32 |
| After | 24 | 20 | 61 |

That is too noisy to show that a freeze still costs under 50 ms, and both runs after the change missed it. Late beats and slow round trips now raise the patience sooner, so a crowded machine may well pay for that. It needs pairs on a quiet one.
