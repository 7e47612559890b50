# Batches at the owner

**An owner takes writes and lookups in batches, and sends a turn's lookups to a replica in one call. Each item still means just what its single call would.**

A **unit** is a `SET`, a lookup and half a delete, as in the ledger.

## The problem

On 20 + 40 machines, release 0.4.1 refused 1.7% of the main job's writes as overloaded, while five of a compute node's eight cores were idle. Its one owning lane was the cap.
On one machine that lane took 4.6 µs for a unit through the C++ client, and 7.0 through a proxy. Of the 4.6, the kernel had 1.4 and calls and routing 1.5; the rest was spread thinly.
Values of 10 bytes saved only 14% of all CPU, so bytes were not the cost. [Tuning](cost-of-a-lane.md) had given 1.37 times.

Each request had its own frame, clock reading, reply and entry in a tree of strings. Each lookup also had its own call to a replica, with a callback, a timer entry and a decoded answer.
A counted `DEL` had a copy on the heap, a node in each of two trees, and two closures.

## The format

| Option | Verdict |
| --- | --- |
| Parts for each range and epoch, with one number and one retry entry a part | Not built. At full size a sender has 12 to 40 items for a lane in a period, so a part would hold one or two writes. It needs a second set of rules for order, refusals and retries, and a new log format. |
| A fast path for plain commands, beside the old one | A prototype gained 64% to 97% of a lane's peak through a proxy, but had no leases, limits or retries. With them, each rule would be written twice. |
| Cheaper single calls | The clock reading, the hedging and the cache misses are shared only if the owner sees several requests at once. |
| **A batch is a list of today's requests, each stored as it differs from the one before** | Built. No rule changed, so the simulator and all scenarios applied as they were. |

The floor is a field of each item. One floor for the batch would be wrong: a write that follows one that was given up must carry a floor above it.

A batch is answered in parts, one in each turn that ends any of its items. Otherwise one cold read or one slow range would delay up to 255 others.
A batch is shed, and its answers are metered, as one call. A user's rights are judged for each item, by the guard of the single call.

A single call becomes a batch of one, and so does an item that has waited for a take-over or a clock.

## What changed behind it

| Part | Before | Now |
| --- | --- | --- |
| The clock and the test for isolation | For each request | For each batch |
| The key's hash | Up to four times | Once, with its slot fetched in a burst |
| Lookups | A call each, decoded and encoded again | One call for a range and turn. The replica's bytes are passed on. |
| Hedges | For each lookup | For what a batch still lacks. A lookup that fails goes on alone. |
| The retry table, on four nodes | A tree of strings | Sorted arrays of 16-byte entries, in pieces of 64 |
| Answers that await a commit | About 100 bytes each | 12 |
| A write that must read | About five allocations | None, if it is under 96 bytes |
| Times to live | A vote on the clocks for each write and lookup | One for each turn |

A plain array would do for the retry table only if numbers came in order. A write that must read is logged late, by up to two seconds, and would then move megabytes.
[The record of a key](one-record-of-a-key.md) has the rest.

## What it gained

The aim was a third of the cost. **It reached 50% to 80%.**

These are the microseconds that one owning lane takes for a unit, with four ranges, three memory nodes and files in memory. The machine was shared, and one build cost from 2.4 to 3.4 in the same test. So only a row's ratio means anything.
The later build also has the [client's batches](client-frames.md) and other changes of the same time, since neither half can be measured alone.

| Load | Before | After | Runs |
| --- | --- | --- | --- |
| C++ client, 150,000 a second | 4.8, 4.9 | 3.0 | In turn |
| The same in a closed loop | 4.8, at 186,000 a second | 3.4, at 230,000; later 2.4 and 2.7, at 316,000 and 296,000 | In turn; the later ones on a quieter host |
| C++ client, 70,000 a second | 6.1, 7.2 | 4.5, 4.9 | Side by side, on an overloaded host |
| Two proxies, 100,000 a second | 8.6 | 6.6, 5.7 | In turn |
| Two proxies, 40,000 a second | 12.3, 11.4 | 9.9, 7.9 | Side by side, on an overloaded host |
| 150 ranges, 90,000 a second | 11.9, and it fell behind | 8.5, 9.5 | In turn |
| Expiring keys, 50,000 a second | 14.6 | 11.5 | Side by side |
| Mostly scans | 19.3 | 17.6 | Side by side |
| Values of mixed sizes, overloaded | 353 | 338 | Side by side |
| 1,000 a second: the median write, in ms | 1.06; 2.10 through a proxy | 1.11; 2.08 | Side by side |

On 20 + 40 machines the lanes' time outside the kernel went from 7.3 µs for a unit to about 4.6, and 3.9% of writes refused to none. The second run also had two lanes a node, and twice the ranges.

Of the single changes, only two were measured alone. One vote on the clocks for each turn took expiring keys from 10.5 to 8.9, side by side.
Fetching state ahead took the request path's misses out of the profile's top, but its gain was below the noise: 2.7 against 2.4 through the C++ client, and 4.4 against 4.6 through proxies, in turn.

## Wrong guesses

- **We expected instructions to be the cost once the calls were gone.** No function of the owner's then had over 2% of the lane, which looked like a case for inlining. But link-time optimisation gained nothing, and profile-guided optimisation 2% to 7%.
  The hottest instructions were the first touches of whatever an earlier turn had left. A busy turn streams over 2 MB through a cache of 1 MiB, so even an array that is filled in order misses.
- **A store that misses shows up somewhere else.** The hottest instruction of a lookup, with 2.5% of the lane, read a struct on the stack that had just been filled field by field. Such a load waits for all earlier stores, and those were to the cold arrays of the lookup before.
- **The first version made single calls dearer:** 5.7 µs against 4.8, in one run each. Their record of the call is one more cold object. Only clients of 0.4 and large values still make such calls.

## Deletes, and times to live

A counted `DEL` is one round trip for its client, and two for its owner: it reads beside the turn's other lookups, and is then logged. Logging it first [gave `UNKNOWN` without a fault](bugs/cold-deletes-end-unknown.md), so we only made it cheap.
In a range with deadlines the clocks are asked beside that read. A `SET` with a time to live still asks the clocks before it is logged, for [the known reasons](presumed-lives.md).

## Refusals after a stall

On 20 + 40 machines, the build from before this change refused 3.9% of the writes as overloaded. Three lanes that were 91% to 99% busy made two thirds of those refusals. Most of the rest came from lanes that were 70% to 85% busy on average,
while ranges changed their owner five times a second. With batches and two lanes a node, the next run refused nothing, so the rule for overload was left as it is.

On one machine we stopped a compute node for 100 to 300 ms, five times a run. At 140,000 writes a second, the backlog of 200 ms drained at twice that rate, and neither it nor that of 300 ms was refused anything.
But every run had refusals after some other stall, up to 45% of its writes at 220,000 a second. In the one run that recorded it, the lane was waiting for a CPU for half of the time, and hardly slept. So that was a real overload, though the lane looked 45% busy.
A lane's CPU time alone does not show that it has room. The test has yet to be run on a quiet machine.

## What stands in the way

- A write still takes about 600 ns of the owner's own code, and a lookup 330. Admission, the retry table and the log are still entered for each write. By the profile, sharing admission among a range's writes would save 2% of a lane, so it was not built.
- The kernel, copies and checksums are now 45% of a lane. A value is copied about ten times on its way through it, and only one or two of those copies are in the request path.
- Through a proxy, four or five requests for each 100 `SET`s still wait for the witnesses' clocks.
- With 150 ranges a lane, a record holds one or two writes, and a batch of lookups as few. A unit then costs three times as much as with four.
