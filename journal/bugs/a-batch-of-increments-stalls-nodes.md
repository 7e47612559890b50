# A batch of increments stalls nodes

An independent tester (a model), on limits, issued 250,000 increments of different keys from one C++ client. Turns of compute and memory lanes took up to 5 s, and up to 156,000 calls ended as `kUnknown`.

The retry table kept each client's writes in a sorted vector. Blind writes arrive in order, but writes that must read are logged as their reads end, so each shifted up to 250,000 strings.
The owner paid that, each replica did, and each fence did again.

The table is now a B-tree, and its special cases for writes in order are gone. A remembered blind write takes about 40 bytes instead of 8. I did not measure the CPU of this change alone.

`RetryTable.WritesOutOfOrderCostLittleMoreThanInOrder` shows it, by CPU time.
