# Long work is born anew

This design is gone: see [true births](true-births.md). Its last form is in b088940c.

## The problem

A write is due 90 ms after [its birth](births.md), and is refused if others have used its keys since. A bulk load's writes wait for seconds, at the port and at a busy owner. Any scan of their interval would refuse them, and so would collisions with other keys.
`redis-cli --pipe` sends nothing again, so the load would arrive with holes. A very large command and a `DELRANGE` over many ranges would never succeed.

## Options

| Option | |
| --- | --- |
| Exempt loads while the port holds its lease | That is the old fence. Any 128 pipelined writes count as a load, and would land late when the port misses the owner. |
| The owner says how long it held an attempt that came in time | A load keeps about 100 ms of writes queued on a slow link, so none of them comes in time (on paper). |
| Born anew whenever the owners have been heard from, with one mark for each lane of the port | Built first, in fa5f5726. See below. |
| Born anew only by the connection's replies | A tester's proposal, and the promise itself. But a load behind a slow disk or a merge hears nothing for over 90 ms, and would then lose megabytes to any scan (on paper). |
| Each connection keeps its own progress: replies for any long pipeline, and owners' answers for loads and long commands | Built second. A load whose owner answered but could not commit was born anew although its client heard nothing, and so was a `DELRANGE` whose ranges each answered in time. Both landed late in 4 tries of 4. |
| **Only replies count, and the port sees to it that a load has some to hear** | Built |

The first version failed in both directions.

- A load's write was born anew whatever it had waited for, even a read that was stuck. A tester (a model) landed such writes late in 6 runs of 6.
- Pipelines that also read got nothing. In an existing test four clients send 3,000 dependent commands each, on keys of their own. The others' `MGET`s and scans covered those keys, and the test got `BUSY` for its whole minute. It now passes in 5 s.

## The rule

A connection with a long pipeline notes each reply, and its waiting writes are born anew then. After a gap of a lease's length, those from before the gap keep their births for good. No write is ever due after its lease period's expiry.
A short pipeline notes nothing, so a client with a time-out for each command keeps the whole promise there. The port no longer listens for its owners.

An overtaken write is sent again with its new birth. Only 64 KiB of those are in flight, or they could keep a slow link so full that each came late again. A write of many keys also asks its owner to keep others off them until it is back.

## Loads during a stall

By that rule alone, any disk that stalls for 90 ms makes up to 16 MiB of a load late. Two loads at once fill their owner's 65,536 slots within seconds, so both would arrive with holes.

| Option | |
| --- | --- |
| Owners remember uses exactly | A backlog takes seconds to work off, which is millions of keys for each lane (on paper). |
| `CLIENT BULK ON` waives the promise | Stock tools do not send it, and the write would still land late. |
| Send a sign of life | The protocol has none. `+OK` and `-BUSY` share no first byte. |
| **Keep the last 128 replies back, and send one every 30 ms during a stall** | Built. The client really hears a reply, so it has no cause to give up, and the rule needs no exception. |

The reserve is kept only by a load whose input has had to wait, and it is given out when nothing else is left to answer. A load that meets a stall before its first replies has none, and is judged like any late writes.
Since then [any deep pipeline keeps one](redis-window.md#deep-pipelines-behind-one-slow-owner), and [only replies that arrive count](redis-window.md#only-replies-that-arrive).

## Long commands

A `DELRANGE` went through its ranges one after another, at 1 to 15 ms each. Without new births its later ranges would be late, and any reader of the interval would stop it at the same place in every try.
So it now goes to the first range alone, which keeps `BUSY` true, and then to all others that the port knows of at once. It asks for the last range at once, since others may well use the rest of that, and each try teaches it the others. Through a new proxy, 60 ranges took 660 ms at first and 14 ms from then on. Without the question for the last range, a reader beyond the interval made that first try `UNKNOWN`. That gives up the order of the ranges, which a reader could see.

A write of very many keys has no reply to count. If it takes over 90 ms on a range that others use, it gets `BUSY`, and its owner reserves its keys for the client's next try. Before, the port made that try itself. With 131,000 keys beside a busy writer, both first tries were refused and both second ones succeeded.

## The model

`model/fence.pml` with `LOAD` lets a third connection scan at any time. It passes with two faults in three ticks (11 million states), and in four (46 million). It fails if births go on after a silence, a pause or a missed owner, or if old input is born anew.
My first version failed too, as it let a port that was paused with its clock renew births before its witnesses had answered. The code bounds each due time by the lease's expiry for that.
In the model a client may give up only after a fault that ends the births. That is why it missed the second version's hole, and it is true now that both follow from the replies.

## What it costs

- A load is late after a stall of over four seconds, or one at its very start. Up to 16 MiB of it then get `BUSY` where others use their keys.
- A client that shares one connection among many callers, each with a time-out of its own, has the promise only while under 128 commands wait.
- A write that needs over 90 ms to cross the link to its owner is always late.
