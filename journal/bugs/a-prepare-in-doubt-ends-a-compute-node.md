# A Prepare in doubt ended its compute node

**Found by** two model testers, with 500 connections that sent `MSET`s of 50 groups.

**How it showed.** A compute node aborted with `broken invariant: !may_have_prepared_`, after 4 to 32 s and with no fault. One node's death could end the next. No data was lost.

**Cause.** A Prepare that may have arrived must not be sent again. That was arranged by setting its patience to zero, so that its age would end it. But an age could be negative: the dispatcher excuses a frame's wait behind other calls, and added all of it to calls that had joined the frame later.

**Fix.** Such a call is marked as spent, and the dispatcher gives a spent call up whatever its age. A call's start also never passes the present.
The only other patience of zero is a fenced write's, whose `Prepare()` looks at its state and sends nothing.

A review had named another check that could end every compute node in turn: two intents with conflicting locks in a log that it adopts. No known fault logs those. A take-over now refuses such a log, so the range stays closed, and its refusals and the log say why.

**Tests.** `DispatcherTest.ASpentCallIsNotSentAgainHoweverYoungItIs` and `Intents.TwoThatConflictInALogCloseItsRangeAndEndNoNode`. The negative age itself was shown only on real processes.
