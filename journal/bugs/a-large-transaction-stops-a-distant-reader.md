# One large transaction stopped a feed's reader on a slow link

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** Behind a link of 16 Mbit/s, every `FEED READ` that met a transaction of 7 MiB got `BUSY`.

**Cause.** A transaction comes in one reply, and every read had 3 s in all. The client also counted only whole replies as signs of life, so it reset such a connection as silent.

**Fix.** A reply that has grown past 64 KiB and goes on growing is a sign of life. Reads on that connection wait until 3 s after the last such sign, and ten minutes at most. That also covers lookups, scans and backups. Freezes and writes keep their limits.
The reader now got all changes in 3.8 s. At 6 Mbit/s, that and a `RANGE` and an `MGET` of the same 7 MiB each took about 10 s, in one run. I did not try a backup.

**Cost.** On a slow link, a small read behind large replies is now late rather than refused.

**Test.** `src/client/routing/link_test.cc`.
