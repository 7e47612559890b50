# Stalls fail tests of storage and limits

A test of flush traffic failed once in CI, under TSan. To find its like, a developer (a model) ran the process tests from `test_hangs.py` to `test_zones.py`, except `test_package.py`,
and stopped their nodes for 150 to 300 ms every 0.3 to 2 s. The machine's load was between 50 and 400 on 32 cores. Only tests changed.

## Traffic through compute nodes

`test_flushes_and_merges_move_no_data_through_compute_nodes` lets compute nodes receive 4 MB while 200 MB are written. CI saw 4.14 MB.
Each take-over reads the last 64 KiB of the log from three replicas, and I measured about 180 KB for each. A run with 13 take-overs received 2.9 MB. Idle traffic is only 7 KB a second.

The test now has a long lease, and writes too slowly for a split for load. Its bounds are the same. It receives 0.8 to 1.1 MB, or 1.3 MB under TSan, and takes 12 s longer.

## The stored size

The bound in `test_a_block_that_many_ranges_share_takes_its_room_only_once` had gone from 4 to 7 MiB, on the guess that a part rewrites the values. Merges wrote nothing in six runs, and each node's sorted files took 3.0 MiB.
The status said up to 4.9 MiB, for two reasons:

- It shows each range's largest copy, and nodes share their files out differently.
- A part that needs every block of a shared file is left out when the claims on it are added up. So that file counted twice. That [is fixed](a-shared-file-counts-twice.md).

The test now bounds each node's files by 4 MiB, and the status of one node's copies too.

## The others

| Test | How it failed | Cause | Now |
| --- | --- | --- | --- |
| Both of `test_old_disks.py` | In 4 of 12 runs. In the one that I read, two of four ranges opened. | Only the owner knows that the disks are old, and after a false alarm another node may be first. | A long lease. 20 runs passed. |
| `test_long_stops.py` | The cluster never became healthy. | The test stalls flushes, and after 10 s that counts as a hung disk. I first blamed a lagging replica, but pacing the writes did not help. | It checks that the node is up before its stop, and not after. |
| Ten thousand connections | It took 577 s, and once over 800. | One fence refuses a write on every connection. The test sent them again one at a time, with pauses. | It sends a hundred at a time. |
| `test_limits.py`, `test_memory_budget.py`, a split on full disks | Under TSan, no `SET` of 1 MiB succeeded for a minute. | The starved node lost its lease about once a second. | They have TSan's long lease, as do two more tests with such values. |
| A frozen library client | Under TSan, no lookup came for a minute. | The test took the load's first line of progress for its end. | The load has the ten minutes that were meant for it. |
| The status names a hot key | Under TSan, the key was not named for a minute. | The test sent 60 reads for each line of output that it took. | The reads have a thread of their own. |

## Not mended

- `test_use_stays_within_the_limit_and_some_deletes_bring_writes_back` once measured 51 MiB under a limit of 48. In 97 more runs with stalls the peak was 44.2 MiB, and ten with late splits stayed below that.
  I do not know whether the node passed its limit, or the test added up files that never existed together.
- `test_a_node_with_many_ranges_hands_them_to_willing_nodes` failed in 1 of 16 runs with a stall every 0.3 s. A hand-over gives up on an heir after 500 ms. A long lease did not help.
