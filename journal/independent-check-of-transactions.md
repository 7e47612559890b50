# An independent check of transactions and the secondary

A reviewer (a model) that had written none of the code read what changed after commit 5e72831f, and then recorded clients under faults. It found four defects, all by reading, and showed each with a test. The runs found none.

## The defects

None was released. Their authors fixed them, and the reviewer read the fixes.

| Defect | Cause | Test |
| --- | --- | --- |
| A Redis write across groups that the network had held landed on a later write. | [The port's silence](missed-copies.md) was judged by the home's replicas alone, and only a part's range needed the two silent nodes. | `AbandonedWrites.NorOnAPartOfATransactionWhoseHomeIsInReach` |
| A transaction that only read a key with 720 hours to live erased it. | The home judged a part's deadline by its own range's time, which wrong clocks had once moved ahead. | `AHomeWhoseTimeIsAheadEndsNoKeyOfAPart` |
| An acknowledged `SET … EX` in a transaction was gone at once. Alone, it got `BUSY`. | The part's time was ahead, and the home did not know. | `APartWhoseTimeIsAheadDropsNoAcknowledgedKey` |
| A secondary was promoted without keys that its backup had. | A range was recovered amid a shared first load. The next process to start carried the same phase to it, which cleared its mark. | `test_a_recovery_amid_a_shared_load_is_mended` |

The first three have one shape: a rule that asks a range something asked only the home. They were found by listing every such question of the write path. The others were already asked of the parts: uses, floors, levels, phases, bounds and room.

The first fix has a price. While two memory nodes that any range needs are silent, a Redis write across groups gets `BUSY` in every range if another connection has used its keys since. To end that, a vote would have to say for how long its range has had a quorum without those nodes.

## Smaller things

- **A part admits a transaction by its Prepare, which has no values.** With 24 writers of 900 kB, a part's disk went on to 42 MiB of a limit of 64 MiB, where plain writes were stopped at 32. Reads and deletes went on.
- **A proxy or C++ program of 0.4.1 knows no batches.** By reading, its feed marks each group's share of a transaction as an end.
- **`test_transfers` with named seeds could not pass under `--ack disk`.** Its split brain left the owner two copies and no etcd, which is a documented limit.
- **The upgrade in `test_medley.py` took the refusals of transactions across groups for violations.** They now count as writes that must change nothing.
- **Folders of 0.5.0 that `tests/released_folders.py` has packed need an operator's word to start,** as etcd is filled anew. That holds for the program that wrote them too, so `test_upgrade.py` must expect it of this release.

## What was read

- Transactions: the coordinator, locks, escrow and the write path; the client's turns and the port's order; reads, holds and the feed's batches; rights, watches, expiry, purges and levels.
- The secondary's phases, loader and promotion.
- Compression, the flush and merge shortcuts, the journal's frames and the retry table.
- Freeing, postponed claims, forgotten copies, backdated verbs and the choice of witnesses.
- The changes to fault tests and checkers.

The planner's choices, the Spin models, the containers and the benchmarks were not read.

### Two proofs

[Two promises that exclude each other](missed-copies.md#two-promises-that-exclude-each-other) holds, with one assumption that it does not state: the port learns nothing by probing its client. In the partition a probe would go unanswered.
[Births](births.md) rejects probes, as a relay answers them. The sentence that every partition fences the port for all that its other side can write was false until the first fix above.

The argument about [clones](histories.md#what-is-left) holds.

### Tests that changed

The simulator's checker asks less in four places, each of which follows a stated promise. An overdue write may be refused behind one that was overtaken. Writes across groups keep their order only within a party. A batch of the feed has no order inside it. A recovery excuses all groups that a transaction has linked to its keys.
The tests of slow nodes follow a new design, and allow more time in two places. `StoppedClocks.TwoDoWhileTheThirdIsSilent` now asserts a limit that was an open bug. Of the others that were read, none is looser.

Two late changes excuse a refusal, and no answer. An overdue `EXPIRE` may be overtaken, and success is demanded only once the ports have had one fresh answer after the healing. A third prunes the search for an order, and so cannot accept more.

## What was run

test_crossings.py is new. Four connections send pipelines of up to 60 commands and transactions across four ranges, and each reply must be that of one command after another.
Transactions also move money among shared accounts, and prolong keys that live for milliseconds. A reader of the feed and a secondary must conserve that money, and end with the primary's rows. Nodes of both clusters are killed and frozen, and ranges move and split.

The machine was overloaded throughout, so up to a half of those commands got `BUSY`, and no run says anything about waits.

| Run | At the commit | Result |
| --- | --- | --- |
| `test_crossings.py`, seeds 11 to 13, without short lives | Close a turn's records and batches once | Passed |
| Purges of values that homes held, and 256 snapshots on a secondary | The same | Passed |
| `test_abandons`, seed 41, disk | Describe the dated close, and keep a share cut off for 45 s | Passed |
| Transactions at their limits, and on full disks and pools | The same | Passed |
| `test_transfers`, seed 41, disk | The same | Stuck in the split brain above; not judged |
| The rolling upgrade from 0.4.1 in `test_medley.py`, seed 42 | The same | Failed on the refusals above, and passed once it expected them |
| Folders and a dump of 0.4.1, and of 5e72831f | The same | Opened whole |
| `test_crossings.py`, seeds 21 and 22 | Say what transactions mean for pipelines and snapshots | Passed |
| `test_medley.py`, five memory nodes, seed 43, both modes | The same | Passed |
| `test_crashes` (disk) and `test_witnesses`, seed 45 | The same | Passed |
| `test_tides`, seed 45, disk | The same | Not judged. In one fault the surge split ranges, but not at the keys that the test awaits. The cause was not found. |
| `test_crossings.py`, seed 51, and `test_transfers`, seed 52, disk | Keep GCC 12 from crashing on a range's report | Passed |

Only the last row has the first three fixes.

## What was not reached

- `test_power_cuts` and a sweep of 4,000 seeds of the simulator were begun, and stopped without a result.
- The other recorded tests, `test_any_two_disks.py`, TLS and the sanitizers were not run.
- Transactions across groups went through the Redis port alone. The C++ client ran only the single groups of `test_medley.py`.
- Users' rights were read and not run, and so was `weir init --clone`.
