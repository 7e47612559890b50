# Expiry and range deletes

## The problem

A ledger keeps each trip for a fixed time. Until 0.2 that took one `DEL` for each key: a third of all writes, each of which read its key first through the Redis port,
and left a tombstone for merges to carry down to the value.

Expiry is easy on one machine and easy to get wrong on three. If each replica judged by its own clock, a hedged read could show a key that the last read had missed, a
snapshot would change as it aged, and a join, which needs two replicas to give the same rows, might never finish.

## Time is a function of the position

The owner logs a rising **range time**, and a value is gone from the first time record that reaches its deadline.

| Where a read gets its time | For | Against | Verdict |
| --- | --- | --- | --- |
| The replica's clock | Nothing to log | All of the above | No |
| The owner passes it, and stamps, pins and the floor each carry one. This was [the plan](formats-of-0.2.md). | Replicas keep no list | A field in five messages and two formats, and each can be forgotten or mismatched | No |
| **The tree keeps the time records as a list of (position, time)** | No stamp, pin, floor or client changes. A read's position says everything. | A short list in each checkpoint | **Yes** |

The list keeps only the records that give some readable position its time, so it is usually one entry and one for each pin. A clear is the same kind of thing, a position from which some
values are gone, so one class, `store::Timeline`, serves both. A merge then needs no new rule: a record is dropped if no allowed read falls between its version and its end. An expired value must still hide older
ones, so it becomes a tombstone, which is dropped at once unless an older run may hold the key.

Files get the timeline only at a flush, and merges use no later one. Repair depends on that: it assumes that files have dropped nothing that is visible at their own position. An idle range therefore makes a flush with no memtable in it.

## When the time is logged

| Option | Cost | Verdict |
| --- | --- | --- |
| Once a second | A key is up to a second late, which breaks `SET … PX 100` locks | Only for space |
| Before every read | Reads become writes | Only for reads at a stamp |
| The owner hides what its clock has passed, and logs later | A take-over or an uncommitted `PERSIST` brings the key back | No |
| **When a reply shows a deadline that has passed: log, wait for the commit, read again** | Nothing unless that happens | **For lookups and one-page scans** |

A read of several pages or ranges cannot start again whenever it meets such a key: under steady expiry it would never end. So its owner logs the time before it names the position. Several ranges [must agree on that time](bugs/ranges-expire-apart.md).

## Whose clock

The first idea was to cap the owner's clock by the median of the replicas'. That misses half the problem. An owner whose clock is *behind* turns `EX 60` into a deadline that has already passed. So both
the deadline and the time come from the median.

At first the owner kept readings for up to 30 s, advanced them by its own clock, and voted for a replica that was away. [Both let one machine expire keys early](bugs/one-machines-clock-expires-keys-early.md), so it now asks each time. [An attempt to spare that](presumed-lives.md) was dropped. Since 0.5.0 the memory nodes [keep one steady time](steady-time.md).

## Range deletes

A clear is a write like any other, so it has a number, is retried, and applies once. The client sends one to each range in turn, and each outcome says where the next range starts.

The owner knows recent writes, counters and watches by the hash of the key, so a clear invalidates them all. Conditional writes that have already read a covered key are told that it is absent. Making the clear wait for them was the plan, and would
have starved it under a steady stream of such writes.

## What it saves

`weir bench` at 60,000 SETs a second on 300,000 keys, for 15 s after the keys had turned over once. One compute node, three memory nodes and the generator shared three cores of a busy machine, with files in memory. Each figure is one run.

| Interface | Shape | Nodes' CPU, s for a million operations | Merges wrote, MiB |
| --- | --- | --- | --- |
| C++ | `ledger` | 8.4 | 135 |
| C++ | `expiring` | 6.0, which is 28% less | 42 |
| RESP | `ledger` | 17.2 | 223 |
| RESP | `expiring` | 8.6, which is 50% less | 60 |

The aim was a third. A Redis `DEL` also read its key, so it gains more. The `ledger` run through RESP had too few cores to complete every operation, so its figure is the least certain.

Later runs on 32 cores and a disk, through the C++ client, with a million keys, show less. Each cell has three runs.

| Setting | `ledger` | `expiring` |
| --- | --- | --- |
| The default local cluster at 200,000 SETs a second: nodes' CPU | 17.7, 17.5, 18.3 | 18.3, 17.7, 17.6 |
| Bytes to disk for each of the user's | 8.5, 9.0, 9.4 | 7.4, 7.3, 7.2 |
| Flushes | 707, 702, 640 | 1,635, 1,149, 1,393 |
| Worst write, ms | 15, 33, 19 | 28, 53, 41 |
| One lane on each node and one compute node, offered 250,000: nodes' CPU | 8.9, 9.0, 9.6 | 6.5, 6.9, 8.1 |

So lanes with time to spare save no CPU, and a fifth of the disk's bytes. We guess that their cost follows their turns and not their writes. The doubled flushes and the worse waits were not traced.
Saturated lanes save 23% by the medians. That is a weak figure: the machine was short of CPU, and both shapes had 9% to 31% of their SETs refused. The aim of a third is not shown for the C++ client.

Only 1% to 3% of the flushed bytes were dropped unread. This load has four hot keys that never expire, and one such value in a file means that a sweep must read it.

## Wrong guesses

- **That a file's lowest version tells when a clear can be forgotten.** A merged file keeps older keys on both sides of the interval, so it would hold the clear for ever. Each file now says up to which version clears were applied to it.
- **That a clear can go as soon as no file needs it.** A merge that began earlier brings back the records of a file that has since been dropped. So does a rebuild from a peer, and an index that a split froze still finds flushed entries. All three now hold clears back.
- **That a lookup sees a committed time record.** A replica may answer from short of the commit point if the key has had no write since, so the second read showed the key again. That slack now ends at the last time record.
- **That the policy for idle trees would flush.** It looked only at trees whose memtable held something, so files that expired later stayed for good.
- **That `Row` could gain a deadline.** Programs bind its two fields by `auto [key, value]`, as our own example does. Dumps use a row type of their own.

## Left as it is

- `TTL` is a logged transaction, since only outcomes carry a deadline to the client. A plain lookup would do, and its reply has the field.
- `EXPIRE` logs the value again.

## What the tests catch

| Rule removed | Of 250 random seeds, failed | Scenario that fails |
| --- | --- | --- |
| The owner uses the median, and not its own clock | 0 | `AKeyExpiresOnTimeWhicheverOneClockIsWrong` |
| A condition that finds a key expired logs the time | 0 | `AKeyThatOnlyAConditionHasSeenExpiredStaysGoneToo` |
| A clear tells open batches that their keys are absent | 8 | |

So the seeds were weak on clocks. Some now have one machine with wrong clocks. None judges how late a key expires.
