# One node's flaw reached all three copies

**Found by** reading the code. Both cases lie beyond the promised faults, and both were then reproduced in the simulator.

**A damaged record was acknowledged.** A replica checked a record's checksum only when it indexed it, some milliseconds after the WRITE and the FLUSH had completed. One bad bit in the owner's buffer thus reached all three
replicas, and was acknowledged. Each then dropped the record and counted as having lost writes.

The check has moved to the thread that executes the WRITE, where the bytes are still in the cache, and indexing no longer repeats it. A WRITE that fails it is refused before it is journalled, so this holds under `--ack memory` too.
The owner cannot tell whether the damage is in its own buffer, so it takes the range over anew, and the client sends the write again. Failing only the FLUSH was rejected, as `--ack memory` has none.
Damage from before the checksum is made still goes unnoticed.

**A join trusted one replica's scan.** The rows of a sealed range were read from one replica, and then all three copies were freed. A bug in scans had once erased keys in this way.

The owner now reads all voters at once, and goes on when two have given the same bytes. That costs up to 2 MiB more for each join, and the time of the second quickest replica.
Comparing just before the copies are freed was rejected, as the wrong rows would be served by then. If only two voters answer and they differ, the keys wait for the third.

**Tests.** `src/testing/sim/scenarios/corruption_test.cc`.
