# Tests assumed that no node stalls

**Found by** a developer (a model), who read the unit tests that use real time and the process tests from `test_a*.py` to `test_f*.py`.

**Method.** The process tests ran twice while their nodes were stopped for 150 to 300 ms about once a second, or more often. That found three of the faults below, and [one of the product](a-bulk-load-loses-its-healthy-connection.md).
Windows of a few milliseconds were found by reading, and shown by putting a stall just there. 241 unit tests passed 2,645 runs, most of them with random stalls. Two failed under TSan at a load average of about 280 on 32 cores.

| Test | How it failed | Fix |
| --- | --- | --- |
| `test_the_replies_are_those_of_redis` | A fence refused its pipeline. | The mark `long_lease` |
| All that send a `DELRANGE` across ranges, such as those of continuous backups | A fence ends it as `UNKNOWN`, as the manual says. In a loop of them, 20 stalls did so 14 times. | The same |
| Those of `WATCH` | A standby took the range, so `EXEC` gave nil. Or the fence's `BUSY` came in place of the one expected. | The same |
| `test_clients_cannot_keep_a_compute_node_from_its_peers` | The range that it had just moved was no longer there. | The same |
| `test_the_owner_refuses_what_a_node_had_forwarded_before_it_froze` | A fenced node never forwarded the write, and the test waited in vain. If the test itself stalled, the write landed before the freeze, and rightly got `OK`. | It learns whether the write had landed, checks the outcome in either case, and plays again until the owner has stopped one. |
| `test_cold_reads.py` | `pipelined` sent up to 25 MB again as a whole, and one fence refuses up to 16 MiB. In 300 s, 113,857 of 115,170 commands were refused. | It sends refused commands 200 at a time. |
| `test_the_largest_transactions_of_several_ranges_share_the_smallest_pool` | Under TSan on crowded cores, turns took up to 8 s and ranges kept moving. A write got `BUSY` for a minute. | A lease of 60 s, where it had 10. Its longest wait in two more runs was 25 s, on a less crowded machine. |
| `test_backup.py` | It did not fail, but one cluster had 650 fences under TSan, and a read took 40 s of 60. | `long_lease` |
| `Verbs.ManyAndLargeVerbsInOneTurn` | Its first verb dials, and it then copies 24 MiB several times before the loop turns. In passing runs that took 1.0 to 1.7 s of the handshake's 2 s, and the whole test 17 to 22 s of 30. Which of the two ran out in the failures is not known. | It connects first, and waits as long as completions come. |
| `EtcdTest.ListsInPages…` | Its gateway took over 2 s to pass on several MB. | The values and the gateway's limit are both a sixteenth as large. |
| `test_value_changed_behind_its_back_fails_the_run` | It did not fail, but took 65 s under TSan around a wait of 60. It forged short-lived keys one connection at a time. | One pipeline |
| `RunTest.StoppingGivesTheResultSoFar` | Only read: the second line of progress took the stop back. | The stop stays. |

**Wrong guesses.** I expected a stall to make `test_a_read_finds_damage_and_another_replica_answers` pick the wrong reader. It passed with that stall, and is unchanged.

The fixture `empty` of `test_backup.py` once got `UNKNOWN` for a pipeline of about 6,800 `DEL`s under TSan. Such a pipeline now has a [window](bulk-loads-need-an-option.md), and I did not see it again.
