# What the fixes of 0.6.0 cost

The fixes to [late writes](true-births.md) and to [transactions](expiry-across-groups.md) lie on the write path, so they were timed against the build before them.

**Method.** One idle 32-core machine, release builds, three compute and three memory nodes with pools of 6 GiB and files in memory. The two builds ran in turn, three times each. Each run made the six loads below one after another on one cluster, for 6 s each, with `weir bench --settle 0`. No answer was wrong.

## The first fixes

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

## With the testers' finds mended

The same method on another machine of that kind, with a bulk load before the six.

| Load: thousand writes/s | b088940c | 8baca059 |
| --- | --- | --- |
| A million `SET`s by `redis-cli --pipe` into the new cluster, with no error: seconds | 1.67, 1.51, 1.58 | 1.43, 1.73, 1.44 |
| C++ client | 1,462, 1,634, 1,736 | 1,666, 1,641, **1,453** |
| Its worst write, ms | 68, 32, 26 | 35, 45, **436** |
| Deep Redis pipelines | 907, 902, 898 | 845, 864, 846 |
| The pool: worst write, ms | 57, 19, 19 | 37, 17, 39 |
| Scans: worst write, ms | 22, 25, 21 | 20, 24, 20 |
| Transfers, C++ client | 180, 186, 194 | 171, 163, 176 |
| Transfers through Redis | 128, 135, 137 | 117, 127, 123 |
| Of those, refused | None | 2.5%, 2.1%, 2.1% |

Deep pipelines now lose 6%, and transfers 8% and 9%. The new build's third C++ run also had 11,184 refusals, which no other run of either build had. Its cause was not traced.
