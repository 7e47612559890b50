# Repair and catch-up

[docs/repair.md](../docs/repair.md) says how it works. All timings are from a 32-core machine with one disk, which other
work kept at a load of 25 to 65, so they show causes and not what the store can do. Each is one run.

## Damaged files are rebuilt by keys, not replaced

Before, a merge that met a bad block took the replica out of service, and a missing file lost the range at start. Two such
replicas closed it, although every key was still there.

| Option | Why not, or why |
| --- | --- |
| Copy the bad block or file from a peer | Replicas flush and merge by themselves, so no peer has that file. |
| Import a peer's checkpoint | Needs one wholly intact peer, and the owner, to avoid holding less log than before. |
| Patch only the damaged keys into a new run | The block may have held tombstones, so every older run would need rewriting too. |
| Rewrite all runs, each page from whoever can read it | Chosen. It costs one full merge, and works with all three damaged. |

Only the last was built. A peer's files stand at a later position than the damaged ones, which takes two rules. The peer
leaves out versions above the asker's position: a flush meanwhile may drop a tombstone for a key that no older run held,
and the rebuild would revive it. And the result waits until flushes and the floor have passed the peer's position.

With damage added, the simulator passed 20,000 seeds, with 2,886 repairs in the first 10,000. But in 4,000 seeds it did not
notice the removal of either rule's first half (the version limit, the wait for flushes), nor of the journal's gaps; each
has a test of its own. Without the flush that a peer makes on request, 101 of 3,468 seeds failed.

At first a split threw a waiting rebuild away. With 2 MiB ranges under load, splits came faster than the floor moved, and
a repair took 27 to 103 s. Both parts now inherit it.

## A gap in the journal is not a tear

Replay ended at the first bad frame, and the replicas looked as if they had lost nothing. Calling every bad last frame
damage would close all ranges after an ordinary power cut. So a frame counts as lost only on the word of something written
later. That leaves the last commit, for which nothing later exists; a marker after each commit would double a lone
client's writes. The frame's checksum became a CRC instead, from which one wrong bit can be found and mended.

A gap counts where a start noticed it, not where it lies, or an earlier rejoin would clear it. The mark in etcd needs no
identity for the disk: a node that starts below its mark goes on from the mark, so offsets only grow.

## Checkpoints have two copies

A checkpoint holds the range's state and promise, which no peer can return without the owner. One bad sector on two nodes
would have closed the range. The second copy costs a small write and two syncs for each flush or merge.

## Catch-up

A memory node was killed under load, wiped and started again, with 4 million keys and pools of 4 GiB.

| Run | Healthy after, s | Copied, GB | Worst write, ms | Lookup p99, ms |
| --- | --- | --- | --- | --- |
| 300,000 writes/s, `--ack disk` | 14.6 | 2.4 | 42 | 2.5 |
| The same again | 14.2 | 2.9 | 78, before the kill | 2.6 |
| 300,000 writes/s, `--ack memory` | 15.7 | 3.3 | 20 | 2.6 |
| One range of about 2 GiB, 150,000 writes/s, first try | 47, after the load had ended | 5.4 | 332, and as bad before the kill | 8.1 |
| The same, following the source's log | 17.2 | 2.7 | 48 | 4.1 |

The large range did not converge because a copy stopped at the owner's old target. The owner then chose a source at random,
and the other peer had not kept the log. These runs had a pace of 200 MiB/s, which was [lowered later](sharing-the-disk.md#while-copies-are-replaced).

## Copies that started over for as long as the load lasted

`test_cold_crashes` has 16 MiB for logs, memtables of 64 KiB and 25 to 55 ranges. It often waited in vain for a minute, and the docs blamed a
busy machine. At 121896b it failed with seeds 58207 and 73141 in `memory` mode, at a load average of 50 to 110 on 32 cores. Each time two
ranges were left, and the pools were only 30 to 53% full. So neither the pace nor a lack of room explained it. A build that logged each step
of a catch-up showed two faults, which feed each other.

| Seen | Cause | Fix |
| --- | --- | --- |
| Nine copies did nothing for 9 to 10 s after their imports, and then all went on within 0.3 s. | An imported copy takes no records until it has saved a checkpoint, which needs a flush, if only of nothing. Flushes went largest first, two at a time, and some other range always had a full memtable. After 5 s of silence the source lets the log go. | A flush that a checkpoint or a repair waits for goes first. That includes both parts of a split. |
| One range imported at 41, 43 and 46 MB of log, though its target was 40. | A copy follows its source past the target. When the source had dropped that log, the copy took another checkpoint, although the owner keeps 32 MiB from the target on. | Past the target it ends the sync, and the owner sends the rest. |

The second fix alone would have undone the one for large ranges above: an owner that has not kept the log starts another sync, and chose its
source at random, so half the rounds would copy every file again. A follower now keeps its source until something fails.

`AnImportedCopyIsFlushedBeforeFullMemtables` and `ACopyCatchesUpUnderLoadThoughItsSourceCannotKeepTheLog` each fail without the fixes.
On real processes the fixes were measured only together. Release 0.1.0 has the same code in both places; it was not run.

| `test_cold_crashes` | Load average, start and end | Result | Longest fault with its recovery, s |
| --- | --- | --- | --- |
| Before: `memory`, 58207 | 22, 88 | Not healthy in 60 s | |
| Before: `memory`, 73141 | 22, 88 | Not healthy in 60 s | |
| Before, with the logging: `memory`, 58207 | 77, 113 | Passed | 60 |
| Before, with the logging: `memory`, 73142 | 101, 123 | Passed | 32 |
| After: `memory`, 58207 | 43, 100 | Passed | 18 |
| After: `memory`, 73141 | 118, 107 | Passed | 25 |
| After: `memory`, 73142, on 8 cores beside 24 busy loops | 48, 90 | Passed | 64, for `old_disk`, which waits twice |
| After: `disk`, 58207 | 117, 69 | Passed | 16 |
| After: `disk`, 73141 | 65, 48 | Passed | 16 |
| After: `disk`, 73142 | 94, 91 | Passed | 31 |

Two earlier checks of all the promises had led here. Neither found a wrong answer.

| Commit | Seeds | Passed | Failed | Unfinished |
| --- | --- | --- | --- | --- |
| 34e7635 | 73141 and 73142 | 23 | 2: `test_cold_crashes` in `memory` mode was not healthy in 60 s | 31 |
| 121896b, at a load average of 150 to 300 | 58207 | 23 | 4: `test_cold_crashes` and [`test_tides`](recorded-joins.md#a-surge-that-was-none), in both modes | The power cuts |

One of the failures at 34e7635 also had two full pools, and writes were refused even while no node had failed. That state did not last in any of the runs above,
so they do not show that the fixes cure it. A machine that cannot flush the test's load is still not healthy.

The next check, of 4b782fe with the fresh seeds 14509 and 14510 (TLS), ran on 28 virtual machines of 8 cores, two runs on each. All 56 runs of
`test_promises.py` and `test_refused_reads.py` passed, and none was skipped. Six of them first stopped before any fault, because the machines lacked
`libaio.h` for `slow_disk.cc`, and were started again with it. No other run was repeated.

| Of the runs that report their faults | |
| --- | --- |
| Faults | 474 |
| Calls answered during them | 8,657,721: 8,592,626 `OK`, 35,912 `EXPIRED`, 28,907 `BUSY` and 276 `UNKNOWN` |
| Longest wait of a call | 11.5 s, in `reuse_a_clean_stop` |
| The four runs of `test_cold_crashes` | 248 to 338 s |
| The four runs of `test_tides` | 279 to 332 s |

These machines were not starved as the one above was, so this does not repeat the conditions of those failures.

At 1916f35, with the seeds 38261 and 38262, 54 runs passed and two failed. Both could not start the cluster into which a dump is restored: its port was in use. The tests
had assumed Linux's usual ephemeral ports, and those machines take theirs from 16384 on. The tests now read the range. The two histories passed offline, without their dumps.

At 20d9329, with 52733 and 52734, 55 runs passed. The other kept every promise, but failed as too mild: in `decline_lookups` no replica declined one. Other runs have had 2 to 294.
The cause was not found; a dump that fills the caches first is the guess, and eight runs of that fault alone all had declines. The fault now repeats its burst, five times at
most, until one is declined. The demand that one is stays.

At de4e858, with 67943 and 67944, 55 runs passed. `test_replacements` never got to its faults: it waited for a flush on `memory-0`, which had started late and so was
probably the spare among four nodes. It now waits for any node. The reviewer also found that repeated bursts wrote the same values, so that a stale answer could have
passed for a fresh one. Each burst now has its own.

## Restart

A start with a journal of 1.6 GB took 1.7 to 1.8 s, but made writes on the other nodes wait 80 to 91 ms, in three runs of
three. I blamed the flushes after the replay. The device's counters showed 850 MB discarded in one tenth of a second: the
journal's spare files, which recovery removed. Removing them in steps still gave bursts of 400 MB, and 43 ms. They are now
kept.

## A range that splits often was never repaired

`test_promises.py -k damage` timed out after 120 s in one run of six, and the others took 27 to 82 s. The rebuild was done
and inherited, but waited for the floor. A new owner holds the floor at 0 for 3 s, as it cannot know its predecessor's
readers, and the upper part of each split got a new owner. So a range whose upper part kept splitting never moved its
floor. The lane that splits a range does know its readers, and now hands them on. Eight runs then took 26 to 34 s, and each
of their faults 3 to 9 s. The test's scrub takes up to 2 s of that, and the floor up to 3 s.

## A repair that waited for a pin that waited for the repair

One seed in 10,000 had a node away, a damaged file on the second, and a third that had to copy from it. The repair waited for a snapshot's pin, whose
end could not commit without the third. I first blamed the floor, which stood still until a start record committed; that was needless without pins, but
not the cause. A replica that waits to install a repair now drops the pins that its log has ended, committed or not. Such a range still stays closed
until the snapshot's TTL is over.
