# Scans skipped live keys, and joins erased them

**Found by** two independent testers (models), one recording clients' requests and one trying bounds. It took no fault.

**How it showed.** After an emptied store had been scanned from both ends, and a queue had been used for a while, `RANGE`, `KEYS` and
`SCAN` missed keys that `GET` found. `weir dump` exited 0 without them, a restore took the store for empty, and a join erased them from every copy.

**Cause.** A replica remembers 32 stretches of dead keys, and unites two that touch when it learns of another. It took a stretch with no upper
bound for touching one that starts at the least key, as both bounds are the empty string. Their union was the whole key space.

**Fix.** Two stretches touch only if the second starts inside the first or at its end. Besides, a scan with no limit never leaps. Joins, dumps and a
restore's check all read that way, so another mistake in the shortcut could not erase or omit rows.

**Cost.** The first page of a `RANGE` with no `LIMIT` may pass dead keys one by one until they are merged away. Not measured.

**Tests.** `src/memory/store/scan/dead_spans_test.cc`, whose model test failed at the first seed without the fix, and `src/testing/sim/scenarios/leaps_test.cc`.
