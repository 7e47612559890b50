# One rule for a Redis port's own refusals

**A port refuses only from a queue that stands while its lane is running, and only for as long as it must refuse all the time. Only bulk loads have a limit.**

## The problem

On 20 + 40 machines, two proxies on slower hosts carried half of their load and refused the rest themselves, while they slept. The C++ client carried all of it there. [The limit of an overloaded connection](redis-window.md#the-limit-latched-too) had latched before, and a watch that lifted it had not ended that.

## The rig

`benchmarks/starved.py` has a proxy of one lane on a core of its own, two compute and three memory nodes on two more, and the load on a fourth. The kernel had no `netem`, so a relay makes the round trips wander, in spells of 30 to 200 ms.
The proxy is stopped for 20 to 300 ms, three tenths of the time. The ledger offers 40,000 writes/s on 64 connections, for 10 s.

The machine had a load average of 50 to 100 on 32 cores. Four runs of one build near its peak carried 24,000 to 32,000 writes/s, so only large differences count. Each figure is one run, and no answer was wrong.

| Round trips of 10 to 50 ms | Thousand writes/s | Refused by the port for overload, thousand commands | By owners as overtaken | Median, ms |
| --- | --- | --- | --- | --- |
| The C++ client | 40 | 0 | 0 | 50 |
| 9e33778d | 12, 20, 14 | 534, 147, 271 | 157, 266, 304 | 147, 93, 149 |
| No limit | 14 | 94 | 338 | 83 |
| And an overload ends after 50 ms of calm, not 400 | 14 | 27 | 424 | 115 |
| No limit, and a deadline of 1 s in place of the rule | 13 | 4 | 464 | 105 |
| A deadline of 300 ms | 23 | 73 | 213 | 68 |
| **The rule** | 25, 28, 27 | 0, 0, 0 | 168, 119, 136 | 237, 227, 172 |

The last row also has [exact scans at the owners](bugs/scans-of-other-groups-refuse-a-write.md), which is most of its gain in writes. Without scans, 9e33778d carried 20,000 and the rule 25,000 and 27,000. The median is of the writes that succeed, so it rises when old ones are served instead of refused.
With round trips of up to 100 ms the lease lapses six to eight times a second. 9e33778d then carried 3,000 writes/s, and the rule 13,000.

The rivals are in "Build the rivals of the port's limits behind switches" and the commits after it.

## Three latches, not one

I had expected the limit to be all of it.

- **The limit** fell whenever answers were slow, and so kept its connection behind. It is gone, and so is the watch.
- **The overload** lasted while one command in twenty was refused within 400 ms, and it refused whatever had waited 6 to 24 ms. So each stall renewed it. Now the lane has one overload, which ends after 50 ms without need. It refuses nothing while the lane has caught up and the connection's window has room.
- **Two stalls in a row** looked like a queue that does not drain. A turn of over 30 ms now starts the half second of proof anew, unless commands have waited for a second.

A plain deadline has no latch, and I had hoped that it would do. But a short one refuses each stall's backlog, and a long one lets the queue stand at its length, where every write is overdue.

## Past the peak

The nodes and the proxy shared two cores, and were offered twice 80,000 writes/s.

| Rival | Acknowledged, of 80,000 | Median, ms | A modest client's median; slowest 1% |
| --- | --- | --- | --- |
| With the limits | 40% | 201 | 13; 176 |
| No limit | 46% | 170 | 24; 646 |
| And 50 ms of calm | 48% | 306 | 34; 587 |
| A deadline of 300 ms | 42% | 411 | 12; 197 |

Nearly all refusals were late in all four. With all nodes on one core, whose peak was about 54,000:

| | 9e33778d | The rule |
| --- | --- | --- |
| Twice the peak: thousand writes/s; median, ms; refusals after 50 ms | 31; 89; 83% | 28; 138; 98% |
| Four times | 20; 51; 45% | 34; 113; 98% |
| A surge at 70,000, with the nodes on two cores: thousand writes/s | 70, 63, 66, 69 | 64, 48, 69, 66 |
| Its worst write, ms | 135, 644, 590, 451 | 549, 1,089, 352, 1,314 |
| 1,000 connections without pipelining, at 10,000: median, ms | 4.4 | 4.1 |

**So where starved owners are the limit, waits and refusals come later than with the limits.** That is the price. The owners' own rule must now do the work.

A lone connection's full window may stand at an owner for just under the 50 ms that make an overload there. A test saw refusals after 54 ms. Behind a full window the port now keeps half as much input waiting, and the test passes. By arithmetic the worst case is 57 ms.

## A lane that lacks CPU

Three busy programs shared the proxy's core, which left it a peak of 45,000 to 65,000 writes/s. With 64 connections, [it fell 4 s behind and refused nothing](bugs/a-lane-that-is-behind-sees-no-backlog.md). Once it saw its backlog, it showed what refusing costs.

A refusal took about 1 µs, and a command that is served 1.8. Two fifths of the former are the kernel's, and no function of Weir's had 7%. The load also sends each refused `DEL` again. So at about twice the peak, refusing took nearly the whole lane.

| Thousand writes/s carried; median, ms | Offered 80,000 | Offered 130,000 |
| --- | --- | --- |
| 9e33778d, which refuses nothing and falls behind without end | 44; 1,174 | 52; 856 |
| Refuse all that is late | 32; 57 | 20; 411, and 11; 998 at 120,000 |
| Each connection serves one in two | 37; 847 | 36; 923 |
| One in four | 33; 466 | 32; 906 |
| **The lane serves one in four, over 260,000 refusals** | 21; 1,258 | 25; 898 |

The last row ran when the machine was more crowded. I chose it on paper: it lets a lane be rid of a backlog at once, and engages only where refusing cannot keep up.

A few connections then had all the refusals and stayed 500 ms behind, since a refusal used as much of a turn as a command that is served. It now uses a quarter. With 16 connections at 60,000 and 80,000, refusals after 50 ms went from 94% and 100% to 37% and 34%.

Two ideas gained nothing that the noise did not hide. A target of 16 ms for 6 carried 29, 26 and 29 thousand against 40, 32 and 24. Sparing writes for 20 ms longer than reads carried 33 and 32 against 29 and 27, at the cost of as many lookups.

**A lane that is the limit still loses about half of its rate to refusing.** I found no rule that keeps both the rate and prompt refusals there.

## The limit of a bulk load

Nobody refuses a load, so it needs a limit. The old one wore down on a way whose delay wanders.

| Option | Verdict |
| --- | --- |
| The best rate of the last seconds, times a little more than the least delay | Built first. Each load's best rate is more than its share. Beside twelve loads a modest client's median was 33 ms, against 6. |
| **One quick round raises the limit, and each slow one lowers it by a 32nd** | Chosen. That median was 10, 17 and 21 ms, against 16, 9 and 12. |
| One limit for a lane's loads | On paper. A load that is stuck on one range would fill it. |

The least delay is that of a round's mean, so one near owner does not set it. All loads hold back for a few round trips every 2 s, by the wall clock, or they would come to take their own queue for the way.

| Load | 9e33778d | Now |
| --- | --- | --- |
| 200,000 keys over 64 connections, round trips of 10 to 50 ms: seconds | 8.6, 9.3, 4.6, 6.4 | 3.2, 2.3, 2.5 |
| Of 10 to 100 ms | 18.5, 21.8 | 7.5 |
| 800,000 keys, of 10 to 50 ms, at a load average of over 140 | 74 | 21 |
| One `redis-cli --pipe` beside a modest client: thousand keys a second | 414, 406, 409, 617 | 376, 669, 472 |
| Twelve | 312, 287, 178, 207 | 251, 218, 298 |
| Their refusals, thousands of 4,800 | 0, 0, 0, 70 | 230, 182, 0 |

The C++ client loaded the first three in 2.2, 3.1 and 10 s. Twelve loads still [outrun their owners' memory of uses](true-births.md#what-it-costs), and perhaps more often.

## Two needless refusals that I made

Both refused a batch whose client only waited. A tester (a model) found that a chain on one key got `BUSY` after a second, because the client still counted as sending. And I had timed a backlog by how long its client went on sending, which stays level for a slow batch that took 50 ms to arrive.
`OverloadTest.ButOneThatWasSentAsABatchIsNotRefused` and `NorIsOneThatTookAWhileToArrive` show them.

## What stands in the way

**A stall of over 90 ms still costs a third of the rig's writes, where the C++ client loses none.** Nearly all are refused as overtaken, and [the promise](../docs/time-outs.md) needs most of that: half of the ledger's `SET`s are to keys that other connections read many times a second, and a backlog's order is unknown.

- Sending a backlog's writes before its reads would save many, on paper. It does not help when only one lane stalls, as the others' reads are then truly later.
- A lapse costs more than its stall. With round trips of 10 to 40 ms, stalls of 20 to 60 ms for a tenth of the time made ten lapses in 6 s, and 16% of the writes were refused. Without the stalls it was 0.7%.
- Some writes wait a second after a stall of 300 ms. I guessed that an owner refuses a group's overtaken writes one round trip at a time, but it judges them before their order. It is no hot key either, as a load without any did the same. The cause is not known. Some 70,000 writes were sent again as out of order.
