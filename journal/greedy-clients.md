# Greedy clients and 10,000 connections

## The problem

Each RESP connection had bounds, but nothing bounded their sum, and a C++ client had almost none. One that asked for
4,000 values of 1 MiB and was then stopped made its owner begin all 4,000 lookups and fetch 5.5 GB, hedges included; the
node grew from 15 to 818 MiB. With the meter described below it began 76 and grew to 81 MiB. Unread output and
read-ahead input each lay in one buffer that doubled by copying, up to 128 MiB, inside a turn.

Waits below are those of modest RESP clients (20,000 writes/s) on the same two lanes as the greedy ones, from
`benchmarks/connections.py --ack memory`. The 32-core machine was shared, at load averages of 50 to 190, and with nothing
greedy the worst write was between 3 and 67 ms. Only large differences mean anything. Each step has one run unless two are given.

## Memory: close the largest, or stop reading

Not reading when a lane is full deadlocks twice: with redis-py, which writes a whole pipeline before it reads, and among
unfinished commands, none of which can complete. It was not built. A lane instead keeps its holders of 16 KiB or more in
order, and past 512 MiB makes the largest give up. Closing would punish 600 honest writers of 1 MiB values, so a command
that has not begun is answered `BUSY` and skipped, and only unread replies or an open transaction cost the connection.

## Time and links: what went wrong in turn

A connection that wants little (16 commands a turn, 32 KiB in flight) never queues. The rest take turns.

| Beside | Cause | Change | Worst write, ms |
| --- | --- | --- | --- |
| 1,000 unfinished 7 MiB commands | A turn read 256 KiB from each of 256 sockets, and the lane's links were served once in four turns | RESP sockets get their own epoll; a turn takes 128, and 8 KiB from each after the first MiB | 1,702 to 66 |
| 50 readers of 1 MiB values | A first read was guessed at 64 KiB, and a timer that frees a stuck queue let more in than the lane cleared | Guess 256 KiB; the timer runs only while nothing large is answered | 896 to 143 |
| The same | Each new connection had to learn the size for itself | The lane remembers recent first replies | 254 to 27, but later 150 |
| 50 pipelines of small `SET`s | A write takes about four turns of the lane, and a turn began up to 4,000 commands | About 1,000 | median 80 and 61 to 20 and 11 |

The fixed guess of 256 KiB let only 16 new connections read at a time, and 10,000 of them then waited up to 1.5 s for their own
first answers, against 0.4 s before. While first replies are small, the guess now falls to 32 KiB; that was not measured again.

Back to back at load averages of 140 to 180, before and after all of this, the worst write was 5,395 and 32 ms beside a client that
never reads, 4,224 and 205 ms beside 50 readers of large values, and 312 and 55 ms beside one writer of them. Beside a stopped C++
client it was 51 and 214 ms, the second just after a gigabyte had been freed.

For the table's last row I first blamed the number of commands in flight. Counting each as 1 KiB of load and not 256 bytes, which
cuts them from 7,500 to 3,200, moved the median only from 17 to 12 ms, and would hold back the refusals that overload
needs. It was a change of one constant, and was not kept. Shorter turns left the greedy clients' rate within the noise
(88 to 130 MiB/s before, 90 to 125 after).

The bookkeeping costs the front end 15 ns a pipelined command and 55 ns a lone one (`resp_benchmark`: 113 to 129 ns, and 138 to 194).

## The owner cannot know a reply's size

It charges each read what the connection's recent replies weighed, and queues reads, but not writes, past 4 MiB. Pausing the
connection would be simpler, but one connection carries all the clients of another node's lane. Reads that are stuck on one
range would shut out the others for five seconds, so charges lapse after 20 ms. That was too generous: under ThreadSanitizer
no reply came before dozens of lapses, and 2,000 large reads were begun. A connection that has had no reply is now charged
the largest size after one lapse, and large charges last 200 ms.

A size limit in the lookup itself, which the replica would enforce, would end the guessing. It changes two calls and costs
large values a second round trip, and was not built.

## Connections

10,000 idle connections cost a node 15 MiB. Nothing in a turn walks them.

## Not solved

No run was quiet enough to show 50 ms beside every kind of client. Fifty connections that write 1 MiB values overload the
replicas, and modest writes then waited 42 to 568 ms. A pipeline of 60 MiB `MGET`s cost them 260 ms, because such a reply is
built in one turn.
