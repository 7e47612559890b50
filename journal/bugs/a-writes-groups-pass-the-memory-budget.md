# Writes of many groups took a proxy past its memory budget

**Found by** a model tester, with 2,000 connections that sent `DEL`s of 256 short keys.

**How it showed.** A proxy with a budget of 256 MiB took 320 to 333 MiB.

**Cause.** A write was charged for its encoded steps, here 3 KiB. One across groups also keeps a hash, a key and a place in a line for each group.

**Fix.** Each further group is charged 512 bytes, and what exceeds the allowance gets `BUSY`. With 256 bytes the proxy still took 270 MiB.

**Test.** `RouterTest.AWriteIsChargedForEachOfItsGroups`.
