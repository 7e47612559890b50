# Copies that had moved stayed on a full device

**Found by** `test_a_small_device_without_a_limit_sheds_its_copies`, which timed out now and then on a crowded machine.

**How it showed.** All ranges had left the node, but it still held 11 old copies a minute later, and its device stayed full.

**Cause.** An eviction begins with a fence, and a fence was answered once the journal had committed. The journal was waiting for room, which only the eviction would give.
The node's log showed the journal without room; the rest was found by reading, and then shown in the simulator.

**Fix.** A fence that evicts is answered at once. Nobody counts on its promise, and the removal mark's checkpoint holds that anyway.

**What remains.** The removal mark needs a few KiB. Flushes that fail give back more than that, unless another program takes every byte.

**Test.** `Scenario.ACopyThatHasMovedIsFreedWhileItsJournalStandsStill`.
