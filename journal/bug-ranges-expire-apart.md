# Keys with one deadline expire apart in different ranges

**Status: open.** `tests/test_open_expiry.py` shows it.

A tester gave keys in several ranges the same `PXAT`, and read them around that moment without any fault. Some were alive and some gone in 25 of 1,561 `MGET`s, 22 of 1,005 scans and 8 of 412 snapshots.

Each range logs [its own time](expiry.md), when the read reaches its owner. So the times of one snapshot differ by a millisecond or so, and by the error between the clocks. The snapshot is still a state that the store was in:
it is as if each range had deleted its keys by itself. A group lies in one range, so its keys always expire together.

| Fix | Why it is not built |
| --- | --- |
| The reader hides keys by the highest of the ranges' times | A range that has not logged that time could still accept a `PERSIST`, and the key would return. |
| The reader shows keys by the lowest | It would show a key that another reader has seen expired. |
| The reader names one time, and every range logs exactly that before it is held | It is right, but it takes another round, and must start again whenever some range has already gone further. Under steady expiry that is most of the time. |
