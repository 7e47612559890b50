# What the fixes of 0.6.0 cost

The fixes to [late writes](true-births.md) and to [transactions](expiry-across-groups.md) lie on the write path, so they were timed against the build before them.

**Method.** One idle 32-core machine, release builds, three compute and three memory nodes with pools of 6 GiB and files in memory. The two builds ran in turn, three times each. Each run made the six loads below one after another on one cluster, for 6 s each, with `weir bench --settle 0`. No answer was wrong.

| Load: thousand writes/s | b088940c | f8a01170 |
| --- | --- | --- |
| C++ client, `--closed-loop --keys 3000000 --threads 8 --window 4096` | 1,568, 1,745, 1,741 | 1,718, 1,649, 1,650 |
| The same through Redis, with a million keys | 888, 912, 902 | 874, 876, 883 |
| A pool, `--rate 200000 --connections 256 --pipeline 16`: worst write, ms | 36, 23, 16 | 22, 23, 30 |
| `--shape scan-heavy --rate 30000 --json-values` through Redis: worst write, ms | 26, 22, 24 | 19, 22, 20 |
| `--shape transfers --closed-loop --keys 100000`, C++ client | 205, 203, 202 | 185, 183, 196 |
| The same through Redis | 144, 151, 138 | 122, 121, 127 |
| Of those, refused | None | 2.4%, 2.3%, 2.0% |
| Their worst wait, ms | 1,474, 250, 755 | 152, 198, 145 |

Deep Redis pipelines lost 3%, and the C++ peak is within the noise. Transfers lost 9% through the C++ client and 15% through Redis. Which change costs how much was not measured.
The refusals are the new rule at work: those transfers wait for over 90 ms on accounts that others use, and their pipeline's replies no longer renew them.
