# What RESP costs

## The problem

Through RESP the nodes used 28 to 79 CPU-s per million operations, against 13 through the C++ client. A RESP lane does all that
the client library does, parses and orders commands, and makes two more socket calls a turn for each connection. Every `DEL` must also read,
to report its count.

All figures are from five cores of a machine at load 20 to 40, with files in memory and `--ack memory`: two compute nodes of one
lane unless it says otherwise, runs of 4 or 5 s. The same build varied by 15%, so shares of a profile told more than totals.

## Links inside a node

Lanes reached each other, and themselves, over TCP. They now hand over whole buffers under a mutex (`io/local_stream`). A lane's own
requests reach its owner in the same turn, at most four times, so that a refusal and its retry cannot keep a turn from ending.
On one node of three lanes, at 60,000 writes/s, the compute node's CPU-s per million went from 15.3, 15.6 and 15.3 to 14.7, 14.2 and 13.0.
That is less than I expected, and on two nodes of one lane it was lost in the noise. With 20 nodes it spares only a twentieth of the links.

## Cache misses, not parsing

`resp_benchmark` gave 130 ns a command, but in a node the front end took about 1.3 µs, and the parser under a tenth of that. A request
spanned five allocations, and was cold again when its answer came. Now a ticket of three cache lines stays, and the request goes back to the
pool once the store has copied it, so the same few are used again. A `SET` keeps its value until the end of the visit, because a `GET` may ride on it.
The ticket keeps the key: without it a scan would have to wait for all that is in flight.

The first answer of a turn prefetches the connection's tickets, and the table of keys is swept in bulk and not key by key. The prefetching took the front end from 23% and 24%
of a lane's samples to 19% and 18%. Prefetching each ticket as its own answer came had only moved the stall.

## Deletes

A third of the ledger's writes are `DEL`s. A blind erase beside a lookup would let two clients both count one key, so it stays a write that reads.
That path allocated a dozen times and now about four, and a group's first turn begins at the end of the loop's turn, so a trip's deletes
share it. Its gain was not measured alone. The extra lookups remain, half as many again, and cost the memory nodes too.

## Waits

A connection answers in order, so every lookup waits for the slowest command ahead of it: a `DEL`, or a hot key's `GET` between two
`SET`s, which is three round trips inside the cluster. That is about ten paced turns. At 50,000 writes/s:

| Turns apart | Median lookup, ms | p99, ms |
| --- | --- | --- |
| 2 ms | 9.4, 9.3 | 39, 30 |
| 1 ms | 5.0, 4.9 | 13, 14 |
| 500 µs | 3.3, 2.9 | 10, 4.4 |

A lane with RESP clients therefore halves its spacing. A quarter would wait less, but I estimate a turn's socket calls at 200 µs with nine lanes.

Two bounds also kept a connection in a backlog once it had one. It began 64 commands a turn however idle the lane was, and 1,024 in flight
at 12 ms are 85,000 a second. The queue is now served until the round's effort is spent, and the window is 4,096. At 80,000 writes/s
that cut refusals from 16,000 and 24,000 to 6,500 and 4,700 with turns 2 ms apart, and from 8,100 and 7,300 to 3,700 and none at 1 ms.
Modest clients' worst write beside greedy ones, before and after, one run each: 33 and 72 ms beside one pipeline of `SET`s, 115 and 114 beside fifty,
476 and 474 beside large reads, 615 and 796 beside 200 floods of `PING`. Those are far over 50 ms on five crowded cores either way.

## The result

CPU-s per million, compute + memory nodes. "After" includes the same days' work on the client, the owner and the memory nodes.

| Load | Before | After |
| --- | --- | --- |
| 50,000 writes/s, 16 connections | 14.9 + 14.6, 16.3 + 14.3 | 10.8 + 11.3, 10.1 + 12.0 |
| The same through the C++ client | 7.7 + 11.9 | 3.3 + 6.6 |
| 100,000 writes/s, 6 connections | | 6.9 + 7.8, 7.2 + 9.7 |
| The same through the C++ client | | 2.5 + 6.4, 2.3 + 5.8 |
| 15,000 writes/s, 2,000 unpipelined connections | 63 + 47, 64 + 48 | 35 + 32, 41 + 34 |

Neither run at 100,000 writes/s through RESP was held: one had a lookup p99 of 20.2 ms, and the other refused 4% of the writes.
The goal, 2.5 more than the client's path, is missed: it is 6 to 9 more at 100,000 writes/s. Of the compute nodes' extra 3.5 to 4.5, the front end is about 1.1, the
router 0.7, the kernel 0.7, and the owner and its calls 0.6, for deletes and twice the turns. Fuller lanes should shrink the last two.
