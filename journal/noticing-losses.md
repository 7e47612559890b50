# Noticing losses

## The problem

[The voting rule](who-may-vote.md) lets a node that holds nothing of a range prove that it never had it, by its life. That is only as
good as the node's knowledge of its own losses. Reading the code showed three that it missed. Each has a test in
`tests/test_noticed_losses.py` that fails on 13947fe.

| Fault | 13947fe |
| --- | --- |
| Both files of a checkpoint are missing | The start deleted the range's sorted files as strays. |
| Old data folders beside current journals, with the range's last writes trimmed from those | The ranges did not close. |
| The mark in etcd cannot be read, or etcd lost it while the node was idle | The node started as if there were no mark, and did not write it again. |

The opposite error is as bad. A false alarm after a power cut would be raised on every node at once, and close every range.
So each piece of evidence is written only after the thing that it vouches for is durable.

## A list of ranges

The list is in the life's file, so one atomic write draws a new life and records which losses that life allows for. Without the second
part, a lost tombstone would end the life at every start, since nothing ever saves it again, and the node would never resume.
The price is two more small files written after a range's first checkpoint, with 8 bytes for each range.

## Tying the data folder to the journal

| Option | Why not |
| --- | --- |
| Call a checkpoint old if it starts below the journal's trimmed start | Every idle range's does. |
| Stamp the data folder with the offset before each trim | Trimming would need room on the data disk, and it is what frees room when the disk is full. It also misses imports and tombstones, which are not in the journal. |
| Number the saves, and keep the highest number in the journal | Saves end out of order, so a disk can have the tenth and lack the ninth. |
| A receipt in the journal for each checkpoint, and never trim the latest | A full journal waits for a trim, which would wait for the next receipt to be written. |
| Receipts, with the latest kept in `extent` (chosen) | `extent` gets a new version. It is saved before every trim anyway, so no sync is added. |

The first four were weighed on paper. Each part of the result was then removed by itself, and `recovery_test.cc` failed each time:

| Without | What happens |
| --- | --- |
| The list of ranges | Missing checkpoints pass. |
| The list of lost ranges | A second loss of the same kind passes, or the first ends every later life. |
| Receipts for checkpoints | An old data folder passes, and so does an empty one beside an untrimmed journal. |
| The note in `extent` | An old data folder passes once the receipt is trimmed. |
| The life in receipts | A data folder brings an ended life back. |
| The previous life in the life's file | A power cut just after a new life is a false alarm. |
| Clearing that when the folder is old | A power cut during the start that noticed it hides the loss. |
| The journal's end in the record of a clean stop, as a lower bound | An old journal passes, if etcd has lost the mark. |
| The same, as an upper bound | Under `--ack memory`, an earlier stop's data folder hides a crash. |
| Taking a stored life as proof of a journal | An empty journal passes before the first checkpoint. |

One case is left to the mark in etcd: after a crash, a journal from earlier in the same run, beside a current data folder. Each range is then
as it was at some earlier moment, which is what an old whole disk gives too.

Under `--ack memory` the journal skips entries that are trimmed before their turn. On a node with no replicas that could be the gap entry
itself, so that every later start would find the same gap and end its life again. Entries for range 0 are now always written.

## An unreadable mark

It could stop the start, or count as a loss. Whatever makes one mark unreadable is likely to do so for all, and losses on all nodes close
every range until someone accepts the loss of data. A refused start costs nothing once the cause is gone, so the start is refused.

## False alarms

The simulator fails a run in which a node's life changes though no fault can have cost it anything. The first version of that check failed
57 of 5,000 seeds. The six that were traced had a real old disk, and a crash within microseconds of the start that noticed it. The gap entry was
not durable yet, so the next start rightly noticed the same loss. The check now allows that until the journal has committed
something. With it, 5,000 seeds passed, in which starts noticed 15,544 losses and resumed 18,275 times.
