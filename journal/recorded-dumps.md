# Recording dumps, counts and declined lookups

Backups, TLS, `KEYS`, `DBSIZE` and declined lookups came after the recorded test, and each had only been tried on a quiet store or with one scripted fault.

| Question | Choice | Instead of |
| --- | --- | --- |
| How a dump is judged | It is restored and becomes one read, which ends at its first byte. The existing checks judge that. | Parsing the file in Python, which would skip the restore; a read that lasts until the command ends, which would let a dump of a later instant pass. |
| How renewals are reached | A second series of dumps has a patience of one second and is held for longer. These may fail, and about a tenth did. One must succeed. | Demanding success, which any outage would break. |
| `DBSIZE` | A store of its own with one writer, so that its states are a list. | Searching the orders of the whole store as one group. On paper, fifteen clients on unrelated keys make too many. |
| Which dumps are restored | A random sample, chosen as they come. | Keeping all until the end, which took 4 GB in one run. |

With a fault put into the product, one run each:

| Fault | Noticed |
| --- | --- |
| A dump reads the present; skips a range; a renewal moves the pin forward | Yes, each as a history that no order explains |
| A renewal does nothing | Yes: no dump outlives its patience |
| A declined lookup answers "absent"; `STRLEN` or `DBSIZE` is sometimes off | Yes |
| A count is made range by range (staged in the client) | Yes |
| A snapshot asks all owners at once but holds none | Not by the census, whose one writer is too slow for so small a gap. `test_backups` failed. |

No wrong answer was found. One alarm was the check's own: all dumps had one connection number, so two that overlapped were held to the order in which they began.

Under the thread sanitizer, on two and on four shared cores, `test_backups` ran out of time: once waiting for a replica to catch up, and once, with a seventh of the
background load, for five scans across ranges. Writes went on, but the owners could seldom be held together within 20 ms. Three like faults without dumps and TLS passed on two cores.
So it is left out of the sanitizer builds, unless seeds are named.
