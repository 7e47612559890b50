# A purge ignored its time-out if a disk hung amid a rewrite

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With `--timeout 5s`, it still waited for a node's rewrites 80 s after that node's disk was frozen.

**Cause.** A node marks some waits as work that ends by itself, and the command does not time those. Nothing checked that the work went on.

**Fix.** No wait is work while the node's disk hangs or has failed. Copying from a peer is work only while bytes have arrived within 5 s. The other such waits have fixed lengths, or are for another purge, which has its own time-out.

A developer (a model) then showed that a rewrite which fails and begins again without end, on a disk that answers, was still not timed. Now a rewrite is no work once it has failed three times in a row, and neither is copying once three of the node's copies have.

**Cost.** If the attempt after those would succeed but takes longer than the time-out, the purge fails and must be run again.

**Tests.** `purger_test.cc`, and the scenario `APurgeDoesNotCountARewriteThatKeepsFailingAsWork`. Failing copies are tested only as the purger sees them.
