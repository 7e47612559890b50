# A frozen source closed a range for many seconds

**Found by** an independent tester (a model), who saw up to 14 s.

**How it showed.** A replica came back from a clean stop, and had to catch up. Meanwhile one of its two peers froze, so the quorum waited for it. In the simulator the range then took no write for 11 to 16 s,
in four rounds of eight, although the other peer could have filled it at once.

**Cause.** The owner drew the source at random among the attached replicas, and a frozen one stays attached. Each wrong draw cost the replica's patience of 2 s, and the next draw could be wrong again.

**Fix.** A replica is silent once it has left all its verbs unanswered for 250 ms. The owner draws a silent source only for want of another. If the source of a voter falls silent,
the owner has it begin again from another. One in quarantine is left alone, as it would lose the fence under which it counts.

**Failed attempts.** The first form left a paced copy alone, as no quorum waits for one. But the frozen peer still counts as streaming, so that copy is the paced one.

**Cost.** A copy that is under way starts again if its source stalls for 250 ms.

**Test.** `src/testing/sim/scenarios/frozen_source_test.cc`, which demands a write within 1 s.
