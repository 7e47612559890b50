# DELRANGE got round --allow-flush

**Found by** an independent tester (a model), on what the docs admit.

**How it showed.** `DELRANGE "" ""` deleted all keys on a node that refused `FLUSHALL`. A script with two unset variables sends just that.

**Cause.** The flag was checked by the command's name, and not by what it deletes.

**Fix.** All three commands are planned in one place, which refuses the interval of all keys without the flag. It stays a guard against accidents: two halves still delete everything, and so does `EraseRange` in C++.

**Cost.** A program that sends `DELRANGE "" ""` now needs `--allow-flush`.

**Test.** `test_flushall_needs_its_flag`.
