# Running a hard-linked copy ruined the original

**Found by** an independent tester (a model), on an operator's slips.

**How it showed.** A stopped cluster was copied with `cp -al`, and the copy was run. The original's sorted files were emptied, in 2 of 2 runs.

**Cause.** A large file is shortened in steps after its name is removed, which the other name sees.

**Fix.** A node refuses to start if any file in `files/` or `journal/` has more than one link.

**Failed attempt.** At first only `node-pair` was looked at. Folders of 0.1.0 have none, so their first start ruined the backup, as another tester (a model) showed.

**Rejected.** Sparing linked files at their removal would not do: the journal and recycled files are overwritten in place.

**Limit.** A linked copy of a running node is still ruined by that node.

**Cost.** The original does not start either until the copy is gone.

**Test.** `FoldersTest.RefusesFoldersThatShareTheirFilesWithACopy` and `test_a_hard_linked_backup_is_not_ruined` fail without the fix.
