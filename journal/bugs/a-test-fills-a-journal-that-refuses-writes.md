# A test tried to fill a journal that was refusing writes

**Found by** the test suite, once, under TSan. It then failed in 10 of 13 runs on a loaded machine. The fault was the test's.

**How it showed.** `test_a_stop_under_ack_memory_waits_until_the_journal_has_room` did not see its journal stall within a minute.

**Cause.** It made every file of the journal's folder fail. If the node then failed to save its `extent` before the two prepared files were full, it rightly stopped granting room.
Its copy got about one write a second from then on, and the files filled too slowly. Fast writes usually won that race.

**Wrong guesses.** That flushes let the journal skip the entries, and that the writes themselves were slow. The metrics showed refused grants, in 0.1.1 too.

**Fix.** Only the numbered files fail, which is all that a stall needs. The workload, the limits and the checks are the same. It now takes at most 6 s, in 20 runs each with and without TSan.
