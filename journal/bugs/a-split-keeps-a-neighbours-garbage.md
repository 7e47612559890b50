# A split between small and large values kept dead files for good

**Found by** an independent tester (a model), on the tree.

**How it showed.** After a split between 9 MiB of small rows and 143 MiB of large values, disk use doubled. After the large values were
deleted, each node still held 154 MiB.

**Cause.** A range's part of a shared file was measured in blocks, and a block has 5 kB of small rows or one value of up to 1 MiB. So the lower
range claimed 94% of files of which it used 6%, and saw too little garbage to sweep. The choice of a split key counted blocks too.

**Fix.** Both go by the blocks' offsets. The same steps now end with 10 MiB. No cost was seen.

**Tests.** `MixedTreeTest.ASharedFileIsDividedByItsBytes` and `TheMiddleKeyDividesTheBytes` in `src/memory/store/tree_test.cc`.
