# The GETs of one key in a deep pipeline

## The problem

A connection's commands on one key take effect in order, so a `GET` waited for the answer to the last one. Replies leave in order too, so everything behind it waited as well.
A key that a connection reads more than once in a round trip therefore doubled the waits of all its commands.

With a relay that delayed every link, the median write took 14 ms through the C++ client. Through four deep pipelines it took 26.5, but 23.3 without hot keys, 17.8 without any reads of recent keys, and 15.9 with writes alone.

## Options

| Option | Verdict |
| --- | --- |
| Send both, and accept equal answers | It needs nothing of the store, but a key that is also written often never gives equal answers. |
| Send both, and trust the order of the link | Two replicas may answer, each with its newest state. |
| Log the later read as a transaction, which the store orders | A key that is only read would fill the log, and hold up its group's writes. |
| **Each answer says where in the log it was read** | Chosen. It costs about six bytes. |

A replica's answer holds at the later of its applied position and the owner's commit point. The second `GET` stands if it was read in the same epoch and no earlier. Otherwise it is read again, unless its answer came first: it then [takes the later one](redis-window.md#a-slow-owner).
That happened four or five times a second among 40,000 lookups. The simulator checks the stamps of all its lookups against their values and their times.

## What it gains

Less than I expected, where I could measure it. With eight connections and a million keys, the medians were 20.2 ms with it and 19.9 without; with 600,000 keys, 18.6 and 19.7 with it.
The machine was busy, and like runs differed by 2 ms. So only the unit test shows the round trip that it saves.

## What is left

A `GET` behind a `SET` in flight, and a `SET` behind a `GET`, still wait. The connection that writes a hot key and also reads it takes up to three round trips, which is the p99 of 40 ms in those runs.

The first could be judged by a stamp on the write. The second cannot: if the `GET` is retried and sees the `SET`, the old value may be gone, and it would have to be refused at every fail-over.
