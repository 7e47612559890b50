# An independent check of 0.5.0

An independent tester (a model), who wrote none of the product, read each new rule as it landed, aimed at it, and recorded clients amid faults. The last commit that it checked is ab0547ab.
Everything ran on four cores of one machine that was heavily overloaded, with a build at `-O1`. Its scripts are not part of the project.

## What was checked

| Promise | How |
| --- | --- |
| An acknowledged write is kept, and later reads see it. A refused one never lands, and none lands twice. | The record of each small group must fit one order. The keys of lone writers are followed one by one. |
| Transactions, guards and watches hold. | Each transaction must replace just the value that its client had read. |
| Scans, `MGET` and snapshots see one instant. The feed skips and repeats nothing. Keys expire on time. | Growing counters across ranges, a copy made from the feed, and bounds on each deadline |
| **New:** a write that got no reply for 100 ms lands neither on a later write nor after a read that missed it. | Clients give up on 13 kinds of write, through compute nodes and proxies, and close the connection or leave it open. They then write, read, scan or snapshot the key by Redis or C++. In the end it must hold what they left or saw. |
| **New:** retired nodes never return, old disks beside a lost or restored etcd close their ranges, and restarts under wrong clocks expire no key. | Aimed stories, each in a new cluster that is started by hand |
| 0.4.1 upgrades one node at a time, and goes back. | A recorded run goes forward, back and forward again, and finishes, beside proxies and C++ clients of 0.4.1. |

The check can fail. It rejected all 19 doctored records. On 0.4.1 it found that 146 of 725 and 108 of 562 abandoned writes landed late. There, 9 of the first 16 stories of late writes failed too, as did 4 of 6 of old disks and 3 of 4 of clocks.

## What was found

| Find | How | Now |
| --- | --- | --- |
| A second start of old disks erased what a compute node had seen of their marks, and a write was lost. 0.4.1 kept it. | Read, then 3 runs of 3 | Fixed in 8636aaa8 |
| Survivors only waited beside a restored etcd, so given-up nodes served old data. 0.4.1 did not. | Read, then 2 stories of 2 | Fixed in 8547b3d3 |
| A snapshot that waited was not counted as a use of a range that started meanwhile. | Read | Fixed in bba30609 |
| A write in its client's socket, behind a port that had stopped reading, counted as new. | Read, then 6 of 6 | Fixed in 36cc8ece |
| A load was born anew behind a stuck read, or while its port missed an owner. | Read, then 6 of 6 | Fixed in 36cc8ece |
| A snapshot took the party of the last connection on its lane. So it could pass for an abandoned write's own read, and that write landed after it. | One write in a recorded run, then 5 of 6 | Fixed in e8d41e02 |
| Two replicas that restarted five minutes ahead, and heard no peer, erased a key although the third ran. | Read, then 1 of 1 | Fixed in ec6b3b76 |
| **An abandoned write of a bulk load still lands on a later one,** while its owners answer but its client hears nothing. A plain pipeline of 3,000 writes counts as a load. So does the later range of a `DELRANGE` on slow links. | 4 of 4 in each of three stories, and 14 writes in one recorded run of 5dadd96b | **Open.** The manual allows it as [long work](../docs/time-outs.md#long-work). |

A client cannot see the signs of life from which a load's time counts. It must close the connection and then wait for the time-out. With a wait of 200 ms, that held in 16 rounds of 16.
A fix is left to try: only replies could count as progress. A load would then get `BUSY` beside other clients whenever it waits for 90 ms.

Reading found all but one of these. The exception needed a snapshot through the same port as the abandoned write, which the project's recorded test does not judge.

## The runs

Each recorded run lasted one to five minutes. "Judged" counts the abandoned writes whose later request succeeded, outside the ranges that a recovery listed. No run broke any other promise.

| Commit | Faults | Calls | Judged | Landed late |
| --- | --- | --- | --- | --- |
| dcbf80f8, before the rule | Disks, etcd, crashes of all | 123,000 | 435 | 70 |
| b2e399e9, with half of it | The upgrade, then mixed | 137,000 | 54 | 3 |
| fa5f5726, three runs | Missed owners, slow commits, partitions, moves, splits, kills | 217,000 | 3,185 | 2, of a load |
| 8547b3d3 | Three recoveries, a restored etcd | 90,000 | 488 | 0 |
| f253de96 | Mixed, with two lanes and three members of etcd | 122,000 | 506 | 9, of loads |
| f253de96 | `--ack memory`, zones, overlapping faults | 117,000 | 815 | 1, after a snapshot |
| c9f67c8d | The upgrade | 83,000 | 378 | 1, of a load |
| 5dadd96b | Missed owners, partitions, drains | 53,000 | 766 | 14, of loads |
| ab0547ab | The upgrade, then mixed | 119,000 | 236 | 0 |
| ab0547ab | Mixed | 75,000 | 312 | 0 |

In the upgrade at c9f67c8d, 19,500 calls got `BUSY`, mostly for lost leases. They came throughout, at a load average of over 150. The last upgrade had 35,500 on cores as crowded, and the first had 105. The crowding is the likely cause, but no quiet run showed that.

| Stories | Commit | Result |
| --- | --- | --- |
| 30 of late writes | 5dadd96b | 26 hold, 3 fail as above, and 1 never got as far as a verdict. |
| 23 of old disks | dcbf80f8; the failures again on later commits | 22 hold. The last is below. |
| 16 of histories | 8547b3d3 | 14 hold. One could not be staged, and one showed [the stated limit](where-no-fix-exists.md#nodes-that-were-given-up-still-run). |
| 19 of clocks | 9613a0be; the failure again on ab0547ab | All hold. |
| 12 cases of earlier testers | ab0547ab | All hold. One could not be staged in two of four tries. One holds as a node refuses an old checkpoint, and one as its writes are refused. Both are the right outcomes. |

If etcd's folder and a range's three disks go back to one moment and no compute node survives, the range opens without its last writes. That is so even if a fourth memory node ran throughout, and could have seen its own mark go back. So that case is not detected, rather than impossible to detect.

## What was not judged

- Pauses that stop a machine's clock, power cuts that lose unsynced bytes, and more than one machine.
- TLS, passwords, guarded users, backups, `FEED READ … UNTIL` and the copies of the feed's log. They were only read.
- Abandoned writes amid an upgrade or through a proxy of 0.4.1, where the new promise does not hold.
- Whether given-up nodes serve for a moment beside a restored etcd, while the survivors run. That story failed on 0.4.1 and held in two single runs, but it is a race.
- The speed of anything, and how often a healthy cluster now answers `BUSY`.
- `EXAT` without a question to the replicas (ec6b3b76), and whatever landed after ab0547ab.
