# A copy that cannot be made, a floor that stays, and a slow scan

All are open. None was attempted, for lack of time, and none was seen to give a wrong answer. `tests/test_open_store.py` shows each.

| What goes wrong | Found by | Cause | A fix would need |
| --- | --- | --- | --- |
| A range with a key that is damaged in every copy gets no new copy, and its older runs are not merged. | A reading of the documents | A damaged copy gives no peer its files, and its repair waits at that key. | Files that record a stretch as lost. |
| A range that changes owner more often than every 3 s drops no old version. | The [simulator](million-seeds.md) | Each owner holds the read floor at 0 for its first 3 s. | To hand the floor over with the range. |
| A scan at a snapshot passes every key written since: one row took 1.2 s behind 4 million. | A check of the released build | Its files are read entry by entry, whatever their versions. | To pass over files that are wholly newer. |
