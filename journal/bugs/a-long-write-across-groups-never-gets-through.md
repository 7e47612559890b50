# A long write across groups never got through

**Found by** a model tester, with a transaction that compared 8,000 keys of another group while others wrote them, and memory nodes 25 ms away.

**How it showed.** It got `BUSY` as overdue 20 times in a row, although the manual says that it passes when it is sent again at once.

**Cause.** The refusal reserved only the home's keys. The parts' keys went on being used, and overtook each attempt.

**Fix.** The home also tells each part to reserve its keys, until that sender's next vote or for half a second. A range can hold one reservation for each group of one sender.
The home decides this, since a part does not know the due time well enough to tell whether its vote will be in time.
With that alone, 3 of 20 passed: the home dates a part's last use from the vote's arrival, which is late by a commit. So the vote names its reservation, and the home knows when that was confirmed.

**This is only partly fixed.** In five runs of the tester's load on a crowded machine, 2, 5, 6, 15 and 16 of 20 passed, with up to 14 refusals in a row. With all keys in one group, all 20 passed. The cause of the rest is not known, and no test shows it.

**Test.** `Intents.ALongOneThatWasOvertakenInAPartGetsThroughWhenItComesAgain`.
