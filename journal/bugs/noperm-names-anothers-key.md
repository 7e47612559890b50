# NOPERM named another user's key

**Found by** an independent tester (a model), on the Redis port.

**How it showed.** `SCAN` with another user's cursor was refused in words that held the key at which that cursor stood.

**Cause.** The cursor moved the interval's start before the rights were checked. The native call that finds a cursor's key was open to every user.

**Fix.** The pattern's prefix is checked first. The native call names that interval, needs the right to read it, and tells no key outside it.

**Cost.** None known.

**Test.** `test_another_users_cursor_shows_no_key`.
