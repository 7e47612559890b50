# `restore --resume` called stores with different deadlines equal

**Found by** an independent tester (a model), on backups.

**How it showed.** Two keys had the dump's values but other deadlines. It said "none were missing", and a permanent key still expired.

**Cause.** The comparison looked only at keys and values. So did the loader, for a key that someone had set meanwhile.

**Fix.** Both compare deadlines too, and name the key.

**Test.** `test_a_resumed_restore_goes_by_deadlines`. No test sets a deadline in the middle of a load.
