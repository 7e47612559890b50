# A compute node's load follows its round trips

**Each compute node has a weight. It falls within a second or two while the node's round trips are long, and rises over a minute and a half.**

[Relief by pressure](resting.md) has since changed what a weight does.

## The problem

On 20 + 40 machines a few compute machines had nearly all late writes. The planner emptied such a node after about ten seconds, for at least two minutes, and at most two of twenty.
Runs of 24 s could not say whether that helped. So a run of 120 s logged each lane's commit times four times a second, for each memory node. [The runs](where-the-time-goes.md#which-waits-make-the-tail) have the method.

- **Slowness comes in spells of 5 to 20 s.** The host's stolen share jumps from about one core to three, and all of the node's round trips from 7 ms to between 20 and 80. Some machines have a spell every half minute, and most have one now and then.
- **The planner saw none of them.** It had emptied two nodes at the start, of which one was soon well again. Three others then had four fifths of the commits of over 45 ms.
- **In a long spell a link may collapse.** Its queue stood at 500 ms for two seconds, and the owner then refused writes for its backlog.
- **The present predicts the next seconds:**

| A node's median round trip in a quarter second, ms | Under 8 | 8 to 10 | 10 to 12 | 12 to 15 | 15 to 20 | 20 to 30 | More |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Its commits of over 30 ms in the next two seconds, % | 0.2 | 2.6 | 6.5 | 10 | 19 | 30 | 43 |

## The options

A replay of that trace tried rules for emptying nodes. It flatters them, since it knows which empty node is well and adds no cost for the others' load.

| Round trips are averaged over; a node is slow beyond; so many may be empty | Commits over 30 ms, % | Changes in two minutes |
| --- | --- | --- |
| Nobody is emptied | 2.2 | 0 |
| 10 s; 20 ms; 2, as it was | 1.7 | 3 |
| 1 s; 20 ms; 2 | 0.8 | 8 |
| 1 s; 15 ms; 3 | 0.6 | 12 |
| 1 s; 12 ms; 4 | 0.4 | 21 |

So speed matters most, and the number of nodes next. Three designs then ran on real machines. Each run had other hosts, so only its ratio to the wire model says anything, and little.

| Design | Commit | Missed, % | The model before and after, % | Moves a second | What the trace showed |
| --- | --- | --- | --- | --- | --- |
| As it was | 5e72831f | 4.4 | 9.8, 6.5 | 4 | Above |
| Empty within a second, and exchange with an empty node that has recovered | "Relieve a slow compute node within a second" (c76abd81) | 5.0 | 17.5, 5.6 | 10 | The planner never came to rest. One slow node kept its load for 24 s. |
| And four may be empty, and the balance is coarse while lanes lose ranges | "Stop refining the balance while lanes keep losing ranges" (edfdb310) | 5.5 | 11.1, 10.0 | 7 | Nine machines were slow. Emptying four put a quarter more on the other five, which then had most late writes. Nine others had room to spare. |
| **A weight for each node (chosen)** | "Give each compute node a weight by its round trips" (9b4e83cf) | 35; 54 | 41, 30; 36, 28 | 8 | Nearly all machines were starved. See below. |

Later, on hosts that were mostly well, the final rule ran [in turn with the first](where-the-time-goes.md#5e72831f-and-b6a687a0-in-turn), beside other changes. It missed 1.3%, 1.4% and 0.9%, against 2.2%, 2.1% and 3.2%.

The exchange kept a node's ranges together, so that no node gained links to memory nodes. Weights give that up. But links had grown from 6 to between 8 and 21 under every design, and a node with 20 had round trips only about 1 ms longer than one with 8.
Weights also need no count of empty nodes, no choice of a spare and no times of return.

## What else the traces showed

- **A slow taker was given two shares.** A range weighed on its old lane until the new one had reported it. So the next look found the new lane still empty, and filled it again.
- **Each upset set off a general rebalancing,** with twenty or more moves among healthy lanes, and new cuts. A range is a fifth of a lane's load, and the tolerance was 8%. It is now up to 25% while lanes keep losing ranges and have time to spare.
  That ended the cuts. Copies do not follow their owners then either, which took the changes of replicas from 5 a second to between 1 and 2.
- **Nobody was judged while copies left a swamped memory node.** That was meant for a new cluster's first seconds. On slow hosts it lasted for most of a run, as in the first one with weights. It now ends 10 s after the last cut.
- **When the weights must rise, the slowest must gain least.** The first form shrank all that they lacked by one factor. That reopened the three worst machines every few seconds, in the second run with weights.

## Witnesses

A note goes to two witnesses when the third copy is late, which is when packets are slow anyway. Each range picked its own two, so a compute node sent notes to about fourteen nodes beside its replicas.
The first run changed the commit rule every half second. Lookups need no note, yet 3.0% of them were late with no notes, 3.6% with the usual ones, and 4.8% with notes sent at once.

So all ranges of a node now pick the same two, if they can. In the next run lookups were late by 3.7%, 4.3% and 4.3%. Notes at once no longer did harm, and gained nothing either. The price is three records at each move.

## What did not help

Each is one of the settings that changed every half second, in one to three runs. Differences of under a fifth are noise.

| Setting | Late writes, against the default in the same run | Median |
| --- | --- | --- |
| Lanes spin instead of sleeping | 1.14 | +0.4 ms |
| Periods of 40 µs for each send, not 100 | 1.10, 0.86, 1.46 | 0 to +0.9 ms |
| Periods of 160 µs, up to 8 ms | 1.03 | +2.5 ms |
| Every socket sends at both steps of a period | 0.92, 1.06 | −0.1 ms |
| Notes are sent at once | 1.19, 0.98 | +0.4 to +1.2 ms |
| Plain two-of-three, which is unsafe | 0.63, 0.77, 0.79 | −2.7 ms |

The last row is the price of the promise that two old disks lose nothing in silence. A note that is sent beside the copies would win it back, but after a power cut it may name a record that no copy got, and the range would stay closed.

**One lane against two** was one run, on worse hosts than its neighbour. It took 2.7 CPU-s per million against 3.7, but its sends waited 2 ms against 0.9, and a slow machine's lane refused requests. Two stay.

## What is left

- Nothing helps where most machines are starved. A weight cannot fall further than the others can carry.
- A spell's first second is still late, and a link can collapse within it.
- A slow memory node keeps its copies, and its ranges' writes take a note's round trip more.
- A standby is chosen without regard to its weight.
