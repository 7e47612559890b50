# A C++ batch that took over 30 s on its link got `kBusy` or `kUnknown`

**Found by** an independent tester (a model), on clients. Of 8,000 puts of 10 kB to one group over 10 Mbit/s, 3,460 got `kBusy` with no fault.
With separate groups and an owner that was killed, over 2,000 got `kUnknown`, after three minutes.

**Cause.** A write's number is the time of its issue, and the whole batch was encoded into the connection's buffer at once. A range refuses numbers that are 30 s old.
A stale write could get a new number only once all of its group had come back. After a lost connection every queued write was in doubt, sent or not, and could get none.

**Fix.** The dispatcher gives a connection 1 MiB at a time, and holds the rest. A held call counts as in flight, so its patience and order are as before.
A write that leaves with a number over 5 s old gets a new one, with the rest of its chain, if none of those may land under the old. A held write is not in doubt when its connection breaks.
A sheddable call starts no holding, since owners judge overload by its wait. Redis ports hold nothing.

The first version put a call that was sent again behind all held ones. After two lost connections in a row, 105 writes in doubt waited there until they were stale. Such a call now passes later ones.

The tester's three cases then took 68 s each, with all 8,000 acknowledged and 84.7 MB sent for their 80 MB.

**Cost.** A write that never left gets `kBusy` after 1 s without an owner, where it had 5 s as one in doubt.
A write that ends as `kUnknown` amid a batch of many groups stays above the floor until the batch has left, so later writes of its group may get `kBusy`.
Below about 1 Mbit/s, the megabyte and the kernel's buffer can still take too long.

**Tests.** `LongBatch` in `src/client/routing/long_batch_test.cc`.
