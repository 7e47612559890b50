# An unknown write passed a range delete

**Found by** an independent tester (a model), who read the core. A developer (a model) reproduced it against scripted owners.

**How it showed.** A `SET` got `UNKNOWN`, and a later `DELRANGE` over its key got `OK`. A delayed attempt at the `SET` then brought the key back. With the two swapped, an acknowledged `SET` was deleted.

**Cause.** Two things keep an unknown write from landing late: a later write of its group names it as its predecessor, and the client's floor passes it.
A range delete is in the group of its first key only, so for other groups only the floor helps. That cannot pass while a write with a lower number is still awaited, such as a bulk load's.

**Fix.** A range delete is not sent until the floor has passed every write of its lane or C++ client that had ended as unknown. A write waits likewise for the unknown range deletes that span its keys.
That holds across connections, since a client that gave a write up may be back on another.

**Cost.** After an `UNKNOWN`, those writes wait for as long as an older write does, and get `BUSY` after a second. Several unknown range deletes count as one interval, so keys between them wait too.

**Tests.** `UnknownWritesTest` in `src/client/writes/writes_test.cc`. Both orders failed without the fix.
