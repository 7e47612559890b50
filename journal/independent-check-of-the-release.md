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

`weir promote --at-least` succeeded at an earlier point if a promotion was already under way or done. That was found by reading.

By reading, too: until an upgrade is finished, a write across groups whose owner fails gets `UNKNOWN` in place of its refusal. The next owner cannot rule out that the last one knew the higher level.
The write changes nothing. That is the likely cause of 145 such answers in the first upgrade below, where the old client had none.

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

## What was run

| Run | At the commit | Result |
| --- | --- | --- |
| `test_twins.py`, 1,500 scripts | Remove two profiles that were committed by mistake | Passed |
| Rights across groups; empty, longest and oddly braced keys; values at the limits | The same | As documented |
| The upgrade from 0.4.1 in `test_medley.py`, seed 61 | The same | Passed |
| The deep C++ client under 35 single faults | The same | 611,039 answers, 59,778 of them across groups. None was wrong, `BUSY` or `UNKNOWN`. |
| `test_tides`, seed 45, disk, three of its faults | The same | Passed |
