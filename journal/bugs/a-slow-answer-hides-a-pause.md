# A pause that stopped the node's clock could go unnoticed (partly open)

**Found by** an independent tester (a model), on leases, with a preload that held the monotonic clock back. Developers (models) found the last four causes by reading, and reproduced them in the simulator and in module tests.

**How it showed.** A write that was begun before a pause of 120 or 170 ms landed late, in 3 rounds of 51.

| Cause | Fix |
| --- | --- |
| A node compared only a witness's last two readings. One from the midst of the pause split it into two harmless steps. | A reading is kept until a later one rules out a pause since then. |
| A witness's first answer, which can show no pause, let the node renew its deadlines. | Only a later one lets a new reading of an owner's clock come into use. |
| An owner checks deadlines by its own clock. After a pause it logged old writes on top of later ones, or behind reads that had missed them. | The lanes' clocks start anew after a pause, which voids all deadlines. `owner::KeyUses` covers the time until the node hears of it. |
| A process missed a pause during which all its witnesses were replaced. | A stretch that too few witnesses span counts as a pause. A proxy also reads two spare witnesses every five seconds. |
| A witness on the same machine shared the pause, and ruled it out. | A compute node needs the word of two memory nodes. It answers a proxy only once it has that. |
| Two witnesses shared the pause, and answered before the third. | Their word waits up to 10 ms for the node's other watchers, which are in different zones where there are any. One that has fallen further behind is not waited for. |

**The gate.** Since 0.5.0 it goes [by key and sender](../late-writes.md#stopped-clocks), where it went by group. An old write that is logged just after a pause does no harm unless a later request has come to its keys first. So of two such requests the second waits for a reading of the memory nodes' clocks.
Scans and range deletes count for all keys of the lane, and so does a take-over.

**Not chosen.** To hold only the writes from the owner's own machine would miss a remote sender that is fenced during the pause, and a read that passes an uncommitted write.
To hold every request would be simpler, but would add a round trip to all reads.

**Cost.** One more round trip for a Redis write whose group was used, or whose lane served a scan, since the last reading, which is up to 22 ms old. Likewise for a request that meets such a write under way. Clusters with only C++ clients hold nothing.
For the ledger through the Redis port at 30,000 writes a second, the median write went from 3.5 to 3.8 ms, and the nodes used a fifth more CPU. At 2,000 no cost showed. Those are single runs on a shared machine.
That round trip is the slowest watcher's, not the second's, and takes 10 ms longer when a watcher has just fallen silent. Through a proxy at 10,000 writes a second on a crowded machine, the median write did not rise. The 99th percentile was 56, 30 and 24 ms in three runs, against 39, 29 and 24 with 0.4.0.
Those nodes were equally near. An independent tester (a model), on the fix, delayed one of three memory nodes, while three clients each set their own key in a loop. Each client's writes in 3 s:

| Round trip to that node | 0.4.1 | 0.4.0 |
| --- | --- | --- |
| 0 | 2,860; 1,510 | 3,040; 1,350 |
| 4 ms | 540; 480 | 2,670; 1,500 |
| 8 ms | 350; 340 | 2,300; 1,680 |
| 16 ms (one run) | 2,430 | 2,250 |

So one node that is 4 to 8 ms away slows such writes three to seven times, and one that is further away does not. `LeasePeriods::AgreedOf` waits at every reading for a watcher that is under 10 ms behind. Two near zones and one a few milliseconds away pay that all the time.

A proxy that loses all its witnesses at once is fenced some 50 ms later, however soon it finds others.

**What remains.** Two memory nodes that are paused with the compute node still hide the pause if the third watcher is paused too, or is over 10 ms later than they are. The node then sees just what it sees when that one has died and nobody was paused: a Redis client's request carries no clock. It must serve in that case, so a longer wait would only move the bound.
A stop of the clock for under 60 ms goes unnoticed, and delays a fence by as much. Compute nodes of 0.3 have no gate.

**Tests.** `src/testing/sim/scenarios/stopped_clocks_test.cc` pauses an owner at each moment of a write, and its five ordinary tests each failed without its fix. `TwoDoWhileTheThirdIsSilent` shows what remains, which is now [in the fault model](../where-no-fix-exists.md#three-machines-pause-with-their-clocks). `abandoned_writes_test.cc` pauses a proxy with its witness.
`src/protocol/lease/lease_periods_test.cc` has the rules for readings. The tester's run was not repeated.
