# A split made a new snapshot unreadable

**Found by** an independent tester (a model), who checked a record of requests.

**How it showed.** `SNAPSHOT OPEN` succeeded during a stall, and the first read at it got `EXPIRED`.

**Cause.** The floor of readable versions waits for pins to commit, but asked only whether the range had any. A split that followed an uncommitted pin
passed it to the new range. The parent then had none, and raised the floor past it before the replicas had applied the pin.

**Fix.** The floor also waits until the last pin record has committed.

**Cost.** None seen.

**Test.** `APinThatASplitMovesBeforeItCommitsCanBeRead` in `src/testing/sim/scenarios/pins_test.cc`, which fails without the fix.
