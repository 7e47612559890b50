# After `UNKNOWN`, a write passed earlier ones behind a riding read

**Found by** an independent tester (a model).

**How it showed.** In one deep pipeline with an `UNKNOWN` for another key, the last `SET` of a key was applied before some 1,100 earlier writes of it, in 4 tries of 5. All got `OK`.

**Cause.** After `UNKNOWN` a connection acts as a new party, and the store orders writes across groups only within a party. So a write must wait for those from before the change. The port tested only the command just ahead. That could be a read from after the change which rode on a `SET` from before it.

**Fix.** `Pipeline::LetsWritesPass` tests the rider's leader.

**Test.** `Pipeline.NorDoesItPassThemBehindALaterRider`.
