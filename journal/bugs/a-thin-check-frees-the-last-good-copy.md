# The last good copy was freed on a check that left out checkpoints and journals

**Status: fixed.** A developer (a model) found it by reading, and another reproduced it in the simulator.

**How it showed.** After a move, the checkpoints of all three members were damaged while they ran. The former member's copy was freed all the same, and after a crash they had lost the range. With damaged journals, a key went back to its old value.

**Cause.** Before a copy is [freed](../freeing-copies.md), the later ones read its keys from their sorted files. A restart also needs the checkpoint, and the journal for all that is not flushed.

**Fix.** A later copy first flushes what it has applied, and waits until that checkpoint is saved. It then reads both copies of the checkpoint back, and then the files. A damaged checkpoint is saved anew, and the owner asks again.
Reading the journal instead was rejected, as all ranges of a node share its gigabytes.

**Cost.** Up to one more flush on each later copy for each move or join. An old copy stays while they cannot flush.

**What remains.** The last records of a log, which a copy does not yet know to be committed, may be in its journal alone.

**Test.** `AFormerMemberGoesOnlyOnceTheMembersCouldRestartWithItsKeys` in `freeing_test.cc`.
