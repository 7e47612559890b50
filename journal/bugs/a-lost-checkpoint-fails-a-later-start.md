# A lost checkpoint could fail a later start

**Found by** the fuzz test of sorted files, once [another fix](a-shared-file-counts-twice.md) left its sample with a file that two ranges share.

**How it showed.** A node started on a forged checkpoint with good checksums, worked, and then refused to start again. No real disk is known to have done that.

**Cause.** The checkpoint disagreed with another about their file, so it counted as lost, and nobody read its note. Once the other range had rewritten that file, it loaded, and its malformed note stopped the start.

**Fix.** The note of such a checkpoint is checked at the first start too.

**Not taken.** Undoing the other fix, which would have hidden this one again.

**Test.** `Fuzz/QuickRun.FindsNothing/sorted_files` fails without the fix. `Findings.AScanOfKeysOutOfOrderEnds` now edits the shared file, as its rewritten half no longer exists.
