# A question about a route made flushes half as large again

## The problem

On one machine at 700,000 writes/s, flushes wrote 0.95 bytes for each user byte. The store's own benchmark gave 0.62 for the same load, because
half of a ledger's writes are overwritten before they are flushed. Short runs gave now one figure and now the other.

## Wrong guesses

- Small memtables. One run with memtables of 12 MB wrote 0.69, another with 14 MB 0.96.
- Scans, which keep their position readable if they need a second page. With none, a run wrote 0.66 against 0.69.
- Hot keys, since four ranges were affected and there are four of those.

## The cause

Printing the floor at each flush showed it standing still for 3 s at a time, and printing who held it named `Hold`. A client asks who owns a key with
the call that also starts a snapshot, and the owner kept every version from then on for 1.5 to 3 s. Clients ask whenever a call is 16 ms
overdue. So a slow disk made more bytes, which made the disk slower.

## The result

Such a question is now marked `route_only` (29690fa). On one disk at 700,000 writes/s, one run each:

| | Bytes for each user byte and copy | All disks, MB/s | Median, worst write in ms |
| --- | --- | --- | --- |
| Before | 2.61 | 1,840 | 14.8, 64 |
| After | 2.22 | 1,560 | 7.1, 49.7 |

Neither the simulator nor a test could show this, as every answer was right. The ratio of `weir_store_flush_written_bytes_total` to the journal's bytes does.
