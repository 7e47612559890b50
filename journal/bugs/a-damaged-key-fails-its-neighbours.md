# A damaged key failed its neighbours' writes

**Found by** a model tester. Release 0.5.0 has it too.

**How it showed.** Four connections kept sending `INCR` to a key that was damaged in every copy. Over 98% of another connection's writes to sound keys of that group got `ERR`, even plain `SET`s.

**Cause.** The writes that queue for a group share a batch, and any failed lookup failed all of them.

**Fix.** A damaged value stays unknown, and fails only the writes that need it. A blind write earlier in the batch makes it known.

**Test.** `Scenario.ADamagedKeyFailsOnlyTheWritesOfItsGroupThatReadIt`.
