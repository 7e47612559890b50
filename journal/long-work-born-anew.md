# Long work is born anew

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
| Each connection keeps its own progress: replies for any long pipeline, and owners' answers for loads and long commands | Built |

The first version failed in both directions.

- A load's write was born anew whatever it had waited for, even a read that was stuck. A tester (a model) landed such writes late in 6 runs of 6.
- Pipelines that also read got nothing. In an existing test four clients send 3,000 dependent commands each, on keys of their own. The others' `MGET`s and scans covered those keys, and the test got `BUSY` for its whole minute. It now passes in 5 s.

## The rule

A connection notes each sign of progress, and its waiting writes are born anew then. After a gap of a lease's length, those from before the gap keep their births for good. No write is ever due after its lease period's expiry.
A short pipeline notes nothing, so a client with a time-out for each command keeps the whole promise there.

An owner may hold a write for half a second without a word, so the port reads its clock every 20 ms as a sign of life. One silent owner holds back all loads of that lane, except by their own replies.

An overtaken write is sent again with its new birth. Only 64 KiB of those are in flight, or they could keep a slow link so full that each came late again. A write of many keys also asks its owner to keep others off them until it is back.

## The model

`model/fence.pml` with `LOAD` lets a third connection scan at any time. It passes with two faults in three ticks (11 million states), and in four (46 million). It fails if births go on after a silence, a pause or a missed owner, or if old input is born anew.
My first version failed too, as it let a port that was paused with its clock renew births before its witnesses had answered. The code bounds each due time by the lease's expiry for that. The model has the owners' answers, but not the replies.

## What it costs

- A load or a long command whose owner answers but cannot commit is still born anew, although its client hears nothing. So is a `DELRANGE` whose ranges each answer in time. Both landed late in the tester's runs, as they did before this rule. Only the client knows that it has given up, so hanging up ends the renewal of a long command, and a closed connection that of a load.
- An owner's silence of 90 ms now ends a load's progress. Up to 16 MiB of it are then judged as late, and get `BUSY` where others use their keys. Before, only the port's own silence did that, and refused them all.
- A write that needs over 90 ms to cross the link to its owner is always late.

A form of `DELRANGE` that clears one range and replies with the next key was not built. A pause no longer leaves the command half done unless others may have used its keys, and sending it again completes it.
