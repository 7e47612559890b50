# A C++ transfer behind a large batch was refused

**Found by** a model tester, with 15,000 puts to one group on a slow link, and then a transfer between that group and another.

**How it showed.** The puts took 3 s and all succeeded. The transfer got `kBusy` after a second, although no owner had seen it.

**Cause.** A write that waits for its turn stays patient while its party's writes in the lines keep succeeding. Plain writes from before the first transaction stand in no line, so their answers did not count.

**Fix.** A write's answer also counts if its party has a line for its group.

**Test.** `test_a_transfer_waits_for_its_turn_behind_a_large_batch`, which was an expected failure.
