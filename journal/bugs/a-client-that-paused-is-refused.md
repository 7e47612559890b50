# A client that had paused was refused

**Found by** an independent tester (a model), on the C++ client.

**How it showed.** After 3 s without a poll, a read across ranges got `kBusy` at once from an idle cluster. A program that scanned every five seconds
failed every time but the first.

**Cause.** The wait for a freeze had a deadline of 3 s from the loop's time, which outside a poll is that of the last one.

**Fix.** The wait has a clock of its own, which counts 100 ms of any gap at most. The dispatcher's would not do: it stands still between two batches.

**Cost.** None.

**Test.** `src/client/reads/freeze_gate_test.cc`, which fails without the fix.
