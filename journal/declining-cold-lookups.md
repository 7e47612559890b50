# Which replica answers a cold lookup

On separate machines, wherever the data outgrew memory, lookups' p99 was 370 to 500 ms while most disks were half idle. A range's lookups all go to one
replica, so that only its memory need hold the range's hot data, and nothing evened that out: one node had four times another's. I had
[guessed](jittery-networks.md) at a full queue of cold reads on the busiest node. Hedges could not help, as they are capped at a twentieth of the reads.

| Option | Verdict |
| --- | --- |
| The planner chooses each range's reading replica | On paper. It needs a new measure and a new message, follows a surge only after seconds, and each change starts with a cold cache. |
| Spread every lookup over the three replicas | On paper. Each node's cache would have to cover three times the data. |
| A replica whose disk is behind declines a cold lookup, and the owner asks the next | Built. Such a lookup needs a disk wherever it goes, so it costs a round trip and no extra read. Hot lookups stay where they are. |
| More reads at the device at once | Built. 32 were allowed, to spare the journal. |

Only the first replica may decline, once its oldest queued read has waited 4 ms. So when all disks are behind, a lookup is sent twice and not in circles.

## One machine

Three memory nodes, each held to 7,000 reads a second by `tests/slow_disk.cc`; 20,000 uniform lookups a second in data five times a pool. The runs alternate, on a busy machine.
How evenly the ranges fall is chance.

| Lookups' median, p99, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Declining | 4.3, 12 | 4.7, 18 | 4.5, 17 |
| Not | 3.7, 18 | 6.0, **1,191** | 3.6, 7 |
| Declining, at 4,500 reads a second, which is too few in all | 570, refused | 797, 1,980 | |
| Not | 1,829, refused | 1,829, refused | |

Near the limit it costs a millisecond at the median, and a lucky placement does better without it.

## Two compute and four memory nodes

Hosts differ between runs by more than most changes do, so one run of 160 s switched among four settings every 10 s. It offered 190,000 writes and lookups a second on 12 million keys.

| Reads at the device | Declining | Lookups over 20 ms in a second: median, mean | Worst lookup of a second, ms: median | Worst write, likewise |
| --- | --- | --- | --- | --- |
| 32 | No | 8,396, 18,673 | 92 | 24 |
| 32 | Yes | 2,303, 6,606 | 29 | 24 |
| 128 | No | 393, 2,176 | 24 | 23 |
| 128 | Yes | 600, 3,288 | 24 | 23 |

That confirms the queue. My wrong guess was that the disk was at its limit: it was the depth of 32 that held it to some 27,000 reads a second, and raising it gave more than
declining did. Writes did not notice. But on a disk of 3,000 reads a second, 128 would put 40 ms before the journal. So the depth now
moves between 32 and 128, by whether reads end within 4 ms. Declining stays for the node whose disk really is the limit. With both, a run of 80 s had a lookup p99 of 20.2 ms.

## What is left

The same run had 0.4% of its writes late, all in nine stalls of 90 to 150 ms. Each showed in a plain TCP echo between the same two machines and nowhere else, and their
number matched the sender's retransmissions. A quorum hides such a stall between an owner and one replica. Between a client and an owner nothing does, since there is one path.
Relaying through another compute node might; it would have about 20 ms to notice and 30 to get through, and was not tried.

## Twenty compute and 40 memory nodes

Both builds ran on the same machines, once each for 70 s, at 1.8 million writes/s on 120 million keys.

| Build | Lookups' p99, ms | Write median, p99, ms | Writes late; refused | CPU-s a million |
| --- | --- | --- | --- | --- |
| 1e8574f, before both changes | 604 | 29, 105 | 11.4%; 2.8% | 13.9 |
| With them | 93 | 26, 84 | 6.4%; 2.2% | 13.3 |

Lookups now wait about as long as writes, so the network is what is left. Earlier hosts had given [2.6% late](jittery-networks.md) with the old build, and without this pair of runs
I would have taken the new figure for a regression. Over ten minutes it rose to 12.6%, while the planner moved over 500 owners to even out the lanes and the median node's links stayed
at 15. Weighing a move's cost in links, and letting large copies follow, are the next things to try; neither was.
