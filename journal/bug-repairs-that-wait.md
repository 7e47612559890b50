# Two repairs that do not end, and a slow scan

All are open, and none was seen to give a wrong answer. `tests/test_open_store.py` shows each. The first two are what is left of wider bugs; the third was not attempted.

| What goes wrong | Found by | Cause | A fix would need |
| --- | --- | --- | --- |
| Three copies that each lack another file over the same keys are not repaired, although each key is intact on two. | An independent tester (a model), on storage | [Nothing tells which versions a lost file held](bug-overlapping-damage-is-not-repaired.md). | Checkpoints that list them. |
| A range with a key that is damaged in every copy cannot leave a live node, and its older runs are not merged. | A reading of the documents | [Its repair waits at that key](bug-a-damaged-key-bars-new-copies.md), so the live copy may hold later keys that no other can read. | Files that record a stretch as lost. |
| A scan at a snapshot passes every key written since: one row took 1.2 s behind 4 million. | A check of the released build | Its files are read entry by entry, whatever their versions. | The lowest version of each block, which is a new file format. Passing over whole runs would not do, as merges mix old keys with new. |
