# A full retry table never aged

**Found by** three independent testers (models): on Redis clients, the C++ client and backups.

**How it showed.** A few clients each ran one large, legal transaction and left. From then on the range refused every write with `BUSY`,
across restarts, while the status said healthy. No fault was needed.

**Cause.** Only a logged write raised the horizon, and a full table let no write in. Each new owner also began the ten-second wait anew.

**Fix.** `owner::Horizon` raises it from a timer. A new owner that finds a large table does so after one second, so a range that keeps changing
owner ages too. Tables that 0.1.0 left full heal in the same way. 0.1.1 had a timer already; the second rule is new.

**Cost.** None seen. Refusals still last until the results are 30 to 50 s old.

**Tests.** `src/testing/sim/scenarios/retries_test.cc`. `AFullTableAgesThoughNoOwnerStaysForLong` fails without the second rule.
