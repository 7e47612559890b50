# Snapshots that leave writers alone

A snapshot across ranges freezes their commit points for a round trip. That is harmless once, but nothing limited how
often. `benchmarks/scans.py` lets greedy readers loose beside 300,000 writes/s on 33 ranges (`--ack memory`). All figures
here are from a 32-core machine with other work on it, at load averages of 20 to 170: they show causes, not best cases.

## Freezes that never end

Holds that overlap share one freeze. With 24 connections they overlapped for good: a range thawed only at the 20 ms
deadline, which failed its holders, and froze again at once.

| 16-key `MGET`s, back to back | connections | ranges frozen | calls/s | median, worst call |
| --- | --- | --- | --- | --- |
| As found | 1 | 8.5% | 200 | 4.9, 12 ms |
| | 24 | 74% | 2,530 | 6.4, 204 ms |
| Batches at round times ("Space out freezes, and hand a long scan's rows over page by page") | 1 | 5.3% | 99 | 8.8, 27 ms |
| | 24 | 25% | 2,190 | 10, 32 ms |

For 24 connections of `OPEN` and `CLOSE`, batches took the frozen share from 67% to between 22 and 34%.

We rejected three other ways on paper. An owner that rests between freezes makes holders wait while they hold other
ranges, and two can then wait for each other. An owner that refuses holds lets narrow readers starve a wide one. A later
holder cannot be given a newer position than an earlier one: on two ranges they might come in opposite orders. A pause in
each client is not enough either, as a cluster has a client in every lane; the wall clock makes their batches coincide
without a message.

The batches doubled a lone `MGET`'s wait, and that is the commonest read across ranges. So it no longer freezes: owners
name their commit points, and each lookup then confirms that its key has had no write since. Owners already kept the
hashes of uncommitted keys, and now keep a few hundred more while they are watched. A conflict falls back on a freeze, so
hot keys cannot starve it.

With that, 24 connections of `MGET` froze ranges for 1.3% of the time. That run says nothing about waits: the machine was
so busy that writes waited 132 ms with no reader at all.

## Slow holders

The 20 ms were first counted from the hold. So a client that was further away than that could never read across ranges, even on an idle
store. It showed when eight clusters under TSan shared 32 cores: their loops stalled for 30 to 150 ms, and in six recorded runs 23 of 37 scans of
the chain got `BUSY`.

The limit is there for writers, so it now runs from the moment that a commit is held back. A freeze that holds nothing back may last 400 ms. After a first
failure the client waits twice as long as the owners have just taken to answer, not a fixed time: a slow owner would otherwise keep the client's other snapshots
at the gate for 400 ms. In the client's test, owners that answer after 60 ms gave `BUSY` before and give rows now.

That does not help where ranges are both busy and slow. We considered letting a freeze delay a write by as long as it has already waited. That would turn a
30 ms write into a late one for a reader's sake, so `BUSY` stays the answer there. A comparison of both builds under TSan on three cores said nothing, as writes
waited for seconds in both.

## Long replies

A lane both answers Redis clients and owns ranges. Encoding 64 MB in one turn, into fresh pages, held its writes for
71 ms. Replies are now encoded as their pages arrive. The longest wait of a `PING` on that lane, in five
tries on an idle cluster:

| reply | in one turn | by pages |
| --- | --- | --- |
| `RANGE`, 64 MB | not taken | 9 to 15 ms |
| `MGET`, 63 values of 1 MiB | 37 to 57 ms | 11 to 14 ms |
| `MGET`, 131,000 keys | 135 to 172 ms | 14 to 40 ms |

The last row also stopped sorting its keys: a long list takes all ranges between its least and greatest key.

## Opening on 3,000 ranges

At rest `OPEN` took 24 ms, with a freeze of 5 ms. A lane's first took 1.5 s, as it learns routes one by one. Drains and
new nodes only delayed it. But while 1,000 splits ran back to back, 5 of 10 got `BUSY`, for two reasons:

- A range with an uncommitted split named its new, narrower bounds. The client went on to the upper part, which its own
  freeze kept from being born. A hold now names the bounds at the commit point.
- A pin was refused if its range had changed epoch since the hold, as a successor cannot know what floors were sent. But
  every owner keeps everything for its first 1.5 s. So it accepts the pin, and the client trusts that only within 500 ms
  of the hold. A wrong clock costs an early `EXPIRED`, never wrong rows.

Then none of 28 failed, at a median of 227 ms; the worst took 2.8 s, so `OPEN` now persists for 10 s. A move during the
freeze itself still spoils the attempt. Since [a late pin reopened a snapshot](bugs/a-late-pin-reopens-a-closed-snapshot.md), only the upper part of a split accepts an earlier epoch's stamp.

## A freeze for each lane

Under writes, openings began to fail from about 3,000 ranges. The client's one thread needed 39 ms to hold and release them, and a freeze may delay a write by 20. At 6,000 ranges 3 of 3 failed after some 35 attempts each,
and writes waited 217 ms. A client without routes first spent 15 s learning them one by one.

| Option | Verdict |
| --- | --- |
| A cut at a time that is named ahead, by each lane's clock | A stall would hold no write. But the snapshot's order would rest on clocks, and a take-over still loses the position. Not built. |
| One flag for the whole lane, which its ranges read | It saves a short loop on the lane. But an idle range would lose its hold with a busy one, and a narrow snapshot would hold every range. Not built. |
| **One call for each lane, which holds its ranges one by one** | Chosen. The argument for safety, and the limits of a freeze, stay as they were. |

`HoldLane` answers with a number alone. The bounds and positions come with `ReleaseLane`, for the ranges whose holds lasted and whose owner was then confirmed. So while writes wait, the client does nothing for each range.
It then checks that the parts cover its interval. A range that was on its way to another lane leaves a gap, and the opening starts again.

Before it does, it asks each lane for its routes, without a freeze. That waits out a stalled owner or finds its successor, and costs writes nothing. A client without routes learns them by the same call.
Pins, renewals and closes go to a lane 128 at a time, since thousands at once held up the writes behind them.

All nodes shared three cores of a machine with a load of 200 to 440, so these runs show that openings succeed, and not that no write is late.

| Ranges and lanes | Openings that failed | Further attempts for one | Time to open | Worst write, ms (before the openings) |
| --- | --- | --- | --- | --- |
| 6,000 on two, beside three other jobs on those cores | 0 of 5 | 1 to 18 | 0.9 to 10 s | 423 (115) |
| 6,000 on two | 0 of 5 | 0 to 2 | 0.4 to 0.7 s, also without routes | 148 (100) |
| 3,000 on four; once a second one stops for 200 ms, which made 2,809 take-overs | 0 of 35 | 0 to 3 | 0.12 to 1.6 s | Not taken |

A lane releases and confirms all its ranges in one turn. With thousands of them, that turn is long.

A take-over between the hold and the pin still costs an attempt. Scans and `MGET`s hold their ranges one by one as before, since the limit on a reply keeps them narrow.

## A test that proved nothing

The first chain test on real nodes passed with the freeze removed. On one machine all holds arrive within microseconds,
and no write fits between them. With a preloaded library that delays every 37th send by 3 ms, the chain test and the order
test both fail in 3 of 3 runs without the freeze, and in 2 of 3 without the `MGET`'s check.

## Left as it is

One scan reads 50 to 80 MB/s under that load, a page at a time. A profile put the time on the replica: about half in
ordering memtables, and a third in page faults for the page's buffer. Across 3,000 tiny ranges a scan takes 0.3 ms for each.
