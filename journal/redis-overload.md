# Refusing Redis clients under overload

## The problem

A Redis port read no faster than it served, and refused nothing for lack of CPU. Six paced connections at twice the peak fell 12 s behind in 20 s. An earlier
attempt at refusing had [lost 42% of a piped load](bugs/a-piped-load-is-refused.md), and that entry shows that the two kinds of client can put the same bytes on the wire.

A second fault had the same root. After one stall of 5 s, clients with time-outs kept a node overloaded for good, because it served their abandoned scans in order.

## Finding the overload

Each connection times its input with `rpc::Overload`, the rule of all other queues. Redis commands carry no time, and most of a long backlog is in the client.

| Option | Verdict |
| --- | --- |
| The kernel's time stamps alone | A full socket may hold only 4 ms of a fast connection. |
| The time since the connection last had no input | A closed loop with a deep pipeline never has none, although its waits are short. |
| **Read ahead up to 4 MiB, and time that** | Chosen. A bounded window fits, and shows its true waits. A backlog that overflows counts as long. |

My first version refused by the visible wait alone. With values of 2,000 bytes at 1.5 times the capacity it settled at a wait of 12 ms here, while the part in the client hardly shrank.
Waits now count double during an overflow.

A pipeline of commands on one key waits inside the window, not in the input. So an overloaded connection also refuses those that have waited 25 ms for their predecessors.

## Who is spared

| Option | Verdict |
| --- | --- |
| Only those that send `CLIENT BULK ON` | `redis-cli --pipe < file` would lose commands by default, and so would a long redis-py pipeline. |
| All but those that send `CLIENT BULK OFF` | No stock client would ever be refused. |
| **Those that say so, and those for whom a refusal is plainly useless** | Chosen |

The last are a client that has stopped sending, one that does not read its replies, one with under 128 commands waiting, and one that only writes and is the only overloaded connection of its process.
This is a default and not a proof. Two piped loads on one node are refused unless they say what they are, and a lone paced writer is held back unless it does.

## Abandoned reads

Two things kept the overload going. The queue for the lane's room had no deadline. And a lane whose load stood still admitted one more command every 10 ms, which is
meant for a range that is away, but gave a slow store 100 more scans a second without end. That queue now has the same rule, with longer times, and the pause grows with the square of the excess.
A scan that is under way is still finished.

## Results

One run each, on three shared cores.

| | Before | After |
| --- | --- | --- |
| Six paced connections at twice the peak: the longest wait | 12 s | 0.35 s, at the onset |
| Their acknowledged writes | | 89% of the closed loop's |
| 200 scanning clients, 5 to 25 s after the stall | 24 to 60 time-outs for each answer | None |

`rpc::Throttle` stays, for the lane's window. Replies leave in order, so a refusal is prompt only if little is in flight ahead of it.

## The window of lookups

Each lookup was charged 64 KiB of a connection's 16 MiB, in case its value is large, which allowed 256 in flight. At 20 ms that is 12,800 a second. A fixed 8 KiB would
let a local client move 2 GiB at once for no gain. The current delay would grow with the window itself. So the window is 256 for each half millisecond of the connection's quickest lookup.

## Many connections

With 64 connections at twice the peak, nine refusals in ten came after more than 50 ms. There were three causes.

- A refusal used as much of a turn as a command that was served. It now counts a quarter.
- A paced lane slept between turns although connections queued for them. That held it to 288 commands a turn.
- A connection that had a calm moment needed another half second to find the overload. One that has been overloaded in the last minute now rejoins at once, while its lane still refuses one command in twenty.

Mending those first made things worse on three shared cores: commands spent 100 ms in flight, and as little as 37% of the peak was acknowledged. The slow turns had limited the load by accident.
The throttle never engaged, since it looks at the quickest answer, and a lane's own ranges answer quickly. In an overload it now looks at the mean.

One run of 16 s each, with the nodes on 12 idle cores. The changes were not measured apart there, and on the shared cores the noise hid their shares.

| | Acknowledged, of the peak | Refusals after 50 ms | Worst, ms |
| --- | --- | --- | --- |
| To compute nodes, before | 60% | 89% | 2,906 |
| After | 80% | 3.7% | 378 |
| Through one proxy, before | 36% | 91% | 1,496 |
| After | 47% | 4.0% | 367 |

The late refusals are about as many as the first half second brings. The aim of 90% is missed. Where the port's own lanes are the limit, a refusal costs about a quarter of what serving does, which by arithmetic leaves two thirds.
The load also sends its failed deletes again, and those take the place of the SETs that are counted. In the last row's closed loop 1.4% of the writes were refused, and none before; I did not trace that.

## A slow answer is no overload

On 20 + 40 machines, deep pipelines through proxies had 13% refused and a median of 133 ms, although owners answered in 20 and the lanes were 60% busy. That build still had the short turns above.
It also counted answered commands against a connection's 4,096, which was 146 ms of its rate. About one write in a hundred took 50 to 200 ms there, so a connection nearly always stood behind one.
Now 32,768 replies may wait, as far as the lane's memory allows. Commands that need no store still count against the 4,096, since nothing else paces them.

## Since then

The throttle latched on real machines, and is gone. [A connection's window](redis-window.md) has what replaced it, and the present bounds.
