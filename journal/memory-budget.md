# One memory budget for each node

## The problem

Cold reads were bounded by count: 8,192 a lane, each of which got its buffer when it was queued. Pipelined `EXISTS` of cold 1 MiB
values took a memory node with a pool of 256 MiB to 3.4 GB in five seconds, and another client's writes waited 4.7 s. The cause is general.
Nobody knows how large an answer is when it is asked for, so every bound on the way was a count or a prediction.

Reading the code for more of the kind found these:

- Scans and peers' fetches queued by count, and their replies all landed on one connection, ahead of its grants.
- Answers that awaited confirmation, and the values that conditional writes had read, had bounds for a range or a group but none for a lane.
- Retry tables had 24 MiB a range and no sum. An idle range never forgot them.
- The pool kept its free memory resident while indexes on the heap stood in for part of it.
- Filters could outgrow the pool without any consequence.
- Each socket kept the buffer of its last large reply for a second or two.

## Options

| Option | Verdict |
| --- | --- |
| Refuse work when the resident size is high | On paper. It covers everything, but the size falls late, so refusals would outlast their cause, and the simulator could not run it. |
| One counter for the node, which all threads charge | On paper. A shared cache line on the path of small reads, and any flood would refuse everyone. |
| Fixed shares for each lane, planned in one place | Built. Most bounds were there already, and became shares. |
| Close the connections that hold most, as owners do | On paper for memory nodes. A take-over's replies can be large, and it would be closed again each time. |
| Queue large reads at the replica, which knows the block's size from its index | Built: `ReadGate`. It needs no change on the wire and no further round trip. |
| Ask for small answers only, and ask again with room if the answer is large | On paper. It would end all prediction, but costs each large read a round trip. |
| Answer `EXISTS` from the first sector of a large block | No: only the whole block has a checksum. |
| Put a large value's key and version in the index | The right way to spare `EXISTS` the read. It needs a new format of sorted files and does nothing for `GET`, so it is not built. |

## Figures

`benchmarks/memory.py`: 600 values of 1 MiB, pools of 256 MiB, two lanes, five seconds of each flood, one run each. Peaks are in MiB.
The budgets were 672 for a memory node and 1,024, the least, for a compute node. All nodes shared one disk with other work, and the
machine's load was between 50 and 220 on 32 cores, so the waits show only their order of size.

| Flood | Memory node: before | after | Compute node: before | after | Worst write of another client, ms: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `EXISTS` | 3,367 | 316 to 329 | 201 | 180 to 188 | 4,678 | 129, 138, 343 |
| `GET` | 349 | 297 | 107 | 97 | 90 | 211 |
| `STRLEN` | 351 | 318 | 86 | 94 | 75 | 193 |
| `MGET` | 1,004 | 312 | 1,469 | 361 | 1,917 | 167 |
| `RANGE` | 375, 406 | 340 | 583, 956 | 280 | 149, 1,117 | 164 |
| `SET NX` | 1,332 | 334 | 182 | 139 | 1,415 | 742 |
| `SET NX GET` | 939 | 379 | 361 | 96 | 2,146 | 196 |
| `DEL` | 884 | 331 | 173 | 145 | 4,323 | 1,400 |
| `GET` on 2,000 connections | 406 | 313 | 954 | 378 | 5,284 | 195 |
| 500 that never read | 341 | 316 | 1,222 | 388 | 3,831 | 578 |
| `SET` on 200 connections | 389 | 345 | 895 | 521 | 764 | 502 |
| C++ client, `Get` | 730 | 345 | 124 | 104 | 3,349 | 1,483 |
| C++ client, `Put` | 367 | 364 | 87 | 86 | 325 | 159 |
| Values of 10 bytes | 345 | 332 | 35 | 39 | 129 | 42 |

The rows for `GET`, `SET NX`, `DEL` and the C++ client's `Get`, and the 343 ms of `EXISTS`, were taken at the highest load. The other
rows are from before lookups gave way to the journal, when those four showed 336, 601, 978 and 739 ms.

Small operations cost the same, as far as three runs of 30,000 writes and as many lookups a second can tell. CPU seconds for a million:

| | Compute: before | after | Memory: before | after |
| --- | --- | --- | --- | --- |
| C++ client | 8.9, 8.5, 7.8 | 8.5, 9.0, 9.2 | 18.5, 19.4, 17.8 | 18.4, 19.2, 19.4 |
| RESP | 15.7, 15.4, 13.7 | 14.8, 15.1, 14.2 | 17.0, 18.9, 18.4 | 18.6, 19.8, 17.4 |

Scans of large values are slower. One is charged a block of every run that it may reach, so only one or two run on a lane at once:
43 MiB/s, against 95 at a like load before and 394 on a quieter machine. They have since been [made cheaper](#scans-of-large-values).

## What each step gave

| Step | Effect |
| --- | --- |
| The gate, and buffers only once a read starts | `EXISTS`: 3,367 MiB to 333. The other client still waited over a second beside `MGET` and `RANGE`. |
| Connections of their own for a RESP lane's large reads | `MGET`: 1,535 ms to 183. An owner meters a connection's reads in order, and a lane had one for all its clients. |
| A connection's first read goes that way too | `RANGE`: 1,518 ms to 164 |
| The allocator gives pages back at once while the process is large, dead results are freed, and a refusal no longer predicts a small value | `SET NX GET`: 804 MiB to 380. The allocator's setting alone gave 565 to 568. |
| Lookups that had to wait give way to the journal | `EXISTS`: 6,547 of the other client's operations missed, then 356 and 641 |

## Wrong guesses

- I took the queue for room among RESP connections to be what held modest clients up, and gave small commands a queue of their own.
  Beside 2,000 readers the worst write still waited 3.6 s. I removed it.
- I expected the allocator's cache of whole segments to be what it kept. Emptying that at once left 822 MiB.
- With reads bounded I thought that `EXISTS` could delay nobody. Under `--ack memory` 418 operations missed and under `--ack disk` 7,029: the reads filled the disk.
- Scans that put off reading runs which they have not reached read less, but were no faster under the flood, as the charge is the same.
- Evicting cached files as soon as indexes passed their budget let a range that nobody read displace one that was. They now may pass it by an eighth first.

## What is left

Owners still hedge a read that waits at the gate, so under a flood all three replicas do it. A flood of conditional writes to large values
shares its connection with other writes. Flushes, merges and checkpoints have a share that was measured, not one that they are charged against.

## On a quiet machine

`benchmarks/memory.py --only exists del`, 13947fe and 668fa9a in turn, three runs each, on 32 cores that ran nothing else.

| Flood | Memory node's peak, MiB: before | after | Worst write of another client, ms: before | after |
| --- | --- | --- | --- | --- |
| `EXISTS` | 5,044, 7,816, 8,943 | 338, 333, 329 | 4,690, 3,994, 4,169 | 163, 73, 82 |
| `DEL` | 831, 702, 624 | 338, 337, 344 | 2,350, 1,249, 1,269 | 290, 623, 910 |

So the memory is bounded, but other writers are still late. Where their time goes was not traced.

A backlog of large reads at first waited for the journal like a merge, without a limit. A reader of the code saw that a full device would then stop all
large reads. They now wait 100 ms at most.

## Scans of large values

A page of one large value also read the next block, only to learn its key. A forward scan now takes the index's separator for that key
until it gets there, so ten values of 1 MiB take 10 reads instead of 19. Reverse scans still read both.

`benchmarks/memory.py --only range`, the four programs in turn, at a load of 60 to 90 on 32 cores:

| Program | MiB/s | Median | Memory node's peak, MiB |
| --- | --- | --- | --- |
| 13947fe, without a budget | 328, 175, 350, 177 | 252 | 365 to 524 |
| With the budget | 301, 135, 289, 357 | 295 | 343 to 356 |
| And without the needless read | 266, 211, 437, 548 | 352 | 340 to 344 |
| And, as a trial, with no charge for the runs' blocks | 366, 455, 398, 418 | 408 | 342 to 346 |

At a load of about 120, 13947fe gave 261 and 301, and the budget 147 and 216. In a later series at that load, the scans gave
172, 214 and 98 with the needless read, and 154, 302 and 138 without. So the noise is as large as the differences, and only the count of reads is certain.
The charge stays: runs that overlap do hold a block each, so the trial does not keep within the budget.
