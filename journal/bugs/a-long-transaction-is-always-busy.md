# A long transaction was always busy

**Found by** an independent tester (a model), on the C++ client.

**How it showed.** On an idle cluster, a transaction of 5 MiB that looked at 201,000 keys got `kBusy` at every try.

**Cause.** The owner started all of a transaction's lookups in one turn, and they did not fit the lane's memory for reads.

**Fix.** A batch keeps 1,024 lookups under way, and starts no more once one has failed.

**Cost.** A transaction that looks at more keys takes a round trip for every 1,024.

**Test.** `ATransactionMayLookAtMoreKeysThanTheLaneCanReadAtOnce` in `src/testing/sim/scenarios/memory_test.cc`, which fails without the fix.
