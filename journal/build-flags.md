# Link-time and profile-guided optimization

## The problem

A prototype with both, and with AVX2, had saved 5% to 8% of all CPU. After requests moved into batches, a write was about 45 small calls on its lane, none of them over 2%. So inlining seemed the best lever left.

## Measured

GCC 12 built each variant without AVX2, since the program must run on any x86-64. The profile came from the ledger, in open and closed loops, and covered the modules on a request's way.
Two clusters of 1 + 3 nodes ran side by side on the same cores of a busy machine, at 200,000 writes/s each. Cells are CPU-s per million, plain and then changed, in three pairs.

| Build | Compute nodes | Memory nodes | Cost of the build |
| --- | --- | --- | --- |
| `-flto` | 1.54, 1.53; 1.59, 1.59; 1.49, 1.51 | 4.08, 4.00; 4.23, 4.09; 3.85, 4.04 | 4 CPU-minutes to link |
| And `-fprofile-use` | 1.61, 1.53; 1.58, 1.47; 1.60, 1.56 | 4.34, 4.12; 4.57, 3.84; 5.48, 5.67 | 33 CPU-minutes for the program that trains, and a cluster to train it on |

## The choice

**Neither.** Link-time optimization gains nothing, as [before](threads-and-batches.md#the-cost-of-an-operation). A profile gains about 5%.

- In `scripts/build` it would add a quarter of an hour or more on two cores.
- A stored profile goes stale with each change to a hot function.
- In packages alone, it would ship a program that no test has run.

The wrong guess was that the calls are the cost. If removing them all gains 5%, the rest is cache misses, bytes and the kernel.

## Again, on an idle machine

3 + 3 nodes ran at their peak on 32 idle cores of Zen 3, in turn. The second build had `-O3 -flto -mstringop-strategy=libcall` and no frame pointers.

| Build | Thousand writes/s | CPU-s per million |
| --- | --- | --- |
| As released | 1,811; 1,763 | 5.37; 5.58 |
| With those flags | 1,792; 1,690 | 5.55; 5.92 |

So they gain nothing there either. A profile was not tried again.
