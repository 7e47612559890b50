# The status hid snapshots that blocked every dump

An independent tester (a model), on what the journal admits, had 300 clients open a snapshot and hang up. `weir dump` then pointed to the status, which listed no problem.

The status named a snapshot only on a full disk. An owner now reports its oldest snapshot while it has too many for another, and the status gives the command that closes it.
`tests/test_snapshot_limit.py` shows it.
