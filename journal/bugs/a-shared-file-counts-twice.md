# A shared file counted twice

**Found by** a developer (a model), while [tracing a test's bound](stalls-fail-tests-of-storage-and-limits.md#the-stored-size).

**How it showed.** After splits, `weir status` said 4.9 MiB where each node's files took 3.0.

**Cause.** A tree made no claim on a file of which it needed every block, as if nobody else could share it. But a neighbour may need the first or last block.
That neighbour then took the rest for garbage and counted it too. If both needed every block, each counted the whole file.

**Fix.** A tree claims every file whose keys reach beyond its bounds.

**What remains by design.** A range's size is that of its largest copy, and nodes share their files out differently. So the sum can exceed any one node's files.

**Cost.** None was measured. Such a neighbour no longer rewrites its part at once.

**Test.** `TreeTest.AFileCountsOnceIfOneOfItsTreesNeedsEveryBlock`, which fails without the fix.
