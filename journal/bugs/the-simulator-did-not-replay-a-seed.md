# The simulator did not replay a seed

**Found by** the test suite, once, under TSan. No release had it.

**How it showed.** `Simulation.ASeedDecidesItsRun` got two digests for the same seeds. Two sweeps of 600 seeds with different numbers of jobs also differed.

**Cause.** A directory told its lanes of a recovery in the order of their addresses, which depend on what the process allocated before.

**Fix.** It tells them in the order in which they asked. Three sweeps of 1,500 seeds, with 6, 7 and 9 jobs, then had one digest.

**Cost.** None.

**Test.** That test, though with its few seeds it seldom meets the fault. Comparing the digests of two larger sweeps is surer.

**A second cause.** Two sweeps of 13,334 seeds on one binary had different digests. Of the first 2,000 seeds, only 1700 varied. An owner refused the overdue writes of several clients
in the order of a hash table, whose seed is an address. It now refuses them in the order of the clients.
