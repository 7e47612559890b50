# A copy that cannot be made, and a slow scan

All are open. None was attempted, for lack of time, and none was seen to give a wrong answer. `tests/test_open_store.py` shows each.

| What goes wrong | Found by | Cause | A fix would need |
| --- | --- | --- | --- |
| A range with a key that is damaged in every copy gets no new copy, and its older runs are not merged. | A reading of the documents | A damaged copy gives no peer its files, and its repair waits at that key. | Files that record a stretch as lost. |
| A scan at a snapshot passes every key written since: one row took 1.2 s behind 4 million. | A check of the released build | Its files are read entry by entry, whatever their versions. | To pass over files that are wholly newer. |
