# A full retry table took no refusal

**Found by** a reading of the code, when [other refusals](a-write-in-doubt-that-must-fail-ends-unknown.md) were first logged.

**How it showed.** In the simulator, seven transactions with large answers filled a range's table beyond 24 MiB. A plain write in doubt then got no logged refusal. A client sends such a write again for 5 s,
and the table takes 30 s to age, so one failure could end it as `UNKNOWN`. We did not show it on real processes.

**Cause.** Only a logged refusal settles a write in doubt, and refusals had the same bound in the table as writes.

**Fix.** Refusals may fill the table up to 28 MiB, which still fits a fence's reply. The last write can take it to 25.5 MiB, and a refusal takes 13 bytes, or 33 for a new client. So over 75,000 fit.

**What stays.** More writes in doubt than that, before a full table has aged, end as `UNKNOWN`. So does one whose client is [among the older half of 65,536](the-retry-table-outgrows-a-fence.md).

**Cost.** A table may be 4 MiB larger.

**Test.** `Retries.SoIsOneThatMeetsATableWithNoRoomForAnyWrite` fails without the fix.
