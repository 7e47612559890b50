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
| The reader hides by the highest time, and the release has each owner log that time | A write that was logged during the freeze lies between the held position and that record. Another reader could see the write with the key alive, while this one sees the key gone without the write. That breaks the order within a group, which is worse. |
| A round between hold and release logs the highest time, and the reader uses those positions | They include writes that have not committed. Two snapshots could then each have one of two writes. |
| The reader names a time a little ahead, and each owner waits for it, logs it and freezes there | It is right too. But ranges reach that time apart by their clocks' error, and writes are held for that long. Beyond 20 ms no read across ranges would succeed. Two readers could not share a freeze either. |
| The reader starts again if a row's deadline is not above the highest time | It ends for an `MGET`, once the slowest clock has got there. A long scan under steady expiry always has such a row, and a lasting snapshot cannot start again. |

## Why no fix keeps the other promises

Let one range's clocks be ahead of another's, so that a key there has been seen expired. It must never return. A read of both ranges can then only expire the other key early by its own range's clocks, or
wait for those clocks, or show the two apart. The first would let two wrong clocks destroy keys in every range, and not only in their own. The second would make reads depend on clocks, for as long as the error is.
So the third stays. A bounded wait would hide most cases for `MGET` alone, and would promise nothing.
