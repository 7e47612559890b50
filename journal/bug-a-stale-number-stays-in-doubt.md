# After a wrong clock, a fail-over ends a client's first writes as UNKNOWN (open)

**Found by** an independent tester (a model), on the core.

**How it shows.** A proxy's wall clock is two minutes slow, or an owner's has been an hour fast. An owner stalls for 60 ms during the proxy's first writes. All ten got `UNKNOWN` after 5 s. Nothing is lost or applied twice.

**Cause.** A client numbers its writes by its wall clock, and a range refuses numbers below its horizon. The client learns of that only from a refusal. If its first attempt went unanswered, it may not renumber the write:
for all it knows, that attempt was applied and has since been forgotten.

**Why it is open.** No fix was tried. The client must know the horizon before its first attempt, so every message that gives it a route would have to carry one.

**Test.** `tests/test_open_fence.py`, expected to fail.
