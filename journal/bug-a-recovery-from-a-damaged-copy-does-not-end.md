# A recovery from a damaged copy does not end (open)

**Found by** an independent tester (a model), who tried to break the fixes to repairs.

**How it shows.** Two copies are wiped, and the third has eight bad bytes in one sorted file. `weir recover --accept-loss` should exit with 1 and name the damage. In four runs it had not ended
after 70 to 150 s, and in one it advised running itself. The status does name the damage. Putting the two disks back afterwards restored every key.

**Cause,** by reading. The empty copies refuse to be filled from damaged files unless those are the best that is left, and `Replica::IsBestLeft` does not take the two wiped members for gone. The command counts the filling as progress.

**Attempts.** None yet. Reopening with the damaged key still an error would be better than a refusal.

**Test.** `test_a_recovery_ends_though_the_only_copy_is_damaged` in `tests/test_open_store.py` is expected to fail.
