# After a split, the status was healthy though a copy was known to differ

**Status: fixed.** An independent tester (a model), on upgrades and the operator's tools, found it in 4 of 4 runs.

The status named a copy with a flipped bit. Ten seconds after a split below that key, `weir status --wait` succeeded, and the copy went on giving the wrong value.

Findings were a note in the replicas' memory, under the range's id. The upper part of a split began without one, and a new owner asked for it only after 3 s. A restart of all nodes lost it too.

A finding is now [stored with the copy's rows](a-copy-known-to-differ-answers.md), and both parts of a split inherit it. The status reads it from the memory nodes, so a change of owner hides nothing.
Both parts of an outvoted copy are filled anew, also the one without the wrong key.

The test is `ACopyStaysOutvotedThroughASplitAndARestartOfAllNodes` in `comparisons_test.cc`.
