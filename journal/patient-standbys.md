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

The patience stays between 15 and 60 ms, before a busy standby adds to it. It is still 15 ms up to round trips of 3.75 ms. A lane counts its own stalls for the planner by the same measure.

A beat now counts as late once it has used two thirds of the present patience. Before, it had to be late enough for an alarm, so the patience grew only by false alarms.

`WaitsForAsLongAsATakeOverWouldTake` and `GrowsPatientBeforeLateBeatsRaiseAnAlarm` are the scenarios.
