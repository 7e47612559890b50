# Stock clients

## What tripped

redis-py 4.3 and 7.4, ioredis 6.2 and node-redis 6.4 needed no change to the server. `redis-cli` did: `--bigkeys` stopped at
`DBSIZE`, `--stat` printed the least 64-bit number for each missing field of `INFO`, `help` had no arguments, and `KEYS *`, which
people type first, was unknown. A TLS client on a plain port waited for ever, because its hello looked like an unfinished inline command.

## Counting keys

A blind write does not know whether its key is new, so an exact running count would cost every `SET` a lookup. Only the last of these was built.

| `DBSIZE` | Why not, or why |
| --- | --- |
| An estimate from the files' row counts | Overwritten and deleted rows count too, and callers take the number as exact. |
| A scan without a bound | Tools call it on connecting, and each call would read terabytes. |
| A scan with `RANGE`'s 64 MiB | Exact, or an error. 151,000 keys of 300 bytes took 0.12 s, and the refusal of a larger store 0.22 s. |

The bound costs `--bigkeys` little: on those 151,000 keys it already took 22 s, as it asks for ten at a time.

## `redis-benchmark` and `BUSY`

It exits at the first error, so I expected a new cluster's splits and moves to end it. They did not. Thirteen shapes were run three times on
a shared disk, twice of them on two cores, with `-P` up to 1,000 and `-c` up to 500. Two of the 39 runs were refused: 50 values of 1 MB at once, and
800 of 4 KiB on two cores. An earlier run with the files in memory also refused the 1 MB values. Waiting instead would trade the 50 ms for a
tool's convenience, so that stays. Eight more runs, each on a new cluster, had no refusal.

## Tests that forgot `BUSY`

A test failed under ThreadSanitizer because its set-up write was refused, as any write may be. Reading finds most such places. To find the rest,
the tests ran on a build that refused each connection's first command and one in twenty of the others; those that connect anew for every attempt
ran on one that refused everything for 250 ms in each 1,250. That showed one more.

Retrying can hide the very bug that a test guards: a full retry table refused writes for 30 s, which a patient client outlasts. So a test
names the refusal that it is about, and that one is never excused. With the bug put back, that test failed five times in five.
