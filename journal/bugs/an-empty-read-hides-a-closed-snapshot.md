# A read of no rows did not notice that its snapshot was closed

**Found by** an independent tester (a model), as a lead.

**How it showed.** `RANGE … LIMIT 0 AT` a closed snapshot gave an empty array, not `EXPIRED`. So did an empty interval.

**Cause.** The Redis front end and the client both answered such reads without asking anybody.

**Fix.** At a snapshot, the client reads one row of it instead, and passes on only the status. The front end orders that after a `CLOSE`.

**Cost.** Such a read takes a round trip.

**Tests.** `Commands.ReadsAtASnapshotInTheOrderOfThePipeline`, and the lasting snapshot's test in `src/client/reads/snapshot_test.cc`.
