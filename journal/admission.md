# Admission

## The problem

An owner logged a write first and looked for a segment afterwards. With the pool or disk full, that write blocked its
range and ended as `UNKNOWN`, and deletes queued behind it. Under overload, up to 8 MiB a range stood uncommitted, and
the rest of the queue sat in sockets. At twice the sustainable rate the median write took 0.8 s when the CPU was the
limit and 1.3 s when the disk was, and nearly every refusal came after more than 50 ms.

All figures here are from `benchmarks/overload.py` with 20 s of overload, the nodes on two or four cores, and a
machine whose load average was 30 to 430 from other work. They show causes, and no more. The sustainable rate itself
varied fourfold between runs.

## Room before the log

Two designs were weighed. A replica could always grant what is logged, and tell the owner to stop. But an idle range
does not know that the disk has filled, so 225 ranges could each log 8 MiB on it. Instead a write is admitted only once
a majority holds a segment that its very bytes fit. Segments are booked when a record is sealed, so the test is exact
and costs a few comparisons. A write that reads applies twice, as its size is known only afterwards.

Requests for room have a priority: put, modest put, erasure, and a record that is logged already. The last covers start,
split, pin and join records with no code of their own. A refused range asks again only while a write waits, so idle
ranges cost nothing.

- A record larger than the pool's free part overdraws it. That loan is booked apart, or it would take the erasures' reserve.
- Three ranges could each hold one replica's large segment and wait for a second. Unused ones now go back after 100 ms.
- Waiting for a grant that is merely on its way had to be patient, or the first large write on a slow machine would be
  refused. Being always patient made refusals take up to 180 ms under pacing, so patience ends with any sign of overload.
- A write in flight during a move was retried against a full range for five seconds, and ended as `UNKNOWN`. Admitting it
  from the reserve would have let megabytes in. Its refusal is logged instead, in about 50 bytes, and is final.

## The pace

Every range of a node gets the same cap on its rate of grants, which is max-min fair without any shared state.

| Cap | Result with a 256 MiB pool |
| --- | --- |
| Exponential in the pressure, 1 GiB/s to 64 KiB/s ("Admit a write only once a quorum has granted room for it") | One flush moved it by a factor of 200. A client of 500 writes/s had 33% refused (disks of 40 MiB/s). |
| In proportion to the room left | 18% refused (100 MiB/s). |
| The same, and parties with under half an equal share pass pace and backlog | None refused; 105% of the sustainable rate acknowledged; 0.5% of refusals over 50 ms. |

With disks of 50 MiB/s, three later runs acknowledged 97%, 100% and 108%. In them 6%, 84% and 13% of refusals were late,
as the generator itself stalled for up to 0.1, 1.1 and 0.3 s.

Taking turns in the queue was expected to protect the modest client, and did not: when nothing is let in for 20 ms,
everyone's turn is too late.

## A short queue

One throttle serves the owner's uncommitted bytes, the client's calls to a lane, and a RESP lane's load. It sets no
limit until even the quickest answers have been late for 100 ms, so bursts and stalls refuse nothing. It then allows what
is answered in the wanted time. If the delay comes from elsewhere, the limit shrinks to its floor for nothing; a RESP run
fell to 76% that way, and the limit now falls four times more slowly than it rises.

| CPU-bound, C++ client | Acknowledged | Median wait | Refusals over 50 ms |
| --- | --- | --- | --- |
| Before | 140% (the probe was disturbed), and a third never issued | 755 ms | 100% |
| Only the owner refuses (`Shedding::kOff`) | 45% | 1,057 ms | 100% |
| The client refuses too, at load average 300 | 70% | 25 ms | 8% |
| The same at load average 80 | 116% | 14 ms | none |

An overloaded memory node looked quiet, and hedges to a quiet node were free: 52% of lookups were sent twice. They now
draw on a bounded debt, and 5% are.

## RESP

Refusing in the lane's router cost too much, as each command had by then been copied and queued: 48% was acknowledged.
With turns shared among connections, the queue moved in front of them instead, and refusals took 7 s. So stale input
is refused as it is parsed, all replies in one buffer, and the router of a RESP lane refuses nothing.

A bulk load and an overload look alike on a full socket, and refusing most of a `redis-cli --pipe` would be a bad
default. They differ at the start: a bulk fills 2 MiB at once, while a paced sender's backlog grows in small pieces.
That [proved wrong](bugs/a-piped-load-is-refused.md).

RESP still misses the 50 ms bound on the busy machine. CPU-bound, 120% was acknowledged and 41% of refusals were late.
Storage-bound, 110% and 92%, and in another run 76% and 45%. A refusal waits for the admitted commands before it.

## Five minutes on a quiet machine

Twenty seconds had flattered it. At twice the closed loop's rate for five minutes, 60% of that rate was acknowledged. I blamed the disk, whose
burst rate the closed loop still enjoys. With the files in memory it was 63%, so that guess was wrong. The counters showed
[the file cache](file-cache.md) loading 3 GB/s, as refused deletes let the data outgrow it. With that mended it is 73%.

Most of the rest is the mix. The closed loop sends one `DEL` for two `SET`s. The open loop deletes every trip whether or not its `SET`s landed, and
the owners logged about as many of one as of the other: 846,000 a second together, against the 886,000 that the closed loop's rate implies.
Not tried: shedding lookups before writes.
