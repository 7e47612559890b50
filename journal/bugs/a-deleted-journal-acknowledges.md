# A deleted journal acknowledged writes for a quarter of a second

**Status: fixed.** An independent tester (a model), on the faults that the manual admits, found it in 3 of 3 runs.

One memory node was stopped, and `journal/` was deleted under the other two. They acknowledged 57 to 87 more writes, for up to 159 ms. After a crash no file held them.

An open file can be written and synced without a name, and the node looked for the name only every 250 ms.

Each commit now asks for its file's count of links after the sync, and fails if that is 0. Asking before the sync would leave a gap. The node then [saves what it holds](a-deleted-journal-file-goes-unnoticed.md).

Five of 1,500 simulator seeds then failed. The simulator deleted journal files under running nodes, and expected them to go on, as it had no model of the look that a real node took.
It now has that look, and restarts such a node as it does one whose disk has failed.

It costs one `statx` for each sync; not measured. `NoCommitToADeletedFileSucceeds` in `journal_test.cc` is the test.
