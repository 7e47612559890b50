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
