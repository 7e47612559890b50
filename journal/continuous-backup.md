# Continuous backup

## The problem

A disaster lost everything since the last dump, and one machine had to carry the whole 2 TB. The aims were a loss of ten seconds at most, a restore to a chosen moment that gives a store which really existed,
work that several machines can share, and a cost to the ledger of under 10% of its CPU and no late write.

## Exact points

Positions of different ranges cannot be compared, so an exact point needs the freeze that snapshots use. Opening the feed takes one, and needs no pin. The backup reads from one such cursor up to the next, and writes one file.

The loss is at most the period plus the time to save a period's changes, which is under a period if the backup keeps up. Three seconds leaves four for a fail-over. The first sketch had a point a minute,
and approximate cuts by range time in between. Those would have kept groups whole, but not the order among them.

With several processes, all must use the same freezes.

| Where the points come from | Verdict |
| --- | --- |
| Each process freezes its own interval | The intervals would be of different instants. |
| One process is told to lead | It is a role to configure, and its death stops the others. |
| etcd | A point of 3,000 ranges has about 100 KB, which would churn its history. The backup would also stop with etcd. |
| **The folder: a point's file is named after the point before, and made by `link()`** | Only one writer can win, and it froze after it saw the point before. So there is one order, whatever the clocks say. |

Whoever took the last point takes the next, and the others wait up to two seconds longer. So twenty processes freeze as often as one. The price is a shared file system.

## A base without a snapshot

The sketch began with a dump that recorded its stamps. At the peak the ledger turns over in an hour, so a snapshot that is held for that long doubles the store. It also bars joins, and dies with a process that is killed.

| Base | Holds | Verdict |
| --- | --- | --- |
| One snapshot | All garbage, for hours | No |
| A short snapshot for each range, with the feed replayed from each one's stamp | One range's garbage | The restore would need positions, and would have to follow splits and joins. |
| **The latest rows, page by page** | Nothing | Chosen |

Every change in the feed is blind: a put, a delete or a range delete. A key that changed during the base gets its last change from the feed, and one that did not was the same at any moment.
So the base with all changes since its start is exact at any point after its end. A killed base carries on at the key where it stopped. The dump's stamps were never written, and are deleted.

Expiry needed care. Leaving it to the restored cluster's clock would bring back a key that wrong clocks had ended early, and would load every expired row. So the feed's expiries are stored as range deletes with a time.
Our first sorter dropped a row that a later expiry removed. That would have uncovered an older value without a deadline, so such a row now becomes a delete.

## Merging instead of replaying

Replaying the changes would write up to five times the store, in order for each key, with puts that overwrite. An interrupted replay could not be told from a cluster in use.

Instead the backup sorts each point's changes, and the restore merges the files like the runs of an LSM tree. It writes each live key once, with the dump's loader, which never replaces a value, and `--resume` works as for a dump.
A dump is now just the case of one file. The price is the sort, and a block of every file in each job's memory.

## Telling a cut-off backup from a short one

Each file's checksums are seeded with its name, and names chain from point to point. That finds all but a missing last file, so a small `progress` file names the last point. We first meant to give the folder one identity file
and seed from that, but one bad bit in it would have cost the whole backup.

A restore never falls back by itself, because the processes of a shared restore would then choose different points.

Our first rule was that a point needs every interval that the folder has. Adding a process for more keys then hid all earlier points of the others. Now an interval counts only from its own first point.
