# The first close of a snapshot said that it had expired

**Found by** two independent testers (models): one checked a record of requests, and one worked on the tree.

**How it showed.** Amid a change of owner, the first `SNAPSHOT CLOSE` of a live snapshot got `EXPIRED`.

**Cause.** The first attempt removed the pin, and its answer was lost. The second found none.

**Fix.** An attempt that may have taken effect counts as having found the pin. An owner that removed it but could not commit says that it is uncertain.

**Cost.** Amid a change of owner, closing a snapshot that was gone already may get `OK`.

**Test.** `TheFirstCloseOfASnapshotSucceedsThoughItsAnswerIsLost` in `src/testing/sim/scenarios/pins_test.cc`, which fails without the fix.
