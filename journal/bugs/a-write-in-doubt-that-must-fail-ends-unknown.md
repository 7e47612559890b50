# A write in doubt that had to fail ended as UNKNOWN, and so did those behind it

**Found by** an independent tester (a model), on the clients.

**How it showed.** An owner died while a transaction with an answer of over 8 MiB was in flight. After 5 s it got `UNKNOWN`, and so did another connection's plain `SET` of that group, in 3 rounds of 3.

**Cause.** Only a refusal that is logged settles a write in doubt, and owners logged only those for overload. One that was too large was sent again until its time ran out, with its group's later writes behind it.
By the code, the same held for one that met damage, or whose values had no room in the retry table.

**Fix.** An owner logs every final refusal of a write in doubt that it has room to remember.

**Cost.** That attempt gets `BUSY`, as the log keeps no reason. Sent again, it gets its own error.

**What stayed.** A retry table that was full to its 24 MiB [could not take a refusal either](a-full-retry-table-takes-no-refusal.md).

**Tests.** `Retries.AWriteInDoubtThatIsTooLargeIsRefusedForGood` and `SoIsOneForWhoseValuesTheTableHasNoRoom`. Both failed without the fix.
