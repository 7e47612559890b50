# The planner goes by shares, and cuts where a sample divides the load

## The problem

The planner weighed each range by its rate of the last second or the last eight. It split a hot range at its median, measured both halves, and split again. On 20 compute and 40 memory machines that showed five faults.

| Fault | How we knew |
| --- | --- |
| Lanes stayed uneven. | They had two to six ranges. The fullest had 1.2 times the mean load, was 99% busy, and 3.9% of all writes were refused. |
| It never came to rest. | With two lanes a node it made 24 moves a second, and emptied 4 of 20 nodes as slow. A take-over costs 60 to 80 ms there, so each move makes writes late. |
| A pause undid the layout. | After 5 s without load it evened out the number of ranges, and moved them back when the load returned: 37 moves. |
| A new cluster was slow. | Its splits took 19 s. It loaded 0.5 million keys a second for 40 s, with a slump of 15 s while copies left the first three nodes. |
| A surge was late. | In a model of that network the first split came after 0.4 s and the first move after 0.6 s, and 4% to 7% of the writes were late. |

Moves also fed themselves. With no client, 60 processes with 3,000 ranges failed over 267 times a second: a move made a lane late, its standbys took its ranges, and the planner moved them back.

## The design

- **One weight.** A range's share of all operations is averaged over 30 s. Shares do not change when the whole load does, so they outlast a pause. A load beyond 1.6 times its share is left out of the mean, and believed only after 3 s.
- **The tolerance falls with the evidence,** from 40% to 8% after six seconds. If no whole range evens two lanes out, a part of the right size is cut off one.
- **Samples.** A lane gives 128 quantiles of some thousand keys. The parts of a split inherit them, and their shares by them, so the next cut needs no measurement. A load is first halved by whole lanes, and each half moves at once.
- **A waiting call** at each lane returns when its load has doubled. A surge is believed at once if the lane is half busy, and its other ranges have not risen alike. The burst after a stall raises them all.
- **Wariness.** Two surges that pass within 10 s end that for five minutes.
- **`weir spread`** gives a prefix an expected load, which is cut by the same rule, and evened out apart from the real one.

That replaced three kinds of rate, the seconding of one by another, the two slacks and their timer, the trial of each split with its back-off, and the detection of stalled and of swamped lanes.

## The budget

All moves of served ranges but a drain's are paid from one budget, which fills in 4 s. Its size and pace halve for each half of the lanes that has lost ranges in about the last 4 s.

The table is of `planner_benchmark --benchmark_filter=Restless` with one lane a node, where hosts stall for reasons of their own and lose about five ranges a second. It has means of four seeds over the last three minutes.

| | Moves a minute | Links | Load not served, % |
| --- | --- | --- | --- |
| The old planner | 313 | 6.5 | 2.7 |
| Each lost range is paid for, and ranges stay longer with a standby as the pace falls | 174 | 7.9 | 9.9 |
| Losing lanes are counted, and not paid for | 226 | 7.1 | 5.0 |
| And ranges stay for a second as before (chosen); this row also has the later rule for slow nodes, and counts looks by their operations | 296 | 6.0 | 1.9 |

So holding ranges back does harm when the planner is not the cause: they overload their standbys. The budget is therefore mild, and stops moves only when most lanes lose ranges every second.

`benchmarks/many_nodes.py` with 30 nodes and 1,500 ranges came to rest 7 s after its last split, on three crowded cores, and then had no fail-over. It used to fail over 170 to 230 times a second on six. That is one run, and the standbys no longer take idle ranges either, so it does not show the budget's part. Only `stalls_test.cc` tries an overload's end.

## What it gains

In the pretend cluster of 20 + 40 equal hosts, over two minutes of steady load after the first loading (`History`, four seeds). The changes were not measured one by one.

| | Fullest lane | Busiest memory node | Moves a minute | GiB copied |
| --- | --- | --- | --- | --- |
| Before | 1.18 | 1.08 | 21 | 4.6 |
| After | 1.08 | 1.08 | 10 | 0.9 |

With hosts that differ twofold in speed and six false alarms a minute, it makes more moves than before, about 27 a minute against 16, as it follows their handicaps more closely.

On 8 + 16 processes on eleven shared cores, one run each, with 1.5 million keys and then 200,000 writes/s:

| | Last split for load | Memory nodes within 1.3 of the mean | Fullest lane at the end | Late writes |
| --- | --- | --- | --- | --- |
| Before | 1.5 s | After 12 s | 1.15, and up to 1.5 before | 8.1% |
| After | 0.75 s | After 4 s | 1.05 | 3.6%, nearly all in the first second |

The loading itself was slower, at 412,000 keys/s against 660,000, as the copies then fall within it.

On the 20 + 40 machines, in one run beside many other changes, the fullest compute node had 1.06 times the mean, the fullest memory node 1.2 times the median, and no node was emptied. Loading took 20 s instead of 40.
The first cuts still took 7 s there, since every step waits for the three swamped memory nodes.

A surge was timed only on a machine that was far short of CPU, with 4 + 6 processes at 200,000 writes/s, one run each. The old planner had every write late and 14% refused. The new one had 65% late and none refused, and with both prefixes spread 8%.
**So the goals of no late write in a spread prefix, and of 300 ms for another, are not shown.** The surge's cuts and moves took about 0.4 s.

## Slow nodes

A node used to be emptied beyond 8 ms and 1.5 times the median round trip over 3 s. On the real machines that took four nodes, in turn, and the other 16 carried 1.3 times the bytes through tunnels that were the limit.
Lanes also looked slow merely because they wrote to the first three memory nodes. It now takes 20 ms, at which most writes are late, and twice the median over 10 s. Nobody is judged while a load is being spread.

## Wrong guesses

- **That each second of a load is worth as much.** The look in which a load starts or ends sees a few lumps, which counted as a whole second. On the real machines that made 60 moves when the load returned, and 20 when it ended. A look now counts by its operations. That fix has run only in the pretend cluster.
- That one expected load could stand for all spread prefixes. With one inside another, the sum was even and the inner one was not.
- That a range whose median key has risen seven times has no lasting load. With few requests the median wanders, and such ranges' copies hopped between nodes.

## What is left

- A sample cannot tell a surge from ascending keys that stay in use for seconds. Those are cut up once, into 34 ranges in the test where the old planner made 8.
- Busy keys that hop are chased three times before the planner is wary.
- The expected loads of several prefixes are added up on the memory nodes, so only their sum is even there.
- Moves for fewer links go on for some tens of seconds after a load has been spread, at two a second.
- Copies wait until the cuts are over, while the cuts wait for the nodes that the copies would relieve. The commit "Place a load's last pieces while it is still being cut up" ended that, but a lane of a small pretend cluster then had six links, where the test wants under five. It was taken out, untried on real machines. `weir spread` avoids the wait.
- Each look still draws all ranges afresh.
