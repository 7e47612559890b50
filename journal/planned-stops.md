# Planned stops

## The problem

On `SIGTERM`, 13947fe stopped its loops and closed every socket, as in a crash. Writes in flight still committed, and their replies
were lost. ioredis sends every unanswered command again, so a compare-and-set that had won was reported as lost.
`tests/test_stops.py` shows wrong balances on that program, with and without TLS. A C++ client that made 5,000 writes a second
through `weir local down` got `UNKNOWN` for 178 of them.

## Where a Redis connection ends

| Option | Why not |
| --- | --- |
| Begin nothing more from the signal on, and answer what was begun | It cuts pipelines and transactions in two. redis-py 6 and go-redis then send the whole pipeline again, the answered part too. |
| Answer all further commands with `BUSY`, and then close | No stock client retries `BUSY`, while four send an unanswered command again by themselves. The end of the refusals has the same race as any other end. |
| Serve on until all that has arrived is answered and no `MULTI` is open; cut between two commands after 1 s (chosen) | A client that shares one connection among many requests may leave no gap, and makes the stop take a second. It is served meanwhile. |

An open `MULTI` gets a second second. Then commands that still wait for earlier ones are refused, since without a quorum each of
them could take 5 s in its turn. These options were weighed from the clients' documented behaviour; only the last was built.

A socket that is closed while input is unread, or that receives input later, sends a reset. The client's next send then fails, and
most clients drop the replies that they have not read. So the node sends its FIN, discards input, and closes when the client does.
A pool's idle connection never closes, so the node also closes once its output is acknowledged and nothing has moved for a second.
The kernel knows both (`SIOCOUTQ`, `TCP_INFO`), so serving a command records nothing, and a connection that was idle costs no wait.

## Calls to owners

A retry by id settles a lost answer only while some node is left to ask. Refusing new calls for a while before closing would narrow
that race and not end it. So each connection gets a last reply, with id 0, once all its calls are answered: no other call on it was
begun. The caller then treats them as never sent. With that, the run through `weir local down` had no `UNKNOWN`.

It needs one answer to each call, which is counted. A check that the count never went below zero held over 150 seeds of the simulator.

## The order

1. Redis connections end, while the node still owns its ranges and has its lease. Its own writes need both.
2. The owners begin nothing more, and answer what they have logged.
3. The node gives up its lease, and the usual fail-over follows. It waits 500 ms at most for step 2, so that one range without a
   quorum does not hold up the others.

A wrong guess: under ThreadSanitizer, with two overloaded nodes stopped one straight after the other, `weir bench` counted 8,567 unknown
writes. That wait was then 20 ms, and was blamed. With 500 ms, five runs of nine still had hundreds. A trace in the client showed two other
causes. The bench counts as unknown what is unanswered when it ends, and it ended with a backlog. Without that, four runs of twelve
remained, each with a range that the planner had moved at about the time of the stop: the client was far behind, and its retries were not through when
the last node ended. No stop can answer a retry that has not been sent, so that limit stays. The longer wait stays too, as a successor
that comes before a backlog has committed puts writes in doubt in the same way.

Later the test failed once more, with 143 unknown writes and no range moved. The bench waited 1 s for answers after Ctrl-C, and a client waits just over 1 s for an owner
before it refuses a write. So the last few writes were counted as unanswered, in 17 of 24 runs under load. The bench now waits 3 s.

Handing the ranges over first, as a drain does, would save the wait for one commit. But it needs a successor that is not stopping
too, and when all nodes stop together the writes that it cuts short would end as `UNKNOWN`.

The worst write of each stop, with three compute nodes, 5,000 writes a second and an owner stopped. The machine had a load of about 50
on 32 cores, and the two programs ran side by side.

| Run | 13947fe, median and worst in ms | Now |
| --- | --- | --- |
| `--ack disk`, 8 stops | 62, 122 | 49, 458 |
| `--ack memory`, 24 stops | 47, 129 | 46, 97; in one stop 16 writes were refused |
| `--ack memory`, 40 stops, later and alone | | 15, 40; none refused |

So the gap is that of a fail-over, as before. The causes of the 458 ms and of the refusals were not found, and neither came back.

## Many ranges

Those runs had few ranges. With 150 on each compute node, as the ledger will have, the successors need tens of milliseconds to work through them, and all are paused meanwhile.
So a node with over 16 ranges now hands them over after all, eight at a time, before step 2. Two rules answer the objection above. A node refuses such moves from its own signal on.
And it waits 100 ms before it gives any away, so that nodes which are stopped together have all heard of it. In four runs of `weir local down` under load, with 129 ranges, none was handed over and no write was unknown.

`benchmarks/upgrade.py --straight --ranges 450 --rate 150000` restarted each process once, on one machine with 32 cores and one disk. The figures are the median and the worst of three restarts' worst writes, in ms.
They cover the stop, the start and the catching up. The runs are in the order in which they were made. No write was refused, unknown or wrong in any.

| Hand-over | Seconds that the cores waited for their host | At rest | Compute node | Memory node | Proxy |
| --- | --- | --- | --- | --- | --- |
| No | 112 | 23 | 307, 340 | 96, 185 | 30 |
| Yes | 195 | 15 | 65, 96 | 69, 346 | 37 |
| No | 118 | 25 | 39, 91 | 507, 605 | 24 |
| Yes | 17 | 26 | 23, 23 | 41, 42 | 19 |
| No | 0.2 | 30 | 29, 37 | 43, 50 | 10 |
| Yes | 0.2 | 9 | 17, 18 | 36, 56 | 11 |

Only the last two compare, and there the hand-over halves a compute node's wait. That is one run each, and their waits at rest differ as much.

**Open:** a memory node's restart passed 50 ms once in each of those two runs, for 8 and 922 of 7.5 million writes. The cause was not traced. It may be the flushes before the stop or the catching up after it,
as both share the one disk with the two journals that every write then needs.

## A drain

A drain moves ranges and leaves Redis connections alone, as documented: the node goes on forwarding, and a write that a move cuts short
is retried by its id. Closing them would gain nothing, as a stock client would come back to the same address. The stop that
follows a drain ends them.

## What changed for scripts

A stop may now take a second or more, so `weir local start` straight after the signal would have found the node "already running".
It waits for a node whose RESP port is closed.

## When the next node may be stopped

The manual said to wait until the status is healthy, and that is true with one compute node left. A script whose starts failed thus
stopped them all.

| Option | Why not |
| --- | --- |
| `healthy` is false while a node is down | Scripts also wait for it after a fail-over, and its meaning is fixed. |
| The last compute node ignores `SIGTERM` | It cannot tell this from the shutdown of a whole cluster. |
| The verdict reads `DEGRADED`; the JSON gains `complete`; `status --wait` waits for that (chosen) | A script that reads the text is safe as it is. One that reads `healthy` from the JSON must change. |

## Nodes that cannot be asked

A program with another wire version got no answers, took every copy for absent, and advised `recover --accept-loss`. Wrong credentials
were told apart only if no memory node answered, which is not so halfway through a change of secret. Now any one node that refuses
the handshake rules that advice and that command out. So does a silent node that still has its lease in etcd, if an owner writes to it or
nobody at all answers, as behind a firewall. The lease alone would not do: it lasts 12 s after every crash.
