# An independent check of batches, witnesses and the roll call

A reviewer (a model) that had written none of the code read what changed after 0.4.1, and then recorded clients under faults. It found one defect, by reading. The runs found none.

## What was read

- Frames, their retries and deadlines in the client; the owner's batches, slots and retry table; the replicas' batched lookups; the Redis connection's window.
- [Witnesses](witness-design.md), from the replicator to the freeing of spent notes.
- [Missed copies](missed-copies.md), [the roll call](calling-the-roll.md), [long work](long-work-born-anew.md), lanes in phase, [hearing](hearing-the-memory-nodes.md) and [old disks](old-disks.md).
- `ADDBY`, `IFGE`, `IFLE` and `WHY`; the planner, for crashes and not for the quality of its choices.

The Spin models were not read, and the edits of `scripts/rules.toml` were not run.

## The defect

A `GET` could get another key's value. The window sent it early beside an earlier `GET` whose key had the same 32-bit hash, and later copied that one's reply without comparing the keys.
It was never released. Keys are now compared, and a unit test has two that collide.

An attempt to show it with real processes failed: 51 million pipelined `GET`s gave no wrong answer on the faulty build. The runs below did not show it either. So they say little about faults that rare.

## What was run

The recorded test's clients send short pipelines, so their batches are small. test_medley.py adds clients that fill them: three Redis connections with deep pipelines,
and a C++ program with 2,000 calls in flight. Each is the only writer of its keys, so every answer can be judged at once. The usual recorded clients and their checks run beside them.

Faults overlap at random: kills, freezes, clean stops, cuts, lost packets, held connections, splits and moves, an old or empty disk while another copy lags, a drain, and a crash of everything.
The upgrade starts on 0.4.1, with a client of each library, and has faults between its steps.

| Cluster | Commit | Answers, C++ | Deep Redis | Recorded | Wrong |
| --- | --- | --- | --- | --- | --- |
| 5 memory nodes, `--ack disk` | 72f36377 | 333,000 | 327,000 | 21,000 | 0 |
| | 151e866d | 91,000 | 158,000 | 29,000 | 0 |
| The same under ASan | 6948bfcd | | 88,000 | 11,000 | 0 |
| The same under TSan | 6948bfcd | | 37,000 | 5,500 | 0 |
| 7 compute and 7 memory nodes, `--ack disk` | 72f36377 | 322,000 | 304,000 | 27,000 | 0 |
| | 151e866d | 105,000 | 185,000 | 37,000 | 0 |
| 5 memory nodes, `--ack memory` | 72f36377 | 311,000 | 364,000 | 20,000 | 0 |
| | 151e866d | 145,000 | 175,000 | 19,000 | 0 |
| Upgrade from 0.4.1 | 72f36377 | 748,000 | 274,000 | 32,000 | 0 |

Each row is one run, and counts successful calls. The sanitizers reported nothing. The recorded test's `witnesses.py`, `tides.py` and `stuck.py` passed one seed each on 72f36377.
On 151e866d, the upgrade and two more runs were stopped for lack of time before their answers were judged. The later changes to the product, up to e5c31975, were only read.

test_any_two_disks.py puts back or empties two of five disks, amid other faults. In 12 seeds, on two earlier builds, each key was right or refused.
With four disks and etcd's folder put back, which no promise covers, the test does report the loss.

Three early runs of `test_medley.py` failed by mistakes of the test itself. Its keys lay in a recorded interval, it started memory nodes before etcd, and it took an old node's `ERR` for `ADDBY` as a violation.
The machine was heavily overloaded, so waits were not judged.

## Which promises that covers

| Checked against the record | Not checked |
| --- | --- |
| No acknowledged write is lost, and reads show the last one. | Every bound on waits or rates |
| A write lands once at most, never after `BUSY`, and not late after `UNKNOWN`. | Overload, full pools and disks |
| A pipeline's commands on one key take effect in order, and each reply is its own. | The change feed |
| Transactions, guards, counters and range deletes are atomic in a group. | TLS and users |
| Reads across ranges and lasting snapshots show one instant. | Zones |
| All of that holds amid splits, moves, drains, restarts and an upgrade. | Recovery from a loss |

## The tests that changed with the code

No fault test was deleted. Two accept more than before: the audit below, and one that follows a narrower promise, as two silent memory nodes now [fence only their ranges](missed-copies.md).

Three had their timing or set-up changed and keep their assertions. The paused `DELRANGE` in `test_fencing.py` no longer shows that its first range was erased before the pause.
A disk limit in `freeing_test.cc` was halved. The recorded faults of witnesses got `--replace-after=1h` after a failure, as they assume that no copy moves.

The simulator's audit of marks [was changed](bugs/the-auditor-overlooks-a-failed-replicas-mark.md) after seven seeds failed. It now accepts the mark of a replica that fails before etcd answers, and is stricter for a healthy one.
That matches what a mark promises. It was read, not run.

These were loosened. None tests a fault's effect on data. Another developer (a model) later ran each in its old form.

| Test | Change | Outcome |
| --- | --- | --- |
| `RecentKeys` | It allowed 10 false hits, not none. | It has none, and is as it was. |
| `replica_balancer_test.cc`, the uniform load | It was smoothed after a failure. | The old load passes again, and is back. |
| `slow_nodes_test.cc` | A slow node takes 45 ms, not 15, and the waits are longer. | The bound was [raised on purpose](shares-and-surges.md#slow-nodes), from 8 ms to 20. A new test has 19 ms stay and 22 go. |
| `Planner.NorDoAscendingKeys` | It allowed 40 ranges at first and 2 more later, not 8 in all. | The planner has got worse: it makes 33, which were not joined in 18 minutes. The test now allows those, and none later. |
| `ReplicaBalancer.CopiesDoNotChaseADriftingLoad` | It counted only from the 15th second. | Likewise: 82 of 360 copies move in the first 8 s, where the old bound was 9. The test now bounds those too. |

The last two old bounds cannot stand beside the goal that a surge be over within 300 ms. Both loads keep each key busy for a second, and so begin as a surge does. The known issues list the cost.
