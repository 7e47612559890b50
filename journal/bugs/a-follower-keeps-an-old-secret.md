# A follower kept the old secret

**Found by** a tester (a model).

**How it showed.** Some time after the three steps for a new secret, `weir restore --follow` exited with "wrong cluster secret", when a compute node restarted.

**Cause.** It read the secret's file only at its start. The backup rereads it as a side effect of its metrics port, which the follower lacks.

**Fix.** The follower starts the same rereading thread.

**Test.** `test_a_follower_takes_up_a_new_secret`.
