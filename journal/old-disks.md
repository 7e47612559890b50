# Missing evidence counts against a copy

## The problem

A memory node notices an old disk by records that are kept elsewhere: its mark in etcd, and the journal's receipt for each checkpoint. Up to 0.4.1, a record that was missing said nothing, and the copy counted like one that had merely crashed.
Two such copies on old disks then opened their range without acknowledged writes. Three known issues were this one mistake, and each had a test that was expected to fail:

- [etcd was wiped or restored, and the owner was silent](bugs/a-stalled-owner-misses-old-disks.md).
- [A checkpoint had no receipt](bugs/an-old-checkpoint-votes-at-once.md), after a crash on a full device or under 0.2.
- [Folders of 0.1.0](superblock.md#old-folders) had no receipts at all.

We had rejected the obvious rule twice, because the only way out of a closed range was to accept a loss. Instead the take-over waited without limit for the last owner, if any of three signs said that etcd had lost marks.
An independent tester (a model) then hid one of those signs, a fall in the marks' revisions, by restoring etcd with `--bump-revision`. The write was lost in 3 of 3 runs.

## The rule

A start that lacks a record begins a **doubt**, and the node's copies are **unvouched**. `quorum::Decide` counts them as lost. One such copy catches up by itself, and its log is still adopted if it is the best.
Two close the range until `weir recover --trust-disks`, which ends the doubt and changes nothing else. So the loss is no longer silent, and the way out gives nothing up. Nothing stops an operator who vouches for old disks.

It replaced `Mirror::CompareMarks`, `NoteLostMarks`, `MayHaveLostMarks`, the use of `started_unmarked`, the unlimited wait in `LastOwner` and its line in the status, and the special case for checkpoints without receipts in `Resume`.

## Where the state lives

It must outlast a restart, as a second start would find its own new mark. It must end for each copy as that catches up, and durably. And it must cover ranges of which the node holds nothing, since an old disk may be from before their split.
Only the last option was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Store the copies as forgetful, with a list of those that may be lifted | A real loss that is noticed later must leave the list durably, or the command would lift it. |
| A list of unvouched ranges | It is rewritten as each of thousands of ranges catches up, and says nothing of ranges that the node lacks. |
| One flag for the node, until all its copies have caught up | One left-over copy keeps it for ever. And a node without copies would lose it at once. |
| A new disk id | A split that the journal replays would make a forgetful copy, which no command could lift. |
| A field in the superblock or the checkpoint's note | 0.4.1 refuses both, so the rule would have had to wait for `weir upgrade finish`. |
| **One number in a file of its own, which every later boot id begins with** | Chosen |

Owners already write each member's boot id into the log, behind all that has committed. So a copy that has applied a boot id with that number has caught up since the doubt, and nothing is stored for each range.
The founders of a split answer the same question for a copy that is absent. A node with an open doubt has only 32 random bits in a boot id, so two of its starts share one with a chance of one in four billion.

An owner of 0.4.1 counts the unknown standing as lost, which is right. It does not know the doubt of an absent copy.

## Which evidence counts

| Sign | What it catches |
| --- | --- |
| No mark names the folders | A wiped etcd, also after a start on an empty mount point has left a mark |
| The mark is below the last that etcd confirmed | A restored etcd, if the disk is later than the backup |
| etcd's Raft index has lost its lead over the revision | `snapshot restore`, even to the disks' own moment |
| The mark names a doubt that the folders lack | The same snapshot, put back a second time |
| A checkpoint has no receipt | The other two issues. It makes the whole node unvouched, which spared a second kind of state. |

An independent reviewer (a model) found the third and the fourth in the design. For the third it measured revision 41 and index 44 before, 41 and 46 after a power cut, and 41 and 4 after a restore.

That sign must never raise a false alarm, since a power cut would then need an operator. The stored lead is an index less a revision that was read after it, so it is never too high. The start compares it only with a member that has reached the mark's revision, so that one is never too low.
Three members under load went through 20 faults: freezes, kills, kills of all, compaction with defragmenting, and replacement of a member. etcd 3.4.23 gave no alarm in 11,949 comparisons, and 3.4.16 none in 12,234. Another 64 met a member that lagged, for which a start waits.
No later release of etcd was tried. A second restore of an etcd that has hardly been written since the first may be missed.

## What the design got wrong

The design deleted the compute nodes' watch on the marks outright. But if etcd's folder and the disks go back to one moment, no memory node lacks anything, and only a compute node that ran throughout knows better. 0.4.1 stayed closed there, unless the revisions were raised.

So a compute node now remembers what the marks said. A process that began with less than the one before it had marked has an old disk, and the take-over marks its copies as lost. That needs no look at etcd after the restore, so it needs no wait either.

My first version compared only the last two processes, by their clocks. The reviewer lost the write in 3 of 3 runs by starting each node twice, where 0.4.1 stayed closed. The finding now stays, with the boot ids seen since, and a node that answers counts as the latest whatever its clock says.
The second version also compared how two processes had begun. The simulator, whose compute nodes see no marks, then closed ranges needlessly in 2 of 1,500 seeds. Now only a mark can accuse a disk.

I expected every cluster of 0.1 or 0.2 to need the command at its first start. Of the 21 released clusters in `tests/released`, one asked for it: that of 0.1.2 under `--ack memory`.

## Cost

- The command is needed after etcd loses its data or is restored while two memory nodes of a range are down, after a power cut on two full devices, and in each change of `--ack`, which empties etcd.
  Running nodes write their marks again within 2 s, so a wiped etcd beside them needs nothing.
- A regular mark that has moved costs two more sector writes and three syncs, every 2 s under load. Each regular mark also asks etcd for its status. Neither is on a write's path, and the marks that owners ask for cost no more syncs or calls. The effect on latency was not measured.
- Each compute node parses every mark, of which there are up to 2,000 a second while a memory node is away.

## What is left

If etcd's own folder and two disks go back to one moment, and no node that saw the later state answers, the range opens without the later writes. Every byte is then as after a power cut.
A memory node outside the range that kept its disk does see that etcd went back, and [now passes that on](hearing-the-memory-nodes.md).

A compute node that has seen a disk go back, and then misses all marks of one of that node's later runs, may count its copies as lost once more.

During a rolling upgrade, a memory node that still runs 0.4.1 knows no doubt, and a new compute node no longer waits for a silent owner on its behalf.

## Tests

`stalled_owner_test.cc`, `recovery_test.cc`, `etcd_recorder_test.cc`, `seen_marks_test.cc`, `tests/test_unvouched_disks.py` and `tests/test_stalled_owner.py`. The simulator's storms take marks away, from one node or from all: 1,157 of 3,000 seeds did, 158 needed the command, and none failed.
Its marks name neither folders nor doubts, so it puts back no disk from before a mark was lost. While it did, the auditor found an unnoticed old disk in 2 of 2,500 seeds.

## The simulator's mark

Once the storms took marks away, one seed of about 5,000 failed the audit. A node had started without its mark, and then came back on a copy of its disks from before that start, and counted as merely restarted.
A real mark carries the doubt, which unmasks that copy. The simulated mark dropped it. It now keeps it, and the audit is unchanged.
