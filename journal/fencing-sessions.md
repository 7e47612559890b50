# Fencing a node's own clients: terms, and deadlines by the owner's clock

[Births](births.md) have since replaced the sessions and extensions below. The lease periods and the search for old input remain.

## The problem

Epochs fence an owner's log, but not the same node's Redis port. A client sent `SET k started` to a frozen node, gave up, and wrote
`completed` through another. The node woke, forwarded the old request to the new owner, and `k` was `started` again.
`tests/test_fencing.py` shows it on 0.1.0 for clients that close, reset or wait, on old connections and on ones made during the freeze.

No node can tell that a client has gone: a close looks like a half-close, and a time-out like nothing at all. So the rule is about the
node. **A write is logged within the term in which it was sent, or never**, where a term is a stretch of unbroken lease.
That needs three things: to know when a term ends, to stop its writes at the owners, and to know in which term some bytes were sent.

## Stopping the writes

| Option | | |
| --- | --- | --- |
| The node checks its lease before it forwards | It can freeze after the check, and its kernel sends without it. | On paper. The test of a forwarded write is this case. |
| Memory nodes declare the lapse, and every owner logs it | The fence is in place only when all ranges have heard: 3,000 records for one pause, and none where the news is cut off. A process that is no member has no such lease. | On paper |
| Each owner issues a token, which the sender keeps alive | Every pair of lanes beats, or the first write on a quiet link waits a round trip. | On paper |
| Each write carries a fixed deadline | No state at all, but a write that needs 90 ms, such as a large one or one that reads a slow disk, could never succeed. | On paper |
| A deadline by the owner's clock, which later messages may extend | An owner needs no history, so successors and restarted owners enforce it like any other. Silence is the fence. | Built |

The sender reads each lane's clock once in four seconds, beside a write, and counts from the moment the answer came, less a
thousandth. So a deadline errs early. No two clocks are compared: their pace decides when the fence falls, and nothing else. Each lane's
clock starts at a random number, which makes a deadline for an earlier run miss without any id. A write that is late waits 250 ms for an
extension instead of being refused, since it may only have been long on the wire.

When a term ends, a write that no owner can have logged gets `BUSY`. One in doubt is sent again as *withdrawn*, and the owner
answers from its retry table or logs a refusal, as it already did under overload. No stored format changed.

## When a term ends

The lease thread asks its three watchers four times in a term, and two answers extend it to 90 ms after the question. I first meant to use
the memory nodes' own verdict, but they give an idle node 750 ms, and their word reaches a woken node only after its sockets have.
One answer is too few, since a node that shares its side of a partition with one memory node loses all its ranges. A majority of all memory
nodes is too many, since two of four may be down while a range serves.

The lanes' stalls end no term. That is what keeps a loaded machine quiet: a write that a slow lane made late is extended or sent again.

A paused virtual machine may not see the pause on its own clock. Owners still refuse its old deadlines, but it would read their clocks again and
carry on. So witnesses send their clocks too, a gain of 60 ms ends the term, and a new reading of an owner's clock is used only once a later
question has been answered. This is tested by unit tests alone. One case remains: such a node's own lanes share the stopped clock, so if nobody took
their ranges they may log an old write in the moment before the first answer.

A `SET` sent 3 ms into a freeze of its node, 20 times for each length, on 32 cores with a load average of about 75:

| Freeze, ms | 20 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `BUSY` | 0 | 0 | 0 | 1 | 2 | 10 | 20 | 20 |

All others got `OK`, and the one connection lasted throughout.

## When bytes were sent

After a freeze, old bytes are in the sockets. After a partition they come when the client's TCP next resends, which can be minutes later,
and a paused virtual machine looks like a partition.

| Option | |
| --- | --- |
| Refuse what is in the sockets at the wake | Misses every resent packet. |
| Close all older connections | A client that waits gets a reset instead of `BUSY`, and stock clients then send the write again by themselves. |
| Distrust older connections for a few times the length of the outage | Rests on TCP's timers, and on the clients' path healing together with the lease's. |
| Distrust each older connection's first input, whenever it comes | Built. It costs an idle connection one `BUSY`, even an hour later. |

The first packet may have more queued behind it, which our acknowledgment releases. If we answered at once, that would look just like
a retry. So the node acknowledges at once, holds its replies until the input has paused for 10 ms and two round trips, and refuses the writes in all
that came. A client that never pauses is served again after eight such rounds. Loss in the midst of that can still hide queued bytes of a
client that has not closed, as it can on a healthy node. The kernel tells how long ago a connection was made, which covers the accept queue.
Testers later found [three holes](bugs/old-input-passes-for-new.md) in this.

## Other senders

Nothing in `lease::Terms` or `owner::Sessions` needs a member of the cluster. The simulator's clients hold such a lease with compute
nodes as their witnesses, using only calls that the clients' password allows. A Redis port on an application's machine can do the same.

The C++ client has no such fault, and holds no lease. Its caller is frozen with it, so nobody has given up, and each callback tells the truth
afterwards. Two processes that hand work over need conditional writes, since the frozen one could as well issue its write after it wakes.

## Cost

A write through the Redis port carries about 11 bytes more, and its owner reads the clock once. `redis-benchmark -t set -P 128` cost the
compute nodes 5.7, 5.2, 4.8 and 5.1 µs a write on 0.1.0, and 5.8, 5.8, 4.4 and 6.1 µs with the fence and the other changes since. The machine was
too busy to tell those apart.

An idle node now makes 133 round trips a second, whatever the size of the cluster. On that machine the lease threads of both ends went from 0.005 to
0.05 cores for each compute node. Asking two watchers would save a third, but then one dead memory node would cut the
silence that is survived from 67 to 45 ms.

## What the checks notice

The recorded `freeze_owner` now fails on 0.1.0. In the simulator, a term that never ends fails 14 of 1,000 seeds. I expected owners that ignore
deadlines to be caught as easily, and 5,000 seeds passed: the usual faults seldom silence a client for a whole term while the network holds one of its
writes. With a fault that does just that, 5 of 1,500 fail.

## The price of all fixes together

13947fe and 32a2e22 in turn, three runs each, on 32 cores that ran nothing else, with three nodes of each kind and files in memory. The later commit also has the
voting rule and the memory budget, and the parts were not measured alone. CPU is that of all nodes, in seconds for a million operations.

| | 13947fe | 32a2e22 |
| --- | --- | --- |
| C++ client at 300,000 writes/s: CPU | 10.7, 11.4, 11.2 | 12.0, 11.5, 12.0 |
| Its worst write, ms | 11, 11, 14 | 12, 17, 42 |
| RESP at 150,000 writes/s: CPU | 33.7, 34.6, 34.0 | 36.0, 35.7, 33.7 |
| RESP in a closed loop: CPU | 19.7, 18.9, 19.5 | 19.7, 20.1, 19.7 |
| 60 idle nodes with 2,048 ranges, cores (668fa9a) | 0.8, 0.6, 0.7 | 1.6, 1.1, 1.3 |

The C++ client's cost is up by about 7%, although its writes carry no deadline. Renewals could ride on the beats of a busy node.

On eight separate machines, one compute node was paused for 4 s, cut off from all others for 4 s, and cut off from the nodes alone for 4 s. Of 191 writes
sent to it, 50 timed out, and none of those landed on the later write.
