# The status hides snapshots that block every dump (open)

An independent tester (a model), on what the journal admits, had 300 clients open a snapshot and hang up. `weir dump` then pointed to the status, which listed no problem.

The status names a snapshot only on a full disk, and a memory node's inventory does not say how many a range has. No fix has been tried.
`test_the_status_names_a_snapshot_to_close_when_a_range_has_too_many` shows it, and is expected to fail.
