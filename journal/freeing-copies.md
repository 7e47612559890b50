# When a copy may be freed

**Problem.** Four paths freed a copy or part of one, and each had its own test of whether that was safe.

| Path | What it asked | What it missed |
| --- | --- | --- |
| The end of a join | Nothing: the range below had committed | That the rows might be in memory alone, on two nodes, or split off again and lost |
| `Burial` after a take-over | Whether owners served the keys | How many copies they had, and damage |
| `Evict` and `WriteOff` | The planner's last survey | Damage that no node had found, and all that happened after the survey |
| A refill from a checkpoint | Whether one later copy was in an inventory | Unknown damage, and that a catch-up from the log drops keys too |

Five bugs had been fixed in these one at a time. Reading the code gave three more leads, and two known issues were open. We wrote ten scenarios
(`src/testing/sim/scenarios/freeing_test.cc`) before any fix, and all ten failed:

- A sealed copy was freed when the range below had split at the same key again, although the new upper part was away.
- Under `--ack memory`, all three copies of a joined range were freed while no journal had the join record. A power cut then takes rows that had long been on disk.
- A node that missed two splits was given the middle range first. The split in the lower range's log then made no copy, and the top keys were dropped.
- A refill, and an eviction, dropped the last good value of a key that was damaged unnoticed in all later copies.
- A copy that missed a join, and one that a recovery had drawn on, stayed for good once their peers were gone.

**The rule.** `quorum::Freeing` is a pure function: each key must be in enough later copies. `owner::FreeingCheck` gathers its evidence for all four paths.
It confirms the keys' owners, takes all inventories, has the later copies read those keys from disk (`Verify`), and then confirms and looks again.
`Verify` also waits for the journal. The planner only asks; it no longer judges.

**Three copies do not fit every case.** We wanted one number, and found two cases in which three would do harm.

| Case | Number | With three |
| --- | --- | --- |
| A left-over copy | 3 | |
| One whose disk has no room for another of its size | 2 | After a recovery on a disk that is over half full, the third copy waits for room, and the old copy for the third. |
| A member that must drop upper keys to catch up | 1, and no owner | With three nodes, one that missed a split and one that then dies would close the lower range. That is one fault. Short of that, it would trade the third copy of current keys for one more of old ones. |

Both come from reasoning. We did not build the variant with three everywhere.

**Old copies now wait, so they must wait quietly.** A copy that no lease covers is offered to a lane about every 80 ms, which fences it, and for a sealed one also takes over the range below.
That used to last only while keys were unserved. Now it would last for as long as a node is down. So the burial holds the range's lease while it waits, and looks again each second.
We considered a mark on the replica that stops the offers, but it needs a time limit of its own, whereas a lease ends with its lane.

**Pacing.** A check that a quorum waits for is not paced. Our first version decided that only when it asked, so a range that lost its second copy during a paced check stayed closed until the check ended.
The owner now starts again, as it does for a paced copy. Paced checks take turns on each node, the latest first, so that one of all keys holds up no other.

**A wrong guess.** The open bug's note said that a lone copy stayed because a take-over buries only after hearing all members. Removing that condition did not free it. No take-over ever began, as a lane acts only on
offers from most of a range's replicas. One offer is now enough if the route shows a later range with the first key. The condition could go too: it guarded a split that the copy had not applied, and the rule now covers those keys.

**Two wrong tests.** The first scenario with damage flipped a bit on one node after another, and failed with the fix as well. Most likely the first node was repaired before the second was damaged.
The next version passed without the fix: on three nodes the returning one also copies the upper part, which can find the damage first. The upper part now has nodes of its own, and the scenario fails
if the reading is taken out (`later-copies-read` in `scripts/rules.toml`).

**What the sweep found.** Two of about 4,000 seeds failed. In one, a sealed left-over was barred by a later left-over with the same first key, so its take-over never ended; it now begins a burial too.
In the other, the auditor objected that a buried copy had not applied a split. The upper part had long been joined, and all its keys had three copies. The auditor now objects only if the upper part still counts on that node.
The rule also hides two older ones: seeds no longer fail without `bury-applies` (0 of 1,500) or `free-after-commit` (0 of 4,000).

**Cost.** A move reads its range once on each of the three members before the old copy goes. Four bytes of that count as one against the node's 128 MiB/s for copies. A join reads only the blocks with the joined keys.
A lost checkpoint has the whole cluster read. While a cluster of three has a node down, left-over copies stay.
We chose not to remember what the scrub or an import has read lately: it would save most of a move's reads, but the check would again trust files that may have been damaged since.

**Limits.** The check comes before the freeing, so copies that are lost in between are not noticed. No order of steps avoids that: the same losses a moment after the freeing do the same harm.
A split that a replica gets from its owner's stream is not checked, which matters only if the node has copied the upper range in that moment.
A failed copy of a joined range stays until its node restarts, and purges fail meanwhile: `OpenBugAFailedCopyOfAJoinedRangeFailsPurgesUntilItsNodeRestarts` in `purges_test.cc` shows both.
No fix was tried. Such a copy saves no checkpoint and applies no log, and freeing it takes both, since a split in its log must first make its child.

**Tests.** `src/testing/sim/scenarios/freeing_test.cc`, `src/protocol/quorum/freeing_test.cc`, `tests/test_missed_splits.py` and `tests/test_missed_joins.py`.

## Tried and undone: no join beside a silent copy

An idle owner goes on calling a paused copy caught up, so the planner can begin a join beside it. e644397 had the planner wait until all six copies answered its survey.
A node can pause just after a survey, so the protocol must cope in any case, and with the rules above it does. The condition only made that state rarer and harder to test, so it is gone.
