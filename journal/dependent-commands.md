# Commands that wait for each other

## The problem

A connection's commands on one key take effect in order, and its replies leave in order. So a `GET` behind a `SET`, or a `SET` behind a `GET`, cost a round trip for itself and for all commands behind it.

I counted what followed what in the ledger, at 45,000 writes/s on 16 connections to one proxy, with verbs of 18 ms. Of some 675,000 commands, 6,900 waited:

| It waited | Behind | Count |
| --- | --- | --- |
| `SET` | A `SET` that waited itself | 3,224 |
| `GET` | A `SET` | 2,133 |
| `SET` or `DEL` | A `GET` | 1,271 |
| `RANGE` | A write or a `GET` | 118 |
| Anything | A `RANGE` | 132 |

| Writes, ms | Median | 90% | 99% | Over 50 ms |
| --- | --- | --- | --- | --- |
| The C++ client | 21.5 | | 26.5 | |
| Through the proxy | 26.0 | 41.4 | 59.8 | 4.4% |
| A throw-away build that ignored all order | 25.4 | | 29.9 | |

So it is the tail that suffers, up to three round trips. A small interval that is both scanned and written is worse: its commands ran one after the other, so a connection carried about one of them for each round trip, and queued the rest.

**My wrong guess** was that this also explains the proxies' median on separate machines. A trace there gave it 1 ms of 66, since slow owners and [counted deletes](counted-erases.md) hide it.

## Options

| Option | Verdict |
| --- | --- |
| Log a `GET` that follows a `SET` as a transaction, and answer it from the log | On paper. It needs nothing on the wire, and later writes pass it. But it helps no scan, and no `SET` behind a `GET` that has already left. |
| Every write's answer has its position, and the port compares | On paper. A `GET` could then not be answered before the write behind it, which gives the round trip back. And a retry that a new owner finds in its table has no position. |
| The passing write reports the old value | On paper. It must read first, which is the same round trip. |
| The owner logs a write only once the read ahead has been answered | On paper. A crash in between loses that answer for good. |
| **The owner places each read as it arrives, and a passing write logs a mark to fall back on** | Built |

## The design

`protocol/wire/ordered_calls.h` has the calls, and `pipeline_order.cc` the port's rules.

**A read behind writes** names them. The router sends it once they are on their way to the same lane. The owner looks them up in its retry table, and otherwise answers as it does to a write out of order.
A lookup then takes its value from the uncommitted record, and is answered when that commits, together with its `SET`. A scan waits for the commit and then asks a replica, so it takes one more trip to the memory nodes, but none to the port.
Only blind writes can be followed. Another may have changed nothing, so the lookup would not wait for it. If its record were then lost, it could take effect later.

**A read behind reads** is [judged by stamps](ordering-reads.md), as `GET`s already were. Scans inside one range now have them too.

**A write behind a lookup** is marked. It begins a new record, and its outcome has the position before it, so every later owner can tell it too.
Each lookup says how far its client's write numbers had come. If the retry table has a mark above that, for the same party and key, or one is logged while the lookup is at a replica, the answer loses its stamp.
An answer with a stamp therefore stands at once. One without waits for the write, and is read again at the mark.

All of this needs level 4, which clients hear of with the roster. Riding stays for that reason, and for large values. So this design deletes only the special case for a `GET` behind a `GET`, and adds two mechanisms.

## What it gains

The machine was shared, with load averages of 50 to 130, and the noise is often larger than the gain. Release 0.6.0 before this work and the new build ran in turn, on the load above:

| Writes, ms: median, 90%, 99% | Before | After |
| --- | --- | --- |
| A load average of 50 to 70 | 27.5, 42.5, 61; 4.8% late | 26.2, 32.2, 44; 0.2% late. 25.2, 29.4, 48; 0.8% late. |
| Over 120 | 32, 115, refused. 39, 65, 91. 30, 49, 74. | 40, 110, 470. 27, 34, 58. 25, 30, 44. |
| Commands that waited | 5,756 to 6,075 | 75 to 99 |

In pairs at the same time against the same build with the new rules switched off, the proxy's and the owners' CPU differed by under 2%, and the memory nodes' by -1% to 5%.

Three `SET`s to four `RANGE`s, 20,000 a second on 16 connections, with verbs of 4 ms. A share goes to one interval of 20 keys without braces. Each pair of figures is one run's median and 99% of the `SET`s, in ms.

| Share | Before | After |
| --- | --- | --- |
| None | 6.3, 14 | 6.3, 13 |
| 5% | 28, 424. 7.9, 214. 7.5, 27. | 6.7, 18. 7.3, 21. 7.0, 18. |
| 15% | 87, 616. 94, 593. 110, 760. With 7% to 11% refused. | 11, 38. 11, 37. **17, 870 with 7% refused.** |
| 50% | 45% refused | **41% refused** |

## What it costs

- A range with marks keeps 150 to 300 ms of overwritten versions in its flushes, and up to 3 s once a lookup has lost its stamp. With 1.5 million keys the disks wrote 1% more. **With 170,000 keys they wrote 33% more,** as memtables then last under a second, and files with such versions are merged sooner. Keeping 0.5 to 1 s had cost 39% to 44% there.
- A marked write and a read that follows one travel alone, and close the frames ahead of them.
- A marked write first has the range's time logged if any of its keys may have expired. That takes the round trip that it saved, and a read behind it is then sent back. With `--shape expiring` the median fell by 1 ms in three pairs, but **the 99% rose** from 49, 34 and 33 ms to 56, 38 and 54.
  So a connection marks no write for a second after it has had to read at a mark. Three more pairs then gave 42, 30 and 30 ms without the new rules, and 35, 33 and 31 with them. Where keys expire, this work gains nothing.
- A `GET` gets `BUSY` if it lost its stamp and the write behind it ended as `UNKNOWN`, or if the mark can no longer be read: after a join, or when it is kept from its owner for over 150 ms while the write is not.

## What went wrong

- Marks first had no tag. Any marked write of the client to the range then cost a lookup its stamp if that was [held for the clocks](late-writes.md), and 470 reads were repeated in 5 s. With the tag it was 0 to 22.
- The owner waited for its round of confirmation, and only then began to wait for the commit. The 90% stayed at 42 ms until I swapped them.
- The storm below found a wrong answer in 2 of its first 1,000 seeds. A write passed a `GET`, and with it an earlier one that had been sent before the port knew the level.
- A read at a mark first failed if its value's deadline had passed. `GET` and then `SET` of an expired key, which is what a cache does, would have got `BUSY`. I found that by reading.

## Tests

`Scenario.PipelinesKeepTheirOrderInAStorm` runs two real ports with their routers under the simulator's nemesis. Every `SET` has its own value, so an order exists unless writes with their reads precede each other in a circle.

`marks_test.cc` has the owner's rules, and `pipeline_test.cc` the port's.

I removed 21 rules in turn. Five went unnoticed at first, and got tests: the party, keys with one hash, the commit before an answer from the log, a lookup that is read again after an expiry, and the router's wait for a write that has not left. Now each removal fails a test.

## What is left

**A write still waits for a scan ahead of it,** and anything for an `MGET`, a read behind a `DEL`, and a scan that crosses ranges.
A mark alone is no place to repeat a scan: its other keys may be locked there, earlier writes to other groups may be missing, and no use of them is noted against late writes.
On paper the owner can remember which scans it has placed, and send a passing write back as out of order unless they all are and the range has no locks. That is a third mechanism, for connections that spend half their commands on one small interval.
