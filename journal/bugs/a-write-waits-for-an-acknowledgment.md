# A write that waited for an acknowledgment seemed new

**Found by** reading, after [true births](../true-births.md). It was then reproduced on real processes, in 4 runs of 4.

**How it showed.** A client without `TCP_NODELAY` sent two `SET`s to a proxy that was cut off from their owner. After 100 ms it wrote the second key through another node. The given-up `SET` then replaced that value.

**Cause.** The client's kernel keeps a small packet back while an earlier one is unacknowledged. The proxy's kernel waited 40 ms for a reply to carry the acknowledgment. The proxy found its socket empty all that time, so the second write was born 40 ms late.

## Options

| Option | Result |
| --- | --- |
| `TCP_QUICKACK` after each read | Built in "Acknowledge each read of a Redis port at once". The test still failed in 2 runs of 3, for a port that pauses for 30 ms does not read, and keeps its lease. It also costs a packet for each command of a pool. |
| `TCP_DELACK_MAX_US` | Not built. It needs Linux 6.15. |
| Date the next input like the last, until the kernel must have acknowledged | Not built. A client that awaits each reply looks just like one that was held back. After a reply that took 45 ms, its next write would have only 45 ms left. |
| **The same, but the port acknowledges by itself after 10 ms without output** | Built |

**Fix.** An empty socket shows nothing until 10 ms and two round trips after a packet has acknowledged the last read. Input before then is dated by the arrival of that read's last packet, which took along all that was held back. So the dates do not pile up for a client that is never idle.
Output counts as that packet only if the client's window has room for it.

At first such input got the last read's own date. On 20 + 40 machines, a proxy's median time from a write's birth to its beginning was then 7 ms where it had been 2, in one run each, beside other changes. Every stall had also made two reads old.
The kernel stamps packets by the wall clock. So a step back of that clock, between a packet and its read, brings the bug back for that moment.

## What it costs

A write that follows a reply closely is due sooner by the time that the last command took, and by 20 ms at most unless the port stalls.

These are three runs of `redis-benchmark` through a proxy, with the whole cluster on two cores of a crowded machine. The packets are those of all processes. Times varied too much to tell the builds apart, except perhaps the second.

| For each `SET` | Before | Acknowledging each read | Now |
| --- | --- | --- | --- |
| Packets, 50 connections | 2.71, 2.76, 2.83 | 3.74, 3.67, 3.72 | 2.66, 2.80, 2.74 |
| The proxy's CPU in µs, 50 connections | 25, 22, 19 | 29, 23, 26 | 26, 18, 25 |
| The same, 8 pipelines of 500 | 1.75, 1.41, 1.72 | 1.71, 1.33, 1.58 | 1.69, 1.52, 1.44 |

**Tests.** `test_a_write_that_its_clients_kernel_holds_back` and `InputDates.NoByteThatWaitedForAnAcknowledgmentIsDatedLate`. `Fence.ASlowCommandIsBornWithItsLastByte` now expects the date of the packet before the last, 1 ms sooner.
