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
| etcd | A point of 3,000 ranges has about 40 KB, which would churn its history. The backup would also stop with etcd. |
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

`--verify` at first read only what the last point needs, so damage to an older generation showed only when someone needed it. It now reads all of them.

## What it costs

`benchmarks/continuous_backup.py --dir /dev/shm --keys 2000000 --pool-size 2GiB --seconds 6`, six times on an idle 32-core machine, at 300,000 writes/s. In the first run the host was short of CPU.

| | CPU of the nodes and the backup, over that without one | The backup's own cores | Worst write, ms |
| --- | --- | --- | --- |
| No backup | 8.3 to 10.0 cores | | 7 to 12 |
| Saving changes | +20%, 7%, 2%, 3%, 7%, 10% | 0.35 to 0.41 | 9 to 16 |
| Also copying a base, at 73 to 89 MiB/s | +34%, 17%, 12%, 13%, 14%, 22% | 0.88 to 0.98 | 10 to 28 |

No write was late. While it saved changes the lag reached 5 s, and 9 s in the first run. So the changes meet the aim in the median, and a base does not. The stretches are short, and the one without a backup always came first:
in five runs the compute nodes used less CPU in the last, which flatters the result. Without them the median is 9%. On three shared cores at 50,000 writes/s, before the changes below, the cost was 26%, and the worst write took 56 ms during the base.

Three builds of the backup followed one load of 50,000 writes/s side by side, for 18 s:

| | CPU, s |
| --- | --- |
| Sorting by whole keys | 2.56 |
| By seven bytes at a time, kept beside the row's place | 2.01 |
| And keeping the sorters' memory from point to point | 1.78 |
| And the keys in a buffer of their own ("Keep the keys of a backup's changes together for the sort", reverted) | 1.57 against 1.59, in another run |

Of what is left, the sort takes a third and zstd a quarter.

With 2,050 ranges on three crowded cores, a point had 27 KB, and points were at most 3.7 s apart. Writes there waited up to 1.2 s without the backup, and up to 4.7 s with it. We did not find out why, or try so many ranges on an idle machine.

## How fast it restores

The same six runs restored 2 million keys from 1.3 GiB of files in 2.2 to 2.7 s, and the first in 3.3 s. That is 750,000 to 890,000 keys a second, against 1.2 to 1.4 million for the bulk load of `weir bench`. So the aim is missed by a third.
On a smaller backup, checking the files and splitting took half a second, and [conditional puts](backup.md#plain-or-conditional-puts) cost a quarter. We keep both, as they are what makes a restore safe.

We guessed that jobs lost time by waiting for each page's last answers. "Send a restore's next page before the last is answered" took 2.55 to 2.66 s against 2.24 to 3.31, and was reverted.

With that change, one restore under TSan wrote nothing for two minutes and gave up. Its nodes were off the CPU for up to 2.3 s at a time, and a job could have nine values of 1 MiB in flight, which it sent again together.
We take those two for the cause, but 15 further tries on crowded cores all passed.

## What the tests catch

| Fault put into the product | Noticed by |
| --- | --- |
| Each process freezes for itself | The chains of `test_a_shared_backup_has_exact_points_through_faults` |
| Range deletes are left out | `test_a_mistake_is_undone_and_damage_is_refused` |
| Expiries are left out | The recorded `test_backups`, as a history that no order explains |

## Left as it is

- It has not run on NFS, on several machines, or with more than [10.5 GiB](secondary-cluster.md#at-10-gb).
- A restore shares its jobs out by the size of the files, dead rows included. With keys that die in order, some jobs have little to load.
- An idle store still gets 43,200 small files a day.
