# Writes beside a flood of cold lookups

## The problem

With more cold lookups than the disks could read, 8% of a load's writes had been refused, and I had put that down to the client's throttle, which
counts lookups and writes together. Slowing the disks' reads showed something worse. A `DEL` through RESP, like any conditional write, reads its key first, and
that read stood behind up to 8,192 of another client's. So one reader could make everybody's deletes wait four seconds, or fail.

## Options

| Option | Verdict |
| --- | --- |
| Refuse lookups once the queue is 20 ms long | On paper. It bounds every wait, but a pipeline of a thousand cold `GET`s would get `BUSY` from an idle cluster. |
| Writes' reads always go first | On paper. A flood of deletes would then starve all lookups. |
| Two lines at the disk, which take turns | Built (20f0a1a) |
| That, and the owner gives up once every replica's line is full | Built (1967c0f), and kept |
| Count lookups and writes apart in the client | Not needed after those |

The owner had asked full replicas again for two seconds, three calls each time. That used up its lane, which is what had engaged the throttle.
It now gives up at the second round of refusals; the first may only mean that one replica [declined](declining-cold-lookups.md).

## Figures

`benchmarks/cold_flood.py --lookups 100000`: three disks of 10,000 reads a second, two runs of 10 s each, in turn. The last two runs were beside a compiler. Times are in ms.

| | Modest client's `DEL`s: failed | Median | Worst | Flooder's worst `SET` | Lookups answered, thousands |
| --- | --- | --- | --- | --- | --- |
| Before | 47%, 44% | 3,993, 3,859 | 4,812, 4,990 | 74, 218 | 657, 669 |
| Two lines | None | 69, 98 | 487, 580 | 429, 229 | 617, 553 |
| And giving up | None | 16, 25 | 99, 150 | 31, 88 | 460, 397 |

A third fewer lookups are answered, which I did not trace. Under `--ack memory` at a load average near 100 the last two rows had
medians of 108 and 98 against 16 and 13.

## What is left

The worst `DEL` is still over 50 ms. Reads that go to a thread, such as scans and the first of each file, have one line only.
