# Counting a DEL beside its commit

**The quick way that this page describes is gone since release 0.3.0.** A `DEL` reads its key and then commits. [The last section](#whether-to-bring-it-back) says why it stays so.

## The problem

Redis's `DEL` says whether its key was there. The owner read the key, and only then logged the erase with that outcome, so a `DEL` took two round trips
to the memory nodes. A third of the ledger's writes are deletes, and a connection answers in order. So nearly every reply of a pipeline waited for both.

## Options

| Option | Verdict |
| --- | --- |
| A blind erase beside a lookup, both sent by the Redis port | Two clients could both count one key. |
| Log at once, read at the commit point before it, and keep old positions for a few seconds | A client that was frozen together with the owner retries later than that, and would get `UNKNOWN` after a single fault. Flushes would also keep every version of the last seconds. |
| The same, and a new owner keeps the position until the retry table forgets the write | A dead client's writes stay for 30 s, so every fail-over would keep 30 s of garbage. |
| **Log the position and the key as an open outcome, which any owner can replace** | Chosen. It costs the key a second time in the log. |

A busy client's next write lets the range forget the outcome, and nothing more is logged. After 50 ms without that, the owner logs the true outcome. So the read floor
lags by about 50 ms. A new owner reads and replaces all that it finds open, and a range is not sealed for a join while it has any.

The old way is still used if the key has an uncommitted write or a watcher, if it is longer than 128 bytes, if its group has writes waiting, if its range has keys that expire, and for a second after such a read was slow or failed.

## What it costs

- A `DEL` of an absent key now writes a tombstone, as the C++ client's `Erase` always did.
- If the read fails for good, as when every copy of the key is damaged, the key is gone and the answer is `UNKNOWN`. Before, it was an error and nothing changed.

## What it gains

In the simulator a counted erase now takes less than 1.2 times as long as a blind one. `--verb-latency` cannot show this on one machine, since it does not delay lookups.

It did not bring the CPU of RESP near the C++ client's. On three shared cores, one closed loop each with 4,096 in flight, the nodes took 12.1 CPU-s for a million operations against 4.8.
The lanes' profile is flat, and RESP did under half as many operations, so each bore twice the fixed costs.

## A wrong guess

I first treated a position from before a join as unreadable, as it is for clients. The simulator passed, since it allows an unknown outcome in a storm, but its counters
showed 29 lost outcomes in 1,200 seeds within the promised faults. All but one were in the lower range of a join, whose log simply goes on. Only a recovery breaks the line.
The other had fallen below the floor, which is probably the limit of 16 owners in a row; I did not trace it. The next 1,200 such seeds lost none.

## The write behind it

A write that waited behind a read was sent back as out of order if its client had meanwhile finished with the write before it, because the retry table had then forgotten that one.
A number below the client's own floor now counts as done. One below the horizon does not, as its client may yet renumber it.

## Its end

Release 0.3.0 took this out again, as it [gave `UNKNOWN` without a fault](bugs/cold-deletes-end-unknown.md).

## Whether to bring it back

A trace of two proxies on 20 + 40 machines gave medians of 30 ms for a `DEL`, 22 for a `SET` and 19 for a `GET`. A `DEL` was the oldest unanswered command of its connection 52% of the time.
A `SET`'s reply left after 66 ms, and 71% were late. Had it waited only for the `SET`s ahead of it, that would have been 50 ms and 49%.

The 8 ms are one trip to a replica, with no idle turn. So only logging before the count is known can save them. Neither way was built.

| Option | Why not |
| --- | --- |
| The open outcome again | A logged `DEL` cannot get `BUSY`, so a cold read on a slow disk must wait without limit or end as `UNKNOWN`. A damaged or disputed key is erased and gets `UNKNOWN`. An absent key gets a tombstone, and shows in the feed. |
| Log the erase as an intent, answer once that has committed and the key is read, and close it afterwards | It keeps every promise: the owner can still refuse, and its successor reads the key and completes it. But each `DEL` takes two entries and a lock, and every freeze would meet locks. |
