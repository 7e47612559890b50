# Running a hard-linked copy ruined the original

**Found by** an independent tester (a model), on an operator's slips.

**How it showed.** A stopped cluster was copied with `cp -al`, and the copy was run. The original's sorted files were emptied, in 2 of 2 runs.

**Cause.** A large file is shortened in steps after its name is removed, which the other name sees.

**Fix.** A node refuses to start if `node-pair` has more than one link.

**Rejected.** Sparing linked files at their removal would not do: the journal and recycled files are overwritten in place.

**Limit.** A linked copy of a running node is still ruined by that node. Folders of 0.1.0 have no `node-pair`, so their first start passes, as another tester (a model) showed.

**Cost.** The original does not start either until the copy is gone.

**Test.** `FoldersTest.RefusesFoldersThatShareTheirFilesWithACopy` fails without the fix.
