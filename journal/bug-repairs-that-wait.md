# Four repairs that do not end, and a slow scan

All are open. None was attempted, for lack of time, and none was seen to give a wrong answer. `tests/test_open_store.py` shows each.

| What goes wrong | Found by | Cause | A fix would need |
| --- | --- | --- | --- |
| Three copies whose damaged blocks, in different files, span the same keys are not repaired, although each key is intact on two. | An independent tester (a model), on storage | A repair needs one copy that can read all its files over the next keys. | To combine the copies' readable rows by version. |
| A range with a key that is damaged in every copy gets no new copy, and its older runs are not merged. | A reading of the documents | A damaged copy gives no peer its files, and its repair waits at that key. | Files that record a stretch as lost. |
| A repair waits for every older snapshot, and meanwhile the copy can fill no peer. | The [simulator](simulator.md) | A rebuild keeps only the newest versions. | Peers that supply the pinned versions too. |
| A range that changes owner more often than every 3 s finishes no repair and drops no old version. | The [simulator](million-seeds.md) | Each owner holds the read floor at 0 for its first 3 s. | To hand the floor over with the range. |
| A scan at a snapshot passes every key written since: one row took 1.2 s behind 4 million. | A check of the released build | Its files are read entry by entry, whatever their versions. | To pass over files that are wholly newer. |
