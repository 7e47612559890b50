# Keys with one deadline expire apart in different ranges

**Found by** an independent tester (a model).

A tester gave keys in several ranges the same `PXAT`, and read them around that moment without any fault. Some were alive and some gone in 25 of 1,561 `MGET`s, 22 of 1,005 scans and 8 of 412 snapshots.

Each range logs [its own time](../expiry.md), when the read reaches its owner. So the times of one snapshot differ by a millisecond or so, and by the error between the clocks. The snapshot is still a state that the store was in:
it is as if each range had deleted its keys by itself. A group lies in one range, so its keys always expire together.

At first every fix was rejected.

| Fix | Why not |
| --- | --- |
| The reader hides keys by the highest of the ranges' times | A range that has not logged that time could still accept a `PERSIST`, and the key would return. |
| The reader shows keys by the lowest | It would show a key that another reader has seen expired. |
| The reader names one time, and every range logs exactly that before it is held | It is right, but it takes another round, and must start again whenever some range has already gone further. Under steady expiry that is most of the time. |
| The reader hides by the highest time, and the release has each owner log that time | A write that was logged during the freeze lies between the held position and that record. Another reader could see the write with the key alive, while this one sees the key gone without the write. That breaks the order within a group, which is worse. |
| A round between hold and release logs the highest time, and the reader uses those positions | They include writes that have not committed. Two snapshots could then each have one of two writes. |
| The reader names a time a little ahead, and each owner waits for it, logs it and freezes there | It is right too. But ranges reach that time apart by their clocks' error, and writes are held for that long. Beyond 20 ms no read across ranges would succeed. Two readers could not share a freeze either. |
| The reader starts again if a row's deadline is not above the highest time | It ends for an `MGET`, once the slowest clock has got there. A long scan under steady expiry always has such a row, and a lasting snapshot cannot start again. |

## The fix

The two fixes that are right had one cost each, and their mixture has neither. The reader names a time a little ahead, so no range has gone further. And only the range's **time** waits there, not its writes.

1. With each frozen position the owner names the times that fit it: from its logged time up to its first possible deadline. If all parts have one in common, the read goes on as before. So it does wherever no keys are expiring.
2. Otherwise the reader starts again, and names a **stop** 2 to 10 ms ahead, at a multiple of 8 ms, so that readers share it. Each failure doubles both, up to four times.
3. Each owner waits for its replicas' clocks to get there, commits exactly that time, and logs no later one until the reader's freeze has come. Stops are served in the order of their times, so readers cannot block each other in a circle.

A lookup or a condition that needs a later time waits for the stop. Showing its key alive would have been simpler, and would have traded one wrong answer for another.
An `MGET` that freezes nothing falls back to a freeze if it finds a deadline that another of its ranges has reached.

A snapshot by lanes also used to go on if a range's time could not be committed, and could then show expired keys. It is now taken again.

**Cost.** A read across ranges whose keys are expiring wastes its first freeze, and waits for the stop and a second commit. A reader that dies holds up the requests that meet a newly expired key: for 200 ms after its time, and 500 ms at most.

**Tests.** `src/testing/sim/scenarios/expiry_across_ranges_test.cc`, and `test_keys_with_one_deadline_vanish_together_from_a_read_across_ranges` in `tests/test_expiry.py`.

## Clocks that are far apart

A stop excuses a range whose clocks are over 100 ms behind another range's time. Its keys then still expired apart.

No such read can both succeed at once and be right. The key that has expired must never return, so the other would have to expire early, and one range's wrong clocks could destroy keys in all.
A first attempt refused every read across such ranges. It failed 10 of 1,000 seeds, as the simulator leaves clocks wrong and demands that reads succeed.

An excused range now names its true times too, and the reader looks at what it has read. It starts again only if the answer would show the difference, and gives up with `BUSY` after 2 s.

| Read | It starts again if |
| --- | --- |
| `MGET` | One key is absent, and that key's range has reached another key's deadline. |
| A scan | Some range has reached a row's deadline. |
| A lasting snapshot | The ranges' times have nothing in common. It cannot start again later, so it must judge without the rows. |
| A dump, or the opening of a feed | Never. They hold the deadlines, and backups must go on. |

The simulator allows this refusal only in runs with wrong clocks. Its feed reader then opens its snapshots as a dump does, and so still compares all rows.

**Cost.** Those refusals last while the clocks are wrong, or a range's time is ahead. A client or owner of 0.3 still shows the keys apart.

**Tests.** `ReadsWaitForClocksThatAreHalfASecondBehind` and `ClocksThatAreFarApartStopOnlyTheReadsThatWouldShowIt`.
