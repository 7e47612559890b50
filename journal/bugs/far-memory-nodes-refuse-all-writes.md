# Far memory nodes made a Redis port refuse all writes

**Found by** a developer (a model), by reading. Another reproduced it in the simulator.

**How it showed.** With round trips of 240 ms or more to the memory nodes, and the `--lease-timeout` that the manual advises, 20 of a proxy's 20 writes got `BUSY`. At 200 ms none did.

**Cause.** A request that waits for [a reading of the memory nodes' clocks](a-slow-answer-hides-a-pause.md) was refused after a fixed 250 ms. A proxy's lease waits for one at each renewal.

**Fix.** The 250 ms count from the last reading that ruled out anything. So a request waits for as long as answers keep coming, and is refused as soon as before when they stop.

**Not chosen.** A patience as long as the lease would make a cut-off node with a long lease hold requests for seconds.

**Cost.** None was measured. Clients still wait only a second for a write that is put off. At 600 ms one write of 20 was refused for that.

**Test.** `src/testing/sim/scenarios/far_nodes_test.cc`, which failed from 240 ms on without the fix. It was not tried with real processes.
