# Repairs that wait or do not end, and a slow scan

All are open, and none was seen to give a wrong answer. `tests/test_open_store.py` shows each. The repairs are what is left of wider bugs; the scan was not attempted.

| What goes wrong | Found by | Cause | A fix would need |
| --- | --- | --- | --- |
| Three copies that each lack another file over the same keys are not repaired, although each key is intact on two. | An independent tester (a model), on storage | [Nothing tells which versions a lost file held](overlapping-damage-is-not-repaired.md). | Checkpoints that list them. |
| A range with a key that is damaged in every copy cannot leave a live node, and its older runs are not merged. | A reading of the documents | [Its repair waits at that key](a-damaged-key-bars-new-copies.md), so the live copy may hold later keys that no other can read. | Files that record a stretch as lost. |
| A repair waits for snapshots that keep over 8 MiB of one key's versions. Reads go to the other copies meanwhile. | The simulator, as part of a wider bug | [All versions of a key must fit one reply](a-repair-waits-for-a-snapshot.md). | Replies that end inside a key, and go on from the same files of the same source. |
| A repair waits for snapshots if each copy has lost another of the versions that they keep of one key. The status says that every copy is damaged. | An independent tester (a model), on repairs | [All versions of a key come from one copy](overlapping-damage-is-not-repaired.md). | Combining versions from several copies. We did not try it, as a mistake would revive deleted keys. |
| A scan at a snapshot passes every key written since: one row took 1.2 s behind 4 million. | A check of the released build | Its files are read entry by entry, whatever their versions. | The lowest version of each block, which is a new file format. Passing over whole runs would not do, as merges mix old keys with new. |
