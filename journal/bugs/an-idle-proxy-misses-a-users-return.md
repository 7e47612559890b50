# An idle proxy missed its user's return

**Found by** an independent tester (a model), on the fixes to rights.

A user was switched off and on again, and its password was then rotated. Its proxy was idle throughout, and afterwards gave `NOPERM` for everything, in two runs of two.

**Cause.** Each copy of a `Login` followed the users file by itself. The one that decides whether to close a lapsed connection looks twice a second, and saw the user return under the old password.
A stream's guard looks only at a call, and missed that. So the connection had no rights, and never counted as lapsed. An idle Redis connection lost its rights in the same way.

**Fix.** Each user lists the passwords that it has had, and a login holds while its own is among them. So it no longer matters when a copy looks.

**Cost.** A node keeps one hash for each replaced password until it restarts.

**Test.** `ChangedFiles.AnIdleLoginMissesNoReturnOfItsUser`.
