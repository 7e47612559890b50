# Prefetches that the compiler dropped

## The problem

[The last fixes](cost-of-the-fixes-in-0.6.md) cost deep Redis pipelines 6%. In a profile, `KeyUses::Range::Note` and `UseMemory::LastNotBy` were 11% to 13% of an owner's lane, and no other function of Weir's had 2%.
Nearly all of that was on loads from the table of uses, which the lane was thought to fetch ahead.

It did not. At `-O2`, GCC 12 takes Abseil's `prefetch()` for a function without effect, and drops the call. `PrefetchLine` had a guard against that, but the four calls of Abseil's had none, and the program held no instruction for any of them.
The client library's table of chains was another of the four.

## The options

I first blamed the table, which cannot say where a new key will go, and wrote one that can. Only the disassembly of the client's code showed the real cause.

| Option | Share of an owner's lane, at 120,000 writes/s | Verdict |
| --- | --- | --- |
| As it was | 11.6% | |
| **`PrefetchKey`, which inlines Abseil's call beside a barrier** | 7.3% | Adopted |
| A dense list of uses, with a small index of its own | 5.8% | Built, as "Keep a lane's uses of keys in a table that can be fetched ahead", and removed |

Those are one profile each. In the client, `Writes::Join` and `Writes::Unchain` fell from 3.7% of a Redis port's lane to 1.2%.

The totals are from pairs of clusters that ran at the same time on ten busy cores, each at 70,000 writes/s through a proxy. They are the compute nodes' CPU-s per million.

| Pair | Three runs |
| --- | --- |
| As it was → `PrefetchKey` | 9.49 → 8.64; 9.81 → 9.46; 8.73 → 8.47 |
| As it was → the dense list | 9.11 → 8.59; 7.37 → 7.09; 10.05 → 9.87 |
| `PrefetchKey` → the dense list | 8.63 → 8.53; 9.56 → 9.55; 8.91 → 8.88 |

The list's further gain is under 1%, which does not pay for a hash table of our own.

No test shows this, as a prefetch changes no result. Call `PrefetchKey`, and never a table's `prefetch()`.
