# A Redis connection's window

## The problem

A **unit** is a `SET`, a lookup and half a `DEL`. In release 0.4.1 a full proxy lane spent 5.3 µs on one. Of that, 1.7 went into a request and a pending reply for each command, and 1.9 into the router's entry and call.
A prototype without those four objects took 1.8 µs. [Frames](client-frames.md) are the router's half, and this is the port's.

On 20 + 40 machines, ten proxies carried 0.79 of 1.8 million writes/s and refused the rest themselves. Owners answered in 14 ms and were 65% busy, while replies waited 133 ms for their turn. Three things stood in the way:

- One throttle for each lane allowed the rate times the quickest answer ever, plus 14 ms. What is in flight is the rate times the mean delay, so after one slow spell it stayed shut in 3 runs of 3, at half a core.
- No owner could refuse a proxy's calls. So the fullest owner held up every pipeline, and the port refused the commands of all owners alike.
- A connection could have 64 scans in its window, answered or not, and 256 lookups for each half millisecond of its quickest lookup ever.

## Slots

| Option | Verdict |
| --- | --- |
| A second front end for `SET`, `GET` and `DEL`, as in the prototype | Each rule of order, permission and expiry would be written twice. |
| **One front end, which copies a command only if it must wait** | Built. Every command of one key is parsed in place into the same request, and is a slot of 64 bytes once the store has it. |
| Slots and replies in arrays that double | Built first, as "Keep a Redis connection's commands in a ring of slots" (372d6fc6). Growing moves megabytes, and the room needs a timer to shrink. |
| **In small pages** | Built. Nothing moves, and an idle connection keeps none. |

A scan walked the whole window for its predecessors. Each slot now has a tag of 16 bits, a hash of as many bytes as recent scans' bounds had in common. A scan compares 32 tags at a time, and looks only at the slots that match.
An ordered index would cost each command more than that costs the one in 250 that scans (on paper).

The index of keys was the largest single cost at first, 7% of the proxy, nearly all of it one cache miss. Reading its buckets in order before a long run of commands, with half the size, took that to 3.6%.
It now holds only commands that have not settled, so a long wait does not make it larger.

One proxy lane and three owners of one lane each, on eleven cores of a crowded machine. Each figure is one closed loop of 3 to 5 s, and like runs differ by a tenth. The steps of others came in between, so only the first two rows differ by this work alone.

| Build | Thousand writes/s | Proxy, µs a unit |
| --- | --- | --- |
| Before, 6,000 in flight | 110, with 5% refused | 7.8 |
| Slots, 6,000 in flight | 117 | 6.5 |
| And frames, 12,000 in flight | 177, 179 | 4.3, 4.2 |
| And the share of a turn, and prefetching | 208, 217 | 3.9, 3.6 |
| And pages, under a heavier crowd | 189 | 3.6 |

By the first row this machine was 1.5 times slower than the prototype's. The goal of 2 µs is missed. A fifth is the kernel's and a third the router's, and no function of the port has over 5%.

| Load | Before | After |
| --- | --- | --- |
| Only writes, thousand/s | 202 | 355 |
| Two scans for each write, thousand scans/s | 46, with refusals | 67 |
| 600 connections with pipelines of 24, thousand writes/s | 95 | 107, 126 |
| 2,000 connections without pipelining | 19.7 | 17.9 |
| Values of 8 KB | 32.9, with refusals | 34.2 |
| Values of up to 1 MiB | 2.7 | 2.7 |

Without pipelining, three quarters of a lane's time are the kernel's: 20 µs a command with 2,000 connections, and 29 with 10,000. Only more lanes help there.

## The share of a turn

Cheaper commands let a turn begin four times as many. At 170,000 writes/s the port then refused 14% of them, and replies waited 41 ms although owners took 3. The loop gives answers a share of each turn by time, and commands were begun by count.
So a full lane began more than it finished, until the windows were full of answers that lay in their sockets. Commands now keep to the loop's share too. The same load then had none refused, and waits of 11 ms.

## Who refuses

| Option | Verdict |
| --- | --- |
| A fixed window, and owners alone refuse | Nobody refuses when the port lacks CPU, or when commands wait for each other. The client falls behind without end, and then all its writes are late. Bulk loads would still have to be told from the rest. Not built. |
| A fixed window, and both refuse | Built first. A queue of 41 ms at the owner is no overload to it, but the port's refusals wait behind it. Tests saw them after 52 to 95 ms. |
| **Both refuse, and a connection that is overloaded or loading has a limit** | Built |

So the throttle is gone, and the limit of bulk loads serves both cases. A connection that keeps up has no limit, so I thought that [nothing could latch](#the-limit-latched-too). The limit falls only while even the quickest answers are 12 ms later than usual, which one slow owner does not cause.
If the delay outlasts the least limit for 200 ms, it becomes the usual one.

Offered 440,000 writes/s, twice its closed loop's 217,000, the proxy acknowledged 255,000 with a median of 34 ms. The slowest refusal took 116 ms, on a crowded machine.

## A slow owner

With all that, the ten proxies carried 1.76 million writes/s, and refused 1.5%. Some owners had most of their cores stolen, so the worst wait of each second was 200 to 900 ms. A window's 32,000 slots were 570 ms of its rate.
It is now bounded by 64 MiB, some three seconds, and a command that is unanswered 8,192 commands later no longer counts as in flight.

In that run 9,000 `GET`s a second were sent again, because their answers had overtaken [an earlier `GET`'s](ordering-reads.md). Such a one now waits for that answer, and takes the later of the two.
My first version of that gave a wrong answer, which a reviewer (a model) found by reading. Predecessors are found by 32 bits of a hash, and a false match used to cost only a wait. Now it could give a `GET` another key's value, so the keys are compared, and that is asserted.

The larger window has not run on separate machines, and that nothing latches is shown only by a unit test. A run behind a delaying relay was spoilt by a crowded machine: the proxy lost its lease three to five times a second, and refused 97% of the writes, where the C++ client carried three quarters of them.

## The limit latched too

I had written that nothing can latch, since a connection that keeps up has no limit. But one that falls behind once has a limit, and that keeps it behind.

On 20 + 40 machines with starved hosts, 290e875f refused 11% of the writes, nearly all by the proxies themselves. The counters of each proxy showed why. It was offered 450,000 commands a second.

| Proxies | Sent on to owners | Lane on a CPU; asleep |
| --- | --- | --- |
| Four that were never overloaded | All | 0.68 to 0.84; 0.12 to 0.30 |
| Three that were at times | 87% to 99% | 0.80 to 0.86; 0.09 to 0.18 |
| The last three | **56%, 48% and 2%** | 0.66, 0.53, 0.32; 0.21, 0.33, 0.39 |

The less a proxy carried, the more it slept. The limit falls while the quickest answer of 10 ms is 12 ms later than the quickest ever. On a way whose delay keeps changing that is mostly so, with or without a queue.
And with few commands in flight, the quickest of them is no minimum at all. The way out, that the delay becomes the usual one, was undone by the next quick answer.

| Option | Verdict |
| --- | --- |
| No limit but for loads | On 32 cores at twice the peak it carried 1,016,000 writes/s against 908,000, in one run each, with as many late refusals. But refusals would wait behind an owner's queue again. |
| The quickest answer of the whole lane | On paper. It mends the small sample, but not a machine that is slow as a whole. |
| A floor of the served rate times 25 ms | On paper. Wherever answers take longer than that, the rate and the floor chase each other down. |
| **Lift all of a lane's limits for 4 s if it carries a fifth less than it did without them** | Built: `LimitWatch`. The half second in which an overload is found is a good measure of what the lane can carry. |

That alone gave only two thirds. **Refusals counted against the window's 4,096,** as replies that need no store, and they wait there for the answers ahead. So at twice the rate they took half of it.

| A unit test: twice what the window allows, and answers after 120 to 160 ms | Served, of the window divided by the mean delay |
| --- | --- |
| Refusals take no room, and no watch | 0.8% |
| The watch, and refusals take room | 64% |
| Both changes | 104% |

Behind a relay with round trips of about 12 ms that wander widely, a closed loop of 32 connections went from 69,000 writes/s with 35% refused to 112,000 with none. That is one run each, and includes the next change.

**A bulk load's limit still does this.** A load is always limited, so there is no rate without a limit to compare with. One proxy in ten took 53 s to load its two million keys, mostly at about 30,000 a second, where others take about 20 s.
That fits, but its limit was not recorded.

## Deep pipelines behind one slow owner

Proxies that were never overloaded still refused 0.02% to 0.2% of the writes, as overtaken. One slow answer stops all replies of a connection, and after 90 ms without one, [all its writes are overdue](long-work-born-anew.md).

| Option | Verdict |
| --- | --- |
| Owners date a read by when its port got it | On paper. A hot key's `SET` that waits in the port is still overtaken by later reads. |
| A read that waits behind a pending write does not count against it | On paper. It helps only writes that have reached the owner. |
| **Any pipeline with 128 commands waiting keeps some replies back, as a load does** | Built |

It first kept 12, and sent one every 30 ms. Behind the relay, one of three owners had round trips of 150 ms for 200 ms of each second. Refusals went from 0.41% and 0.08% to 0.01% and none.
The median without stalls was 29 ms before and 33 after, in one run each. By arithmetic 12 replies cost 1.6 ms there. Four closed loops side by side with the old build showed no difference: 179,000 writes/s against 180,000.

## Only replies that arrive

A tester (a model) then landed a write that its client had given up, in 8 tries of 8. The port counted a reply when it wrote it. With the client's link cut, the client heard nothing and wrote by another way, while the port had the first write born anew.
Any long chain of commands on one key had always allowed that. **My reserve widened it,** and I had argued that away: a client cannot tell a cut link from one that holds its write, which the promise excludes. But the promise does not exclude a write that has arrived.

| Option | Verdict |
| --- | --- |
| Take the reserve out, and list the case | The older hole would stay. |
| Stop when TCP has had to resend | That takes 200 ms, and the promise is 100. |
| **A reply counts once the client's TCP has acknowledged it** | Built: `Receipts`. A long pipeline asks the kernel every 7.5 ms. |

The client got a reply no sooner than it was written, and no later than its acknowledgment. Births follow the first time, and gaps are judged by the second.
Linux may acknowledge only every second small packet, or after 40 ms. So reserves now send every 15 ms. A load keeps 256 replies, and any other pipeline 16, which covers about 0.3 s.

Three things are excused, or loads would arrive with holes: the connection's least round trip, replies that queue for a slow link but keep arriving, and a client whose buffer is full of unread replies.
Loads of 1.5 million `SET`s beside a scanning client got no `BUSY`, whether they read meanwhile or only at the end. A far client was tried only in a unit test.

What remains:

- A relay acknowledges for its client, so a cut behind it goes unseen.
- A client whose buffer was full when its link was cut still counts as hearing.
- A client whose acknowledgments take over about 60 ms more than its least round trip has gaps, and so does one over 50 to 80 ms away at the start of a burst. Its waiting writes then get `BUSY` where others use their keys (on paper).

## What stands in the way

**Replies leave in order.** A deep pipeline's median is about the worst wait of the thousands of commands before it. On those machines it was 122 ms, where the C++ client had a median of 25 and a p99 of 96.

**Commands that wait for each other.** Two in a hundred do, so every deep pipeline has some. With verbs of 4 ms and 100,000 writes/s, the median was 17.0 ms against the C++ client's 9.0. A throw-away build that ignored all order had 13.5, and one that ignored it only between commands of one key 13.2.
A `GET` behind a `SET` could be judged by the write's position. A `SET` could pass a `GET` only if replicas read at exactly the owner's commit point, and the `GET` would be refused at a fail-over. One without the other leaves a wait in every window, so neither was built.

## Lanes

Redis clients at three compute nodes, on the same eleven cores, with 24,000 in flight:

| Lanes of each node | Thousand writes/s | Compute CPU-s a million |
| --- | --- | --- |
| One for both jobs | 207 | 6.9 |
| Two for both jobs | 265 | 8.5 |
| One that owns, and one for Redis | 282 | 7.2 |

So `weir local up` gives Redis clients lanes of their own on a large machine, as a compute node does.

## Since then

The limit of an overloaded connection and its watch are gone, and a load has another limit. See [the port's one rule](one-rule-for-the-port.md).
