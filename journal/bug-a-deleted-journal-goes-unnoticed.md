# A running node does not notice that its journal was deleted (open)

**Found by** two independent testers (models), on the operator's tools.

**How it shows.** With `journal/` deleted under all three running nodes, writes were still acknowledged 10 to 18 s later, and the status was healthy.

**Cause.** The node writes and syncs a file that it has open, which works without a name. It fails only when it must make a file.

**Not tried**, for lack of time. The node could check the link count of its folders when it measures their free space, and fail the journal.

**Test.** `test_the_status_shows_a_node_whose_journal_was_deleted` is expected to fail.
