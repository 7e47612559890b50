# After a wrong clock, a fail-over ended a client's first writes as UNKNOWN

**Status: fixed for ranges that have had little to forget.**

**Found by** an independent tester (a model), on the core.

**How it showed.** A proxy's wall clock was slow, or an owner's had been fast. An owner stalled for 60 ms during the proxy's first writes. All ten got `UNKNOWN` after 5 s. Nothing was lost or applied twice.

**Cause.** A client numbers its writes by its wall clock, and a range refuses numbers below its horizon. The client learns of that only from a refusal. If its first attempt went unanswered, it may not renumber the write:
for all it knows, that attempt was applied and has since been forgotten. And the horizon followed the owner's clock even when there was nothing to forget.

**Fix.** The horizon moves only when that frees enough: 4 KiB of results that are an hour old, or 32 KiB that are 30 s old. Clients of every release gain from that.

**A refusal told too little.** A developer (a model) read that a refused client moves to 30 s past the floor, which may trail by an hour. So it was refused again by the next range, or at the next move of the horizon.
The owner now names its own time less 30 s, if that is higher. No write could apply twice by this, or pass for another: a client's numbers only rise, a write in doubt keeps its number, and a forgotten number is refused.

**Cost.** A range may keep 4 KiB of results for good, and its owner adds up the old ones every 10 s.

**What remains.** A slow client's first write, in a range that has forgotten later numbers, if the range fails over just then. So it is for any client, if the range had that much to forget while its owner's clock was ahead.
To learn the horizon first, a client would need a round trip before its first write to each range, as routes mostly come from other nodes than the owner. That was not built.

**Tests.** `src/testing/sim/scenarios/stale_numbers_test.cc`, whose last scenario shows what remains, and `tests/test_slow_client_clock.py`.
