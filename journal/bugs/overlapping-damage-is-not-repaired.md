# Three copies whose damage spans the same keys were not repaired

**Found by** an independent tester (a model), on storage.

**How it showed.** Three batches of interleaved keys lay in three files on each node, and each node had a bad sector in another of them. Every `GET` was right,
but scans failed, and each repair waited with "every copy is damaged".

**Cause.** A repair needed one copy that could read all its runs over the next keys.

**Fix.** A copy that is damaged at the first wanted key now sends what it can read across that block, and which versions the block may hold. If no version is in doubt on all
copies, they name every live key between them. Each key's versions then come from one copy whose lookup would not touch the damage, by the damaged file's filter.

**Rejected on paper.** Taking the newest row of all copies. One copy may have dropped a tombstone together with the value under it, while another can read the value
but not the tombstone. That would revive the key.

**A first version could wait for ever.** An independent tester (a model), on repairs, gave all three files one key in common. A snapshot, or a floor that was low when the
rebuild began, then left no copy sure of that key, and the rebuild kept asking for those reads after they had ended. It now drops them at each round. And damage to a run
no longer counts against reads from before that run.

**What is left.** While snapshots between them need every damaged version of one key, the repair waits for them, and the status does not name them.
 A file that is cut short or missing at a start has lost its filter and its highest version, so it puts in doubt every key of its span that newer files lack.
Three such files over the same keys are still not repaired, and lookups of the oldest keys fail. Checkpoints would have to list the versions that each file covers.

**Cost.** Wire version 8, as for [repairs under a snapshot](a-repair-waits-for-a-snapshot.md).

**Tests.** `test_copies_are_repaired_though_their_damaged_blocks_span_the_same_keys` in `tests/test_damage.py`, and
`Rebuild.AgreesWithAMapAtEveryPinThoughAllCopiesAreDamaged`, whose three trees flush, sweep and are damaged at random.
