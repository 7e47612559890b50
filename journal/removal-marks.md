# Bounding removal marks

A freed copy left a checkpoint of two files for ever. A run of 44 minutes with time-ordered keys and ranges of 1 MiB left 10,610 such files on a node. Each mark took 8 KiB of disk, about 4 KiB of
memory and 50 µs at every start. At the ledger's rate, time-ordered keys would give a node 0.9 million marks a year: 7 GB, 3.5 GB and 45 s.

A mark does four things, and we first thought only of the first:

- It bars the logs that are older than the removal.
- It keeps the node from passing for a founder that has yet to apply the split, which would vote.
- It holds the promised epoch. Without that, a deposed owner whose log names the node's boot id could fill it and count it again, on nobody else's word.
- It hides the range's old entries and receipts in the journal.

All but the last of these options were weighed on paper only.

| Option | Why not |
| --- | --- |
| Drop a mark once no node has an older copy | A node that is away, or a disk that comes back, may have one |
| Drop it after some time | Safety would depend on a clock |
| Keep a Bloom filter of the ids | It has no promise. False hits on two nodes would close a range as it is split off. |
| Put the time into range ids, and keep the highest that was dropped | One wrong clock would close new ranges, and old ids have no time |
| Archive the marks, and forget the oldest as a noticed loss (chosen) | |

**The archive.** Beyond the newest 1,024, marks move into one file, 512 or more at a time. An entry has all that the checkpoint had, so the protocol does not change. A start makes a replica of an entry
only when the journal or a call names its range. `node-life` records the archive's generation, so its loss is noticed.

**The bound.** A start that finds over 500,000 entries keeps the newer 250,000 and draws a new disk id. For the forgotten ranges it is then a node that has noticed a loss, which the voting rule allows for:
it counts as lost, and a take-over that uses it also searches all nodes. `reconfigure.pml` checks that with `FORMER_MEMBERS`. The node's other copies catch up before they vote, as after a crash.

**What remains.** A node that is never restarted forgets nothing. It also keeps an empty replica in memory for each copy that it has freed since its start, since calls and jobs hold plain pointers to replicas.

**Tests.** `recovery_test.cc` cuts the power at each step of archiving, loses the archive, brings a range back, and passes the bound. A third of the simulator's seeds archive every mark at once.
