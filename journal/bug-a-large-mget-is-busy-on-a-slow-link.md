# A lone large MGET always got BUSY on a slow link

**Found by** an independent tester (a model), on clients.

**How it showed.** Through a proxy that received at 100 Mbit/s, nine of nine `MGET`s of 25 MB got `BUSY` after 1.4 s. A `RANGE` of the same rows took 2 s.

**Cause, by reading.** A `MultiGet` keeps at least 256 lookups in flight, whatever their size. The owner refuses those that have waited for a second, and one refusal ends the command.

**Fix.** A refused key is asked for again if 1 MiB of other values has arrived meanwhile. An answer has at most 64 MiB, so that ends.

**Cost.** In an overload, an `MGET` of large values goes on while it gets some. One on a link of under about 8 Mbit/s is still refused.

**Test.** `src/client/reads/multi_get_test.cc`.

**Under TSan.** `test_stock_clients` reads 20 MiB over TLS, and failed twice in CI with this refusal. I first blamed the new fence, and a longer lease did not help.
On two cores that other tests were using too, it passed 0 of 3 runs without the fix, and 2 of 4 with it. A refused `MGET` leaves its other lookups running, and the next try probably waits behind them.
That is not mended. Under TSan, the tests of that file now have six cores.
