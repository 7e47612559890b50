# A point that falls inside a record mixes two histories

An independent tester (a model), on the fixes to backups, let one share take a point, put an earlier copy of the cluster back, and started the other share. That saved the new history under the old point, and a restore gave a state that the store never had.

The [fix for cursors](a-cursor-crosses-into-another-history.md) checked the mark of `until` only when the reader landed on its position. Its test wrote records of one size, so it always did.
In another history that position mostly lies inside a record, which was then taken whole.

A record that spans the position of `until` now expires the read. It costs nothing.

`Scenario.AnUntilOfAnotherHistoryExpiresAlsoInsideARecord` shows it.
