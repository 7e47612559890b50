# The benchmark's workload and clock

Every speed figure comes from `weir bench`, which shares its machine with the cluster. It has to
show pauses, cost little, and not flatter the store. All figures here were taken on a 32-core
machine that was busy with other builds (load average 10 to 50), so tails are noisy.

## Open loop

Redis 7.0, frozen for 200 ms during a 5 s run, one generator thread:

| Loop | Writes/s | Write p99 | Worst | Writes over 50 ms |
| --- | --- | --- | --- | --- |
| Open, 50,000 asked | 49,998 | 182 ms | 206 ms | 10,843 |
| Closed, 1024 in flight | 221,733 | 4.5 ms | 205 ms | 408 |

The closed loop stops sending while the store is away, and so reports a good p99 for the same pause.
It is kept for finding peaks and can never be "held". For the same reason failures rank last in the
percentiles: otherwise a store could improve its p99 by refusing what it cannot serve in time.

## How often to wake

The same Redis at 50,000 writes/s and as many lookups, two runs of 3 s for each value of `--tick`:

| Tick | Write p50, ms | Generator's CPU-s per million |
| --- | --- | --- |
| None | 0.06, 0.15 | 7.9, 5.6 |
| 200 µs | 0.51, 0.47 | 2.2, 1.8 |
| 1 ms | 1.82, 1.84 | 1.4, 1.4 |

Without a tick the generator alone costs as much as the whole cluster is allowed to. 200 µs was
chosen. Its price is about 0.4 ms on every wait, twice what I had guessed: an operation waits half a
tick to be sent, and its answer then waits a whole one to be read. That is against the store, and
small beside 20 and 50 ms, but the median at high rates says little about a fast store.

## The generator's own cost

`bench_benchmark` runs the ledger against a store that does nothing. The aim was 300 ns an
operation, and it was **missed**. CPU in ns for each operation, deletes and scans included:

| Version | 300,000 writes/s, 20M keys, 2 threads | 1.8M writes/s, 120M keys, 12 threads |
| --- | --- | --- |
| 179d2b5 | 615, 620, 637 | 528, 647, 598 |
| Slots in huge pages (kept) | 527, 431, 520, 596 | 558, 537, 549, 579 |
| Also prefetching recent keys' slots (dropped) | 555, 583 | 471, 567 |

All offered the full rate to within 0.2%. In a profile of the first, waking took 24%, and cache and
TLB misses on the slots 31%; making and checking values, which I had expected to lead, took 5%. The
prefetch of recent keys was within the noise and was not committed. Worst stalls ranged from 1 to
49 ms with the machine's load, so a verdict needs a machine that runs nothing else.

## How many threads

With the C++ client against 3 compute and 3 memory nodes, at 300,000 writes/s on 200,000 keys, one
run of 4 s each, load average about 45:

| Threads | Write p50, ms | Worst stall, ms | CPU-s per million: generator | nodes |
| --- | --- | --- | --- | --- |
| 2 | 2.5 | 14 | 2.8 | 27 |
| 3 | 3.7 | 5 | 3.7 | 22 |
| 4 | 3.5 | 21 | 4.8 | 29 |
| 6 | 3.8 | 8 | 6.2 | 30 |
| 8 | 21.5 | 122 | 4.8 | 11 |

A thread that talks to every lane of every compute node spends its tick in sends, so it is busy
almost whatever its rate, and more threads cost more. I first allowed 400,000 operations a second for
each, which is two threads here. At a load average of 80 those two fell a second behind, and the
report blamed the store for 2.6 million failed writes. The default became 300,000 (and 150,000 once three threads fell behind on 20 million keys), and a failed
verdict says so when the generator itself was late.

## How many RESP connections

The first default was one for each thread and server. A compute node serves a connection on one lane,
1024 commands at a time, so that measured the connection. At 100,000 writes/s and a load average of
63, three connections gave a median of 3.2 s in one run and 33 ms in another; 24 gave 53 ms. That is
mostly noise, but the bound is not: at 10 ms a commit, one connection carries 100,000 commands a
second at most. The default is now eight for each server.

## Choices that rest on reasoning

- **Keys are numbered, and the live ones are a sliding window.** Deleting the oldest key with each
  new one keeps live data exactly flat, and a uniform pick is one random number.
- **A thread fills 256 trips in turn.** Writing a trip's five keys back to back would hand one range
  a ready-made batch, which real trips do not.
- **One lookup in a hundred is for a deleted key.** Otherwise almost nothing would notice a merge
  that drops a tombstone too early.
- **The seed cannot be set.** Ids are a bijection of a random origin plus the trip's number, so runs,
  machines and threads own disjoint trips all over the key space without agreeing on anything. The
  price is that every run loads its own keys.
- **Even spacing, not Poisson.** The tick already sends operations in bursts, and even spacing makes
  the count offered exact, which the tests use. Real traffic is burstier; `surge` covers only a
  shift between prefixes.
