# Reads across ranges can starve (open)

**Found by** a reviewer (a model), who noticed that a test had been left out of the sanitizer builds for it.

**How it shows.** With one owner 60 ms away and steady writes to two ranges, a `RANGE` over both gets `BUSY` each time. Nothing wrong is returned.

**Cause.** Such a read holds the commits of all its ranges at one instant, and a hold ends once it has delayed a write by 20 ms.

**Why it is open.** Longer holds would let one distant reader delay everybody's writes past 50 ms. Reading without holds needs one clock or counter for all ranges, which is another design.
We did not try either.

**Test.** `tests/test_open_waits.py`, expected to fail. It showed the bug in 3 runs of 3.
