# A stall lets a second `SNAPSHOT CLOSE` succeed

`test_a_snapshot_outlives_merges_and_a_restart_of_every_node` failed once under TSan: closing a closed snapshot got `OK` in place of `EXPIRED`. One owner's lane had just stalled for 29 ms.

The manual allows that answer during a fail-over, since an attempt that went unanswered may be the one that removed the pin. A standby takes over after 15 ms. With the owner stopped for 30 or 60 ms around the call, 25 of 25 tries got `OK`, each with a standby's take-over.
With the long lease of the tests, none did. So the test was wrong to demand `EXPIRED` on a machine that may stall. It now has the long lease, and the same assertions.
