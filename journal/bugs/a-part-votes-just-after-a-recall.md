# A load of transactions got BUSY while its ranges moved

**Found by** an independent tester (a model), without a cause: see [true births](../true-births.md#what-it-costs).

**How it showed.** Two loads of 20,000 `MSET`s across groups wrote keys of their own, while a range moved every 0.7 s. In 10 runs of 10, between 95 and 2,248 commands got `BUSY` as overtaken. In two of those runs, over a third then got `BUSY` for overload.

**Cause.** A new owner recalls who has used its keys. A pause could make that news seem too old, so it counts only once the witnesses have answered. Plain writes waited for that. A transaction's part did not, and voted that its keys had been used just now.

I suspected the age in a Prepare, which is not renewed when that is sent again, and the delay of the vote. A build that logged each refusal's reason showed neither, in six runs.

**Fix.** A recall ends only once the witnesses have answered, so nothing that follows it needs to wait. Nine runs of ten then refused nothing. The tenth refused 81 commands that fell due while their parts voted at a new owner. So a part now also asks for a recall if its write is about to fall due. The next ten runs refused nothing.

**What remains.** A Prepare that is sent again states its first age. If it was young then, and falls due during a slow move, it is refused.

**Test.** `OvertakenWrites.APartThatVotesJustAfterThatIsNotRefused`.
