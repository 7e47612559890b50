# One read carried a wrong time into another range, and erased its keys

**Status: bounded.** An error of up to ten minutes is still carried over.

**Found by** an independent tester (a model), on the fixes to the core.

**How it showed.** A key had an hour to live. Two machines, each with a memory and a compute node, restarted three hours ahead. Another range got its first deadline, and so logged the wrong time.
The third memory node stopped. After one `MGET` of both ranges the key was gone for good, in 3 of 3 runs.

**Cause.** An owner took a reader's word that another range had reached a time, unless a replica that answered denied it. But that range had had [only its owner's clock](bug-two-wrong-clocks-harm-later-keys.md) for it.

**Fix.** Such a time is believed only if it is at most ten minutes ahead of the range's own. Idle ranges log their times that often, so they lag by up to that much more than each other after a stop of all replicas.
The tester's `MGET` now gets `BUSY` and the key stays, in 3 of 3 runs.

**Failed attempt.** Believing no other range also saves the key when the error is eight minutes. But a scan is then refused under right clocks after a stop of one minute, and `RightClocksStopNoReadThoughOneRangeLacksAWitness` fails.

**Not tried.** The absent member's last reading could deny the time, but a new owner has none. A time record could say that it rests on an owner's clock, which changes the log and the wire.

**Cost.** If all of a range's replicas have stopped and one stays away, it may lag over ten minutes behind another range. A read that would show the difference then gets `BUSY`, even with right clocks.

**Tests.** `AReadCarriesNoTimeThatIsFarAheadIntoAnotherRange` and `OpenBugAReadCarriesATimeThatIsMinutesAheadIntoAnotherRange` in `src/testing/sim/scenarios/expiry_test.cc`.
