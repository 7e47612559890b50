# A transaction that was sent again after BUSY ran without its WATCH

**Found by** an independent tester (a model), on clients, as a lead. **Open.**

**Cause.** Any `EXEC` ended the watches, and the manual says to send again after `BUSY`. A program that repeated `MULTI` to `EXEC` then wrote a stale balance unguarded.

**A possible fix.** After `BUSY` or `UNKNOWN`, keep the watches for a transaction with the same steps. I wrote that, but had no time to build and test it. The manual says to start again from `WATCH`.

**Test.** `tests/test_open_watches.py`.
