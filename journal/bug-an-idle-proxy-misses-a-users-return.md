# An idle proxy misses its user's return (open)

**Found by** an independent tester (a model), on the fixes to rights.

A user was switched off and on again, and its password was then rotated. Its proxy was idle throughout, and afterwards gave `NOPERM` for everything, in two runs of two.

**Cause,** by reading. Each copy of a `Login` follows the users file by itself. The one that decides whether to close a lapsed connection looks twice a second, and sees the user return under the old password.
A stream's guard looks only at a call, and misses that. So the connection has no rights, and never counts as lapsed.

No fix has been tried, and there is no test. A connection's guards and its check could share one state.
