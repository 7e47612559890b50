# Ordering pipelined commands

## The problem

Redis runs a connection's commands one at a time. Weir's front end sends them to owners on other nodes,
so that would cost a round trip each. The store orders writes to a key among themselves, but a read
that is in flight beside a write may see it or not. The front end must restore each key's order, and the
ledger has a few very hot keys, so that order must be cheap where commands collide most.

## Options

1. **Wait.** A read waits for the earlier commands on its key, and a write for the earlier reads.
2. **Answer a GET from the SET in flight ahead of it.** Rejected, because it is wrong. The SET is applied,
   another client overwrites the key and is acknowledged, and only then does the GET arrive: it returns a
   value that was already gone. `NeverAnswersFromWhatWasSentBeforeTheGetArrived` is that history.
3. **Ride.** As 2, but only if the GET had arrived before the SET was sent. The instant at which the SET
   takes effect then lies inside the GET's own lifetime. A GET that arrived too late waits, and so do the
   commands behind it; when they go out, all of them have arrived, so all can ride. GETs ride on a GET by
   the same rule.
4. **Send the GET as a transaction's read step**, which the store orders with the writes. Not built: it
   would put every such read through the owner's write path, and make it fail when writes are refused.

Option 1 is option 3 with `Pipeline::TryToRide` returning at once, so it has no commit of its own.
`resp_benchmark` has a store that answers at once, so it times the front end alone: GET and SET in turn,
300-byte values. Two runs each, on a shared 32-core machine with a load average of 9:

| connections | pipelined | keys | wait: ns a command | ride: ns a command | wait: commands a round trip | ride: commands a round trip |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 256 | 1 | 1,085, 735 | 126, 119 | 1 | 128 |
| 1 | 256 | all different | 114, 164 | 113, 115 | 256 | 256 |
| 50 | 16 | all different | 123, 123 | 144, 146 | 16 | 16 |
| 5,000 | 1 | | 164, 154 | 184, 161 | 1 | 1 |

The last three rows run the same code under both options, so they show the noise. An earlier run of
riding gave 146, 155, 138 and 248 ns.

On a real local cluster (2 compute and 3 memory nodes, `--ack disk`, load average 55), one connection
alternating SET and GET on one key did 119k, 167k and 154k commands/s riding, and 1.0k, 1.0k and 2.4k
waiting. Riding was chosen.

## What riding costs

If the SET fails, its riders have no value. They go to the store as ordinary reads, unless a later SET of
the key has already left; that one could be seen, so they get `BUSY`. Holding later SETs until the first
succeeded would avoid the error, and bring back one round trip per pair.

## Reads behind reads

Ordering reads against writes is not enough. Two GETs in flight may take effect in either order, so with
another client writing, the second reply can be older than the first. Reads of one key are therefore
ordered too. GETs lose little, because they ride.

The first version (fa0c8e7) made overlapping scans wait, on the guess that scans seldom overlap. The
guess was wrong: `RANGE key "" LIMIT 10` overlaps every other scan of its kind. Not ordering scans among
themselves is fast, but lets a later reply show an older value. The third way sends a limited scan
tentatively, and runs it again only if the keys it reached were also reached by an earlier scan.
Scans a second on one connection to the same cluster, three runs each, load average 34 to 40:

| | wait | unordered | tentative |
| --- | --- | --- | --- |
| 10 rows from a random start among 50,000 keys | 4.6k, 3.5k, 4.2k | 39k, 44k, 46k | 32k, 38k, 25k |
| Every scan reaches the same key | 1.4k, 1.0k, 1.0k | 128k, 193k, 144k | 1.6k, 0.4k, 0.3k |

Tentative scans were chosen, and [later dropped](bugs/pipelined-ranges-read-back-in-time.md). Pipelined scans of the very same keys, and MGETs that share a key, still
take a round trip each, and such scans are run twice. Accepting a tentative answer that agrees with the
earlier one would mend that, but needs the rows kept; it has not been tried.

## Does the test notice?

Each rule was removed in turn. All ten removals fail a seeded random test: riding without the arrival
check, riding on a failed SET, rereading after being overtaken, a write passing the riders of a GET, a
write passing an unsent write, a key not waiting for a scan, a scan not waiting for a key, and a tentative
scan that is never undone, is checked against only one predecessor, or passes a write. The arrival
check is invisible to the test with one client; it takes the one with a second writer.
