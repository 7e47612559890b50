# A node with one old checkpoint voted at once, and a write was lost

**Status: fixed.** An independent tester (a model), on leases and restarts, found it in 3 of 3 runs.

A range took a write while its third copy was stopped. Other ranges were then written until the journal had turned over. After a clean stop, one checkpoint file of that range was put back from an earlier time.
The node started, noticed nothing, and made a majority with the copy that had missed the write. The key read its old value under a healthy status.

## Cause

Only a receipt in the journal says how new a checkpoint must be. All but the node's latest went when the journal was trimmed, so the checkpoint of a quiet range had none.

Reading the code for the same mistake showed three more:

- The start overwrote the newer twin with the old file, and removed the sorted files that only the newer one named. It did so even when it then refused to run, and said that it had changed nothing.
- An old checkpoint overruled its range's archived removal mark, which brought a freed copy back.
- Only `node-life` vouched for the archive of removal marks, so the two could go back together.

## Fix

The node appends all its receipts again before the journal is trimmed past them, with one for the archive. A start compares a checkpoint with its archived mark. It mends twins and removes unlisted files only once the folders are approved.

| Not built | Why |
| --- | --- |
| The record of a clean stop lists each copy's position | It does nothing after a crash. |
| The newer twin wins | Both twins may be old. |
| `extent` lists all receipts | It would grow with the ranges, and a full disk must be able to overwrite it in place. |
| One receipt holds the sum of all offsets | A checkpoint whose receipt a crash has lost would make up for an old one. |

## Cost

A round takes about 48 bytes for each range. Rounds are 64 times their size apart, or a sixteenth of the journal's limit if that is less, and the journal is kept longer by that much. So they add about 1.6% to the journal's entries, by calculation.
Throughput was not measured.

## Checkpoints without a receipt

Release 0.2 issued no rounds, so the first start on its folders gave an old checkpoint its vote. A developer (a model) reproduced that.
From 0.4 a copy resumed its vote only if the journal has a receipt for its checkpoint, or reaches back to it. Otherwise it catches up first, as after a crash. So one old checkpoint lost no write.
The cost is that such ranges need all three members at the first start after 0.2.

## What that left

A journal without room is trimmed before the round is durable, and the round waits behind all that is queued. After a crash right then, an old checkpoint goes unnoticed.
Its copy has no vote, as after any crash. A write is lost only if its other holder is old or lost too, and the third copy lacks it. The same holds for two old checkpoints of 0.2, which nothing can tell from quiet ranges.

| Attempt | What it did in the test below |
| --- | --- |
| Trim only once the round is durable | The journal stalled for good after the first of eight writes, as only trimming gives it room. |
| Count a copy without a receipt as lost | A plain power cut cost the quiet copy at 92 of 124 points. Two such nodes would close their ranges until a loss is accepted. |

The journal's note is saved before each trim and needs no room. But it holds one receipt, and more would be a new stored format.

Since 0.5.0 the second attempt is the rule: such a node's copies are [unvouched](../old-disks.md), and the way out gives nothing up.

## Tests

`NoFilesThatAreOldOrGoneLoseAnythingUnnoticed` in `recovery_test.cc` puts back or removes every file of either half, and every two, after a stop and after a crash. It leaves out the superblocks, which `folders_test.cc` covers, and the feed's files.
Two tests beside it cover the twin and the archived mark. `tests/test_old_and_deleted_files.py` does the tester's steps on real processes.
`ACheckpointWithoutAReceiptIsUnvouchedUntilItHasCaughtUp` covers the folders of 0.2, and `ACrashOfAJournalWithoutRoomHidesNoOldCheckpoint` the full device.
