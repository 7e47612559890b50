# A user could not close a snapshot that starts just after a key of 4 KiB

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** `SNAPSHOT CLOSE` got `NOPERM`.

**Cause.** The client routes by the start cut to 4 KiB, which lies just below the interval. The guard demanded a key inside it.

**Fix.** The guard accepts that key too.

**Nearby.** The `Hold` call needed no right, so any user could freeze any range's writes for 20 ms at a time. It now needs a right to its key, unless it only asks for a route.

**Test.** `src/compute/owner/user_guard_test.cc`.
