# A proxy with the right password stayed shut out

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** A user's password was replaced, also at its proxy. Later the users file was empty for 2 s. The proxy then gave `NOPERM` until it was restarted, and said that it was ready.

**Cause.** Its connections had proved the old password, so they had no rights once the user came back. Nothing made it log in again.

**Fix.** Twice a second, a node checks each native connection of a user. It closes one that has lost its rights while the file has a user of that name who may log in. A removed user's connections stay, and get `NOPERM`.
Closing only the stream of a denied call would not do, since the next stream may share the old connection and its login.

**Cost.** A write that is in flight at that moment ends as `UNKNOWN` if its client cannot log in again.

**Test.** `test_a_proxy_whose_login_has_lapsed_logs_in_again`.
