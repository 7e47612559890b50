# With slow round trips to the memory nodes, a proxy kept fencing itself

**Found by** an independent tester (a model), on the fixes to clients, with a relay that delayed all traffic to the memory nodes. No release had it.

**How it showed.** At the default lease and round trips of 30 or 40 ms, a proxy refused every write and was fenced some 45 times a second. With the lease that the manual advises, it refused 46% at 50 ms, and 146 of 147 at 80 ms. The compute nodes' own ports refused none.

**Cause.** Since [the fix for stopped clocks](a-slow-answer-hides-a-pause.md), a compute node holds a proxy's `Vouch` until it has ruled out a pause of its own. It then answered with the contact that it had chosen before the hold. A proxy's lease counts from that contact, so it lost a further round trip.

**Fix.** After the hold the node chooses a contact again: the last if it is recent, and otherwise the next. The hold itself is unchanged, and a lease still counts from the time at which a real contact was asked for.

**Cost.** A held answer passes through the lease's loop once more, and on a slow network waits for the next contact.

**Test.** `src/testing/sim/scenarios/slow_vouches_test.cc` failed at all three delays without the fix.
With it, the tester's run showed no fence and no refusal at 30 and 40 ms, nor at 50 and 80 ms with the advised lease. Of four runs at 25 ms, three were clean. In the other, both compute nodes were fenced too, and each port refused 2 writes of about 86. The machine was overloaded, and that run was not traced.
