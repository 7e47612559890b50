# A first wide read took many seconds after a compute node had died

**Found by** an independent tester (a model), who saw 6 to 34 s.

**How it showed.** On 1,000 ranges, a lane's first `RANGE` over all of them took 0.7 to 1.1 s on a busy machine. After one of three compute nodes was killed it took 8.5 to 11.5 s, and an
`MGET` of 5,000 keys 7.6 s. A frozen node cost nothing, since it keeps its one probe unanswered and is not asked again.

**A wrong start.** My first attempt showed no delay. Its lanes had never been used, so they had not heard of the dead node.

**Cause.** A wide read meets unknown ranges one after another, and all keys without a route share one search. That search asks the nodes in turn, and pauses after a failure for an eighth of its own age,
up to 32 ms. Finding a route did not make it young again. So after 256 ms every turn of the dead node cost 32 ms, which was just long enough for that node to be due for another probe.

**Fix.** A search's age counts from the last route that it found. The dead node now costs 1 ms in every 32.

**Considered, on paper.** Skipping nodes that are down would need another rule for when to try them again. Sending many routes in one answer would also shorten the first read of a healthy cluster,
which still takes a round trip or two for each range.

**Numbers.** In virtual time, 1,000 ranges take 281 ms with all nodes up. With one dead they took 15,455 ms, and now take 260 ms. On real nodes, the `RANGE` now takes 0.5 to 0.8 s with a dead node or without, and the `MGET` 0.4 s.

**Test.** `Locator.ADeadNodeAddsLittleToAFirstWideRead`.
