# Which replica serves a read

## The problem

A range's reads all went to one replica, chosen by the range's id. The busiest call thread was 0.69 busy where the mean was 0.55, and it set the peak. A node was avoided only
while it was silent, so one that answered everything late kept all its reads. In overload, 22% of lookups were hedged.

## Options

| Option | Verdict |
| --- | --- |
| Send each read to the replica with the fewest in flight | On paper. Every node would have to cache three times the data, even with no imbalance. |
| Move a share of the keys, by hash | On paper. Memory caches chunks of 1 MiB, so both nodes would still hold all of the range. |
| Move a share of the ranges, by delay | Built. |

Each lane keeps a share for each memory node. It falls while the node's mean delay is over 1.5 times the lane's lower quartile plus 2 ms, and it rises eight times more slowly than it can fall.
A range's reads lie within an eighth of the scale, so at most about an eighth of a node's ranges are read from two places. Nothing moves while no node has a queue.
A node that gets no lookups is sent four a second, to learn when it has recovered. A read is hedged only to a replica whose usual delay is under half of the read's wait, or if its own has gone quiet.

A transaction that read 140 values of 1 MiB had each hedged twice, and moved 420 MiB; so did 4430b2b. That is the likely reason why it once never met its deadline on a starved machine.
Unfinished hedges are now bounded to 4 MiB, at the size of the largest recent reply. A first bound of 16 MiB, at their mean size, would have let most hedges of 12 such reads through.
Under TSan on two cores, built by GCC, those took 1.3 to 2.0 s without the bound and 0.5 to 1.1 s with it. Built by Clang, without it, they took 2 to 3 s and failed.

## Results

In the simulator, a node that runs once in 6 ms gave reads a p99 of 6.9 ms. Five seconds later it is now under 4 ms. A stall of 300 ms costs no lookup or `DEL` over 20 ms.
The gain in the peak was not measured by itself, and neither was the cost in cache on cold data.

## One call for a turn's lookups: not built

At 80,000 writes and lookups a second on one range, encoding the lookups' calls and matching their replies took 2% to 3% of the lane's samples, and switching and waking threads 27%.
With 150 ranges a turn has about one lookup for each range, so sending a ticket once saves little. Cold lookups would still need replies of their own.

With 405 ranges the profile showed something else: the planner's report found every range's median key in one turn. That is now done as the samples come.
