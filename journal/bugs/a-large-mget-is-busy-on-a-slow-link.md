# A lone large MGET always got BUSY on a slow link

**Found by** an independent tester (a model), on clients.

**How it showed.** Through a proxy that received at 100 Mbit/s, nine of nine `MGET`s of 25 MB got `BUSY` after 1.4 s. A `RANGE` of the same rows took 2 s.

**Cause, by reading.** A `MultiGet` keeps at least 256 lookups in flight, whatever their size. The owner refuses those that have waited for a second, and one refusal ends the command.

**Fix.** After a refusal, a `MultiGet` waits for its other lookups. If 1 MiB of values has arrived in that round, it goes on with about 1 MiB in flight. An answer has at most 64 MiB, so that ends.

**Cost.** In an overload, an `MGET` of large values goes on while it gets some. A failure is reported only when the slowest lookup has ended, which may take 3 s.

**On slower links.** With that alone, 20 values of 1 MiB at 25 Mbit/s were still refused 3 times of 3. The snapshot was kept alive by reading its first key's whole value every 300 ms, which by itself fills such a link.
It now asks only whether the key is there, but that changed nothing in this run. Lookups also time out after 3 s while their values are on the way, and the next round waited behind those.
So such a round now counts as progress if its link received 1 MiB, for 24 MiB in all at most. All 3 then succeeded, in 9 to 12 s.

**On the slowest.** At 12 Mbit/s one of three was still refused. That ended when reads came to [wait while a large reply arrives](a-large-transaction-stops-a-distant-reader.md): 20 values of 1 MB took 14 s, and 84 s at 2 Mbit/s.
A developer (a model) then found that 300 values of 20 KB still got `BUSY` at 2 Mbit/s, as no one reply was large. Now a read also waits while the oldest calls on its link keep being served.
Those took 25 s, and 600 took 50, which is the link's speed. The cost is that a read behind such a queue waits, where it got `BUSY` after 3 s.

**Tests.** `src/client/reads/multi_get_test.cc`, `DispatcherTest.ReadsWaitWhileASlowLinkBringsTheAnswersAheadOfThem` and `tests/test_slow_links.py`.

**Under TSan.** `test_stock_clients` reads 20 MiB over TLS, and failed twice in CI with this refusal. I first blamed the new fence, and a longer lease did not help.
On two cores that other tests were using too, it passed 0 of 3 runs without the first fix, and 2 of 4 with it. The first fix judged each refusal as it came, and a refused `MGET` left its other lookups running for the next try to wait behind.
Both are mended now, but I could not rerun that test under TSan. There, the tests of that file have six cores.
