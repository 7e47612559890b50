# A page of the feed passed its size with a transaction that was not its first

**Found by** an independent tester (a model), on the change feed.

**How it showed.** One small write and then 7 MiB in one `MSET` came as one page.

**Cause.** The size was looked at only before a transaction's first change.

**Fix.** It is looked at with every change, as the count is.

**Test.** `OnlyAFeedPagesFirstTransactionPassesItsSize`.
