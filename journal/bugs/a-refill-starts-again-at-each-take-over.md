# A refill started again at each take-over

**Found by** an independent tester (a model), on what the documents admit.

**How it showed.** A node returned with an empty disk, while the owner of its 500 MB range stalled for 60 ms every two seconds. After 70 s it had fetched 2,600 to 3,200 MB, and the range still had two copies.

**Cause.** A take-over revokes the ticket of a catch-up, and the import's files went with it. The next owner also drew the source anew, and no two sources have the same files.

**Fix.** A node keeps an interrupted import for five seconds. The next one takes over the files, whole or begun, that are in its own listing, by the checksum that names a file. Each is still read back before it counts.
A copy that no quorum waits for also turns another source down, up to ten times in a row, so that the owner soon draws the former one. Nothing else carries over: the state and all checks are those of the new catch-up.

**Rejected on paper.** To keep standbys off such a range, as is done for a learner. Clients would feel each stall for as long as the copy takes, and a stall beyond the lease would still start it again.

**Wrong guess.** The first two forms of the scenario passed without the fix. Their copy had only been stopped, and had not lost its disk.

**Result.** The tester's script now catches up after 53 s, with 505 MB fetched (one run, on a crowded machine). Without stalls it had taken 4 s.

**A second cause.** A new owner gave every empty member half a second to apply a split before it filled it. So a refill got nowhere while no owner lasted that long.
Only a member that is known to have kept its disk since the split now gets that time. The process test of this, which had failed in 12 runs of 20, then passed 10 of 10. A scenario has replaced it.

**Cost.** The files of an abandoned copy take room for five more seconds. A refill whose source has frozen may turn to the other up to two seconds later. Neither was measured.

**Tests.** `Scenario.ARefillGoesOnWhereATakeoverBrokeItOff` and `AnEmptyCopyIsRefilledThoughNoOwnerLastsHalfASecond`, which fail without the fixes, and `Import.CopiesEachPieceOnceHoweverOftenItIsBegunAnew`.
