# `weir upgrade finish` retired the last copies of closed keys

**Found by** a tester (a model), by reading the command.

**How it showed.** All three nodes of a range were down and declared lost. `weir upgrade finish` exited with 0, and retired them. They could then start only on empty folders, although their disks were whole and held the only copies.

**Cause.** The command retires lost nodes only while all keys are served, and took a range for served if a lane owned it. But an owner keeps its range when all its copies are gone.

**Fix.** Every range must have a quorum of copies that answer. The other commands that read that field either wait for an owner's answer or decide nothing by it.

**Test.** `test_finishing_an_upgrade_retires_no_node_with_the_last_copy_of_some_keys`.
