# Fewer, larger ranges

## The problem

With ranges of up to 1 GiB, the full ledger gives a compute node 150 of them. A record then holds one or two writes, and a batch of lookups one key, so every operation pays for a visit to its range on four nodes.
Two clusters side by side at 90,000 writes/s had shown what that costs, in three pairs each: 36 ranges took 18% to 23% less CPU than 150, and 9 ranges 25% to 27% less.

## The choice

**Ranges grow to 4 GiB and memtables to 256 MiB.** A compute node then has about 37 ranges, and a memory node 56 replicas.

A memtable must stay about a twelfth of its range, or [merges write more](../docs/space.md#sweeps). With a pool of 48 GiB, memory lets 56 replicas flush at about 200 MiB, so the new bound fits.
A small store is not affected: its journal, a tenth of its data, has it flush long before.

8 GiB was not taken. By the figures above it could save 5% to 7% more, but it needs memtables of 512 MiB, twice the room for a merge, and twice the time to repair one range.

Sorted files are cut at the memtable's size, or at a million keys, so they grow too, and a flush still writes about one. A large file's block index has a fourth level.
A merge still moves any file of 8 MiB without reading it, as before.

Two flushes of 256 MiB could barely follow 1.8 million writes a second while the pool is still being touched for the first time (an estimate). So a node runs one more flush, and one more merge, than it has lanes.

## The CPU

One compute node of two lanes and three memory nodes ran at 90,000 writes/s on four million keys, with files in memory. Nanoseconds a SET over all nodes. The machine was badly overloaded by other work, and the first two rows lost writes.

| | 4 ranges | 37 | 150 |
| --- | --- | --- | --- |
| Three clusters side by side | 11,600 | 13,900 | Carried a third of the load |
| Again | 12,800 | 15,200 | 17,600 |
| One after the other | 18,500 | 20,900 | |

So 37 ranges cost 19%, 19% and 13% more than four. The aim was 15%, and only the last run met it.
These ranges were small, and flushed every few seconds, which full ones do not.

What is left is mostly on the call threads: 6,200 against 4,600 in the third row. A batch then has about five lookups, and takes some nine misses in a row on its way to the memtable's entries. Only the search of the files overlaps across ranges.
Overlapping the rest would need several replicas' locks at once.

## Changes of a large range

`benchmarks/large_ranges.py`, with values of 1,000 bytes and files in memory. All its processes shared three cores, and during the second run a test suite did too. The worst write in ms, of all trials:

| | Seven ranges of up to 1.4 GiB, 10,000 writes/s | One of 3.4 GiB, 700 writes/s |
| --- | --- | --- |
| No change | 18 | 14 |
| The owner is killed, three times | 26 | 23; once at the full size |
| It returns | 25 | 40, with the planner's split of the full range |
| A move, three times | 18 | 14, at 1.7 GiB |
| A split by hand, twice | 27 | 37, at 1.7 GiB |
| Damaged files are rebuilt | 19, in 8 s | 36, in 66 s |
| A dead memory node's copies are replaced | **92**, in 32 s | 45, in 41 s |

No answer was wrong and no write refused. A third run, with seven ranges of up to 0.8 GiB at 700 writes/s, had **57** ms while copies were replaced, and under 30 otherwise.

So size does not lengthen a take-over, which moves no data. The two misses came while several copies ran at once on those three cores, and the loops' logs show them waiting for a CPU. That was not repeated with more cores.
The rate of the second run is so low because the planner splits a lone range that is busy. Four full ranges under load need about 60 GB, and were not run.

## What it costs

- Repairing or copying one range takes four times as long, though a node's total is the same.
- The first scan across groups orders a whole memtable. That too can take four times as long.
- Linking an entry into a large index costs about twice as much as into a small one.
