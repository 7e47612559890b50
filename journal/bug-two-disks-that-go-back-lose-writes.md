# Two disks that go back lose writes in silence

Open. We first held that no fix exists. [A review](#a-fix-is-possible) found one, which is not built.

**Found by** independent testers (models). One rolled two disks back by under 2 s. Another rolled them back by 8 s while etcd was down.

**How it shows.** A range's third copy is away or behind. The other two acknowledge a write. They and the owner die, and both disks
return as they were before it. The range opens without the write, and the status is healthy.

**Cause.** A node notices an old disk by its mark in etcd, and these disks are no older than their marks.

**Why it seemed beyond a fix.** Take two runs that are the same until the two disks have the contents that they later return with.

1. In the first, the power fails there. No further write is acknowledged.
2. In the second, A and B go on and acknowledge a write, of which neither C nor etcd hears. Then all processes die, and the disks go back.

After the restart every byte on the three disks and in etcd is the same in both runs, and compute nodes keep nothing. So the nodes must
do the same in both. In the first they must open the range, as a power cut loses nothing and needs no operator. So they open it in the second.

Only ruling the second run out would help: something besides A and B would have to record each write before it is acknowledged. If that is C,
one node's failure stops writes. If it is etcd, writes stop without etcd, and each waits for it. Both break a promise. Telling etcd
once that C is away does not do, as the disks may go back to a time after that. More frequent marks shorten the window, but not during
an outage of etcd. A client that saw the acknowledgment knows better, but need not outlive the failure or ever call again.

**What a user can do.** Treat starting on disk snapshots as a restore, and use disks that honour syncs. One such disk alone is harmless.

**Test.** `tests/test_open_folders.py`, expected to fail.

## A fix is possible

An independent reviewer (a model) tried to refute the argument, on paper. The two runs are indeed alike, so a third party must record each write. But the argument tries only "always C" and "always etcd". It overlooks "whichever answers".

1. The owner acknowledges a write, or shows it to a read, once two replicas hold it and a **third party** has durably noted its epoch and position.
2. Usually that is C, by holding the record. If C is a few milliseconds late, the owner sends the commit point to another memory node, which journals it. If none answers, it goes to etcd. One note covers all ranges of a lane's turn.
3. A take-over without a majority of voters already waits for every member. It now also reads the notes of etcd and of all memory nodes that are not declared lost. It closes the range if one is beyond the log that it would adopt.

A note names only what has committed, so a plain power cut closes nothing. In the second run, either C has the write, or a note closes the range. Neither one node's failure nor etcd's alone stops writes.

**Its cost.** Each write waits for the third answer, or for one more round trip. After a power cut, a range also waits for nodes that hold none of it.
A cluster of only three memory nodes must refuse writes while one of them and etcd are both away, which is the test's case.

**What no fix can reach.** If the third party goes back too, the argument holds again. So the limit would be three rollbacks, not two.
