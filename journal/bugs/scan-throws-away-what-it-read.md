# SCAN with a large COUNT read 64 MiB for every 62 keys

**Found by** an independent tester (a model), on Redis clients.

**How it showed.** `SCAN … COUNT 10000` over 16,000 values of 8,000 bytes took 124 pages and 12 s.

**Cause.** A page that passed 64 MiB was dropped, and read again with the 62 rows that always fit. A long pattern had the same effect: its cost was
estimated at its worst, so a page ended long before the rows that had been read.

**Fix.** `SCAN` takes its rows as they arrive, as `KEYS` does and with the same code. An answer that grows too large ends the page after the last key
seen. Matching is charged by the steps that it really takes. The tester's scan now takes 2 pages and 0.4 s.

**Test.** `Commands.ScanKeepsWhatItHasRead`.
