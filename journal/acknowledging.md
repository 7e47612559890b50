# Acknowledging from disk or from memory

## The choice

Under `--ack disk` a write waits until two journals have it, so it survives a power cut of the whole cluster. Under `--ack memory`
it survives only the loss of one compute node and one memory node. The question is what the safe default costs in held rate.

## Slow disks

Each memory node has a simulated disk of its own, which serves one write after another. Seven cores, one lane a node, a million keys,
300-byte values, no lookups, runs of 20 s, on a machine that other work was using:

```sh
benchmarks/held.py --folder /dev/shm --keys 1000000 --duration 20 --disk-rate 150 \
  --rates 130000 150000 170000 190000 210000 240000 270000 \
  --up "--compute=2 --compute-lanes=1 --memory-lanes=1 --pool-size=1GiB" \
  --bench "--lookups=0 --scans=0 --threads=1 --tick=500us"
```

| Disk | Writes/s | `disk`: median, p99, worst in ms | `memory` |
| --- | --- | --- | --- |
| 150 MiB/s | 130,000 | 5.0, 17, 23 | 2.4, 4.1, 15 |
| | 150,000 | 9.4, 22, 32 | 2.4, 3.6, 21 |
| | 170,000 | 14, 28, 35; **missed** in another run, worst 134 | 2.4, 3.5, 11 |
| | 190,000 | **Missed**: 3% refused, worst 116 | 2.5, 4.3, 10 |
| | 240,000 | | 2.6, 6.1, 12 |
| | 270,000 | | **Missed**: 10% refused, worst 81 |
| Each sync 6 ms slower (`--sync-ms 6`) | 150,000 | 13, 21, 29 | Not run |
| Each sync 30 ms slower | 20,000 | **Missed**: 49, 82, 94 | 2.2, 3.1, 6.1 |
| | 150,000 | | 2.5, 5.2, 13 |

Both miss when the disk is nearly always busy. But `memory` writes less at the same rate, 318 against 388 MiB/s for three nodes at 150,000.
I did not split that gap. Its commits are fewer, so less is padding, and it may have less of the load left to flush.
Its journal may also skip what a flush has overtaken. The pool can hide a shortfall for 20 s, so longer runs would narrow the gap in rate.

## One real disk for three nodes

| Disk | Load | `disk` | `memory` |
| --- | --- | --- | --- |
| About 1.3 GB/s, shared with other work | 110,000 writes/s of 1,500 bytes | Held once, worst 43 ms; missed once, worst 55 | Not run |
| | 130,000 of them | **Missed**, worst 177 ms | Held, worst 20 ms |
| Falls to 450 MB/s after some 15 GB | The main workload at 350,000, 30 s | **Missed**: 0.5% late, worst 85 ms | Held, worst 24 ms |

These are single runs. [Sharing the disk](sharing-the-disk.md) has their settings.

## The result

**The default cannot hold 50 ms everywhere that `memory` can.** It holds about two thirds of `memory`'s rate on a disk of steady
bandwidth, with waits several times as long. A write waits for up to two commits, so it cannot hold at any rate if a sync
takes over about 25 ms, nor through a moment in which two of three disks stall that long. Three nodes on one disk always stall together.

`disk` stays the default, because the alternative loses acknowledged writes in a power cut. `weir_journal_commits_over_16ms_total`
shows when a disk is too slow for it.
