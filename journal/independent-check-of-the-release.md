# An independent check of the release

A reviewer (a model) that had written none of the code listed the promises, read what changed after commit 5e72831f, and recorded clients while nodes failed under load.
It follows [the check of transactions](independent-check-of-transactions.md), and began with what that had not reached.

## The promises, and what met each

| Promise | Met by |
| --- | --- |
| An acknowledged write survives one compute node's crash plus one memory node's, and under `--ack disk` that of all nodes. | The recorded crashes, and the medley |
| A read returns the last acknowledged write. A key's writes keep their order, and land at most once. One that got `BUSY` never lands. | Every recorded run; the deep clients of both interfaces |
| A replaced owner's late writes never land, and neither does a write that its client gave up. | The recorded partitions and abandons |
| Scans, snapshots, dumps and backup points show one instant. | The recorded chain and bank |
| Transactions across groups are strictly serializable, and end as those within a group do. | The recorded transfers; `test_crossings.py`; `test_twins.py`; the deep C++ client |
| One node's failure causes no `UNKNOWN`. | The recorded faults that are marked so; the deep C++ client under single faults |
| Under overload, writes are slowed or get `BUSY`. | The recorded overloads |
| The feed gives each change once, and no batch has half of a transaction. | The recorded bank; `test_crossings.py` |
| A secondary shows whole points, and a planned switch loses nothing. | `test_crossings.py`; `test_secondary.py` |
| A cluster of 0.4.1 upgrades one node at a time. | The upgrade in `test_medley.py` |
| A user reaches only its keys, also across groups. | A script, at a compute node, at a proxy, and at the owners behind a proxy with `--user` |

## Two new checks

**Twins.** The checkers know only some commands, and a home evaluates any of them from its parts' excerpts. So `test_twins.py` sends each random script twice: to keys of one group, and to keys of three ranges.
All replies, values and deadlines must agree. It needs no model of the commands. With a delivery's deadline left out of the product, it failed.

**The C++ client across groups.** A fifth of the keys of `tests/deep_client.cc` now have a twin in another range. Each write appends to both, with either as its home, and each read takes either. The two must behave as one key.
With a lookup's wait for locks left out of the product, it showed a stale value within five seconds.

## What was found

**A write that its client had given up landed on a later one.** It was part of a long pipeline whose replies were lost. The port counted a reply as progress once it was written, so the dead connection's writes never grew too old.
That was found by reading. An aimed test showed it in 8 of 8 tries, and in 0.4.1 too. [It is fixed](redis-window.md#only-replies-that-arrive), except behind a relay that acknowledges replies, or with a full receive buffer. I did not reproduce those two.

**`weir backup` exited at its first transaction across groups.** Six of seven recorded runs failed, soon after owners had begun to refuse the feed's readers of 0.4.1. A call that is encoded before its handshake leaves out the newer fields, so a new reader looked old.
By reading, the same hole had let a new reader show half of a transaction. Such a read is now sent again. The other fields that a request can lose so have safe defaults.

**`weir promote --at-least` succeeded at an earlier point** if a promotion was already under way or done. That was found by reading, and is fixed.

**A part that is stuck could hold up its lane's intake of transactions.** That was found by reading. What remains of it is among the [known issues](../docs/known-issues.md).

**`UNKNOWN` during an upgrade.** By reading, too: until an upgrade is finished, a write across groups whose owner fails gets `UNKNOWN` in place of its refusal. The next owner cannot rule out that the last one knew the higher level.
The write changes nothing. That is the likely cause of 145 and 93 such answers in the upgrades with seeds 61 and 81, where the old client had none.

### The tide that was not judged

`test_tides` with seed 45 had once waited in vain for its splits. The test was wrong.

Its surge repeats each `GET` four times in a pipeline, and the port merges those. So of 25,000 a second the owners saw 7,600, and a third of that came to the chain's range. That is enough for one split, and not for a second.
The planner cuts in the middle of the load, which is between the surge's two sets of keys, and that is where the recorded keys lie. A probe showed the cut at `snapshot/3/34`, while the test knew only cuts that begin with `snapshot/3!`.

My first guess was a machine too slow for the surge. At 9,000 and 14,000 a second the probe did get too few splits, but at the keys that the test awaits.
The test now counts any cut with the prefix, and so also demands that such a cut is joined again.

## Tests that had changed

| Change | Verdict |
| --- | --- |
| The simulator's search looks ahead for conditions. | It only gives up branches. An order is still accepted only after all its steps have been replayed, so a mistake here could raise a false alarm, but hide nothing. |
| `DiskBudget` expects 256 MiB of journal where it expected 150. | That is the new rule, and [space](../docs/space.md) states it. The old expectation is kept for a node that is not busy. |
| Tests of full disks and of damage write random values. | The sizes and assertions are the same, and zeros would have filled no disk. Damage to a compressed file has a test of its own, of one flipped bit. |
| The simulator's checker excuses [a refusal under two wrong clocks](checking-transactions.md#a-refusal-that-the-simulator-did-not-know). | The write must still never land. It does not check that the call met a deadline, so a needless refusal under such clocks would pass. |
| The release's other changed tests: of abandoned writes, lease periods, recovery, standbys, intents and fences | None accepts a wrong answer. |

I loosened one test myself. With seeds given, `test_overloads` demanded a continuous backup without gaps, though [full disks drop the feed's log](../docs/feed.md). It now runs none. Its dumps and its other checks remain.

## What was run

| Run | At the commit | Result |
| --- | --- | --- |
| `test_twins.py`, 1,500 scripts | Remove two profiles that were committed by mistake | Passed |
| Rights across groups; empty, longest and oddly braced keys; values at the limits | The same | As documented |
| The upgrade from 0.4.1 in `test_medley.py`, seed 61 | The same | Passed |
| The deep C++ client under 35 single faults | The same | 611,039 answers, 59,778 of them across groups. None was wrong, `BUSY` or `UNKNOWN`. |
| `test_tides`, seed 45, disk, three of its faults | The same | Passed |
| Folders of 5e72831f, stopped under both settings of `--ack` and killed under `disk`, opened in place | Give the recorded tests six cores under ASan too | Whole |
| Recorded, seed 71: abandons, partitions, stuck and overloads (memory), two lost (disk), `test_crossings.py`. Seed 72: transfers (disk, TLS), and the upgrade | Send a read of the feed again if it left before its handshake | Passed; the overloads only after the change above |
| The upgrade from 0.4.1, one node at a time under the recorded check, seed 81 | Record why transfers collapsed past their peak, and what the intake gains | Passed |
| Recorded under `--ack memory`: transfers and the medley of five (seed 81); partitions and overloads (83) | The same | Passed |
| Recorded under `--ack disk`: abandons (82); crashes, rebalances, damage and the medley of five (83); transfers (84) | The same | Passed |
| The recorded witnesses (83), `test_crossings.py` (81) and `test_twins.py` (83) | The same | Passed |

Those last 14 runs were of the release's product code. Each had one seed, and two to four cores of an overloaded machine, so they say nothing about speed.

## What was not checked

- The sanitizers, the simulator's sweeps, the Spin models, and separate machines.
- The other recorded scenarios, such as power cuts, cold crashes, any two disks, replacements, absences and backups, and `test_tides` in full.
- Going back in an upgrade, and `weir init --clone`.
- The deep C++ client under single faults, and the folders of 5e72831f, on the release's code. Both ran only at the earlier commits above.
- Parts of the leases and of the control plane were not read.
