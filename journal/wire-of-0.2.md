# The wire of 0.2

**Status: mostly built,** with the departures that [shared connections](shared-connections.md), [the overload rule](one-overload-rule.md), [the cost of a record](cost-of-a-record.md) and [standbys](standbys.md) explain.
Batched lookups, `Digest`, `Purge`, `ReadLog` and users are not. Figures are marked M where measured, and E where estimated.

## The problem

0.2 is the last release that may change the wire freely (see [rolling upgrades](rolling-upgrades.md)). Six pieces of work each want something of it:
checksums, shared connections, one rule for overload, cheap ranges, a quicker fail-over, and new commands. Done one at a time they would add a header each.

What is wrong today, from the profiles of 0.1.3:

- Frames have no checksum, so without TLS a bit that TCP misses is stored or returned as good data.
- Every lane has a connection to every other. At the peak a compute node would send 172,000 packets a second, of which 129,000 only forward (M, in a model of the network).
- Each turn sends a WRITE and a FLUSH for each range and replica. From 9 to 96 ranges, verbs rose from 26,000 to 296,000 a second and CPU by a third (M). The user has 3,000.
- Three throttles each guess at overload from the whole round trip, and take a slow network for it.

## One envelope for each send

This was built with [another header](shared-connections.md).

Frames stay as they are. All that one turn has for one lane of the peer travels in a **bundle**:

| Size | Field |
| --- | --- |
| 4 | Size of the frames |
| 2 | The lane that they are for |
| 2 | The lane that they are from |
| 4 | Window: how many bytes of calls the sender will take from that lane, beyond those it has answered |
| 4 | CRC-32C of the frames; 0 under TLS |
| 4 | CRC-32C of this header, so that a damaged size is not waited for |

A bundle ends after 64 KiB, or after one larger frame. A bad checksum closes the connection and is counted. Its calls are then lost in the usual way, and retried.
The two lane numbers let all lanes of two nodes share one connection. The window gives that connection flow control for each lane, so one slow lane does not stop the others.
The spare connection, and the one for large values, are further connections of the same kind.

### Where the checksum goes

ISA-L on hot bytes, in nanoseconds, the median of seven passes on one core of a busy AMD EPYC machine (M):

| Bytes | 16 | 48 | 370 | 4,096 | 65,536 |
| --- | --- | --- | --- | --- | --- |
| CRC-32C | 4.7 | 6.5 | 23 | 80 | 1,381 |
| CRC-64 | 5.0 | 6.5 | 20 | 85 | 1,318 |

A write with its lookup and half a delete is nine small frames and three shares of a batch of verbs, about 2,400 bytes, each summed at both ends.

| Option | Cost for that write (E) | Bytes added |
| --- | --- | --- |
| A checksum on each frame | 235 ns, or 2.7% of the 8,850 that are the aim | 4 a frame, a third of an acknowledgment |
| **One on each bundle** | 100 ns, or 1.1% | 20 a send |
| TLS everywhere | See [TLS](tls.md) | It needs certificates, so it cannot be the default |

CRC-64 costs no more, but 32 bits suffice for 64 KiB behind TCP's own 16. Neither finds a bit that flips in the owner's memory after the record was closed. For that the replica
checks the record's own checksum before it acknowledges it.

## Overload

[One rule for overload](one-overload-rule.md) says what was built instead of the window and the patience.

- A queue judges only the time that requests have spent in it. The receiver says the result in the window, and senders estimate nothing.
- A call carries its **patience**: the milliseconds that its caller will still wait, less what each hop has used. It is a duration, so no clocks need agree. A call that has run out
  is refused before it is copied. It only ever causes a refusal of an attempt, so a wrong one costs time and no correctness.
- A refusal from a queue is made while parsing, lookups first.

## Verbs, version 2

- **One FLUSH for a batch,** as a flag, with no handle. It covers the batch's WRITEs that were accepted. A fence that comes between such a WRITE and the sync does no harm, since its reply includes those bytes.
- **A reply lists only the verbs that failed** or have a result. The usual reply is two bytes.
- **One call for a turn's lookups** to a node, across ranges, with each range's ticket and progress once. This was [decided against](cost-of-a-lane.md#cycles).

One log for all of a lane's ranges would save more, but fences, splits and the freeing of memory are all by range. It stays rejected.

## Commands

| Change | For |
| --- | --- |
| A step has a kind, a condition and room for a deadline. An unknown kind is refused. | Guards, counters, expiry |
| A stamp carries its range's time, and a replica's reads take that time | Expiry: all copies agree on what is alive |
| A lookup's reply and a scan's rows may carry a deadline | `TTL`, dumps, repairs |
| `Clear`: a write of an interval, with a number of its own for each range | `DELRANGE` |
| `Digest`: the sum of the hashes of the rows that are alive at a position | Comparing replicas |
| `Purge`, answered when no file or journal of the node holds what was dead | `weir purge` |
| `ReadLog`: committed records from a position, through the owner | The feed and backups |
| The greeting names a user | Rules for key prefixes that bind the C++ client too |

A proxy needs no new message, and no secret. The simulator's front end already renews its lease with compute nodes as witnesses, over the client's own service.

## Fail-over

[Hiding a stalled owner](hiding-a-stalled-owner.md#messages) lists the standby's calls and the fence's new fields. They should go into 0.2, and not wait for a later version: the short
take-over is safe only if every compute node follows its rules, which the full stop guarantees for free.

With several take-overs a second, two rules of today will hurt. A snapshot starts again if any of its ranges changes owner before it is pinned, and a take-over aborts the watches on its range.

## Open: a snapshot without a common freeze

This was decided against: [a freeze by lane](snapshots.md#a-freeze-for-each-lane) needs no clock.

Today all owners must stand still at one moment, so one stalled owner fails the snapshot and holds up the rest. At 3,000 ranges that happens often, and a backup needs one every ten seconds.

The candidate: the client reads each lane's clock, as it does for deadlines, and names a moment ahead by each, with the error δ of that reading. Each owner then holds its acknowledgments
from δ before the moment until δ after it, by itself, and reports its position whenever it can. A stall then delays the snapshot, and no write. The price is that the snapshot's order
rests on monotonic clocks keeping nearly the same pace for some milliseconds, where today it rests on no clock. That must be decided before the wire is frozen. It needs one more field in `Hold`.
