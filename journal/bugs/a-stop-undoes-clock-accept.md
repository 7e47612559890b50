# A stop right after `weir clock accept` undoes it

**Found by** a model tester.

**How it showed.** After a stop of two hours the command succeeded. If all memory nodes then stopped at once, they started with the old time, and a key an hour past its deadline was still read.

**Cause.** A node answered at once, and saved its time up to a second later.

**Fix.** It answers once it has tried to save the time. Saves take turns, and each stores the present time, so an earlier one cannot undo it.

**Test.** `KeptTime.TheOperatorsWordOutlastsACrashRightAfterIt`.
