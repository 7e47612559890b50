# The stored formats of 0.2

**Status: built,** except for the level in etcd. Nothing writes a level record or a dump's stamps yet. Pins and the floor got no time of their own, and
[expiry](expiry.md) says why. Sizes are computed, not measured.

## The problem

Expiry, range deletes, the feed, backups and [levels](rolling-upgrades.md) all need something stored. Every format that is ever released must be read for good, so they are changed once, together.
One person writes all readers and golden samples before any feature writes the new bytes.

Two rules decide most of it.

- **The owner decides, and the log records the result.** No replica reads a clock or tests a condition. Guards and counters therefore need no format at all: they log plain puts.
- **Each new format is a superset of the old.** One reader takes both, there is no migration, and data that uses no new feature is not a byte larger.

## What changes

| Format | Gains |
| --- | --- |
| Log record 3 | A mutation's tag, today 0 for an erase and 1 for a value, may be 2: a value and a deadline. The kinds `level`, `time` and `clear`. A pin has its time. A join's rows are mutations, and it names the joined range and its last position. |
| Range state 5 | The level, the range's time, and the latest deadline that was ever logged |
| Sorted file 3 | Deadlines in records and samples. In the metadata: the earliest and latest deadline, the lowest version, and a list of further sections. |
| Checkpoint 4 | The times of the floor and of each pin. The clears that are still in force, each an interval and a version. |
| Dump 2 | Rows with deadlines. It also had each range's stamp, which [the backup](continuous-backup.md) turned out not to need. |
| etcd | The level. In a member's record, its versions and its highest level. |

The record's header, the journal, the small files and the removal mark do not change.

## Deadlines

A deadline is milliseconds since 1970, as a varint of 6 bytes. A key is dead once the committed range time has reached it.

| Marking it in a sorted file | A record without one | One with | Old blocks |
| --- | --- | --- | --- |
| A flag byte in each record | 1 byte more | 7 more | Need a second reader on the hottest path |
| The low bit of the value's size | 1 more for values of 63 to 126 bytes | 6 or 7 more | The same |
| A prefix inside the value | Needs an escape, so 1 more | 7 more | Every old value would need rewriting |
| **8,192 added to the key's size,** which is at most 4,096 | Unchanged | 7 more: 2% of a ledger row | Read as they are |

A deadline relative to the file's earliest would save two or three bytes. But the earliest is known only when the file is done, and merges could no longer copy a record as it is.

`EXPIRE` on an existing key logs the value again with its new deadline. A record that only changes a deadline would be smaller, but every read and merge would have to combine it with an older record.

A run is dropped unread when its latest deadline is behind the floor and every pin, **and no older run may hold any of its keys.** Without the second condition an older value would return.

## Range deletes

A `clear` stays out of the sorted files. The tree keeps a short list of them, and a read ignores a record that a later clear covers. The lowest version in each file's metadata tells when a clear has nothing left to hide.
Range tombstones inside files would need no bound on that list, but every cursor and merge would have to cut them into fragments.

## The feed

The first sketch had a `cursor` record for each named reader, which held back trimming. It is not needed. Cursors are opaque and have no names, and the promise is a time for which a reader may be away,
so retention is one setting and the log knows nothing of readers. A cursor is a list of ranges and positions. It follows a split by the split record, and a join by the two new fields of the join record.

Where the retained log lives is open, and is local to a memory node. Keeping journal files longer, with an index by range, writes no byte more. Writing each range's log out at its flush adds 1.1 bytes for each user byte and copy,
to the 1.8 that are the aim, but lets a copy's history move with it.

## What needs no format

- **One 4 KiB read for a cold lookup.** Block sizes are in the index and blocks may be padded, so this is only the writer's choice. It wastes half a record a block, about 4% with ledger rows.
- **More runs, and larger ranges.**
- **Sweeps that read no values** need the keys apart from the values. Hashes will not do, since a collision would drop a live row. The list of sections leaves room for that; an unknown section is refused.
