# One rule for late Redis writes

**A Redis write is due 90 ms after its birth. Its owner logs it only if no other connection has read or written its keys since it was due. If the owner cannot tell, the answer is `BUSY`.**

This entry is about the owner. [Births](births.md) and [long work](long-work-born-anew.md) are the port's half.

## The problem

A client sends a write, hears nothing, gives up, and writes the key by another way. Release 0.4.1 stopped the first write by [fencing its port](fencing-sessions.md): a write could land for as long as the port held a lease,
and the port held one for as long as it reached a quorum of every range. So safety rested on the port's knowledge of the replica sets. Each fix added a rule, and testers still found four ways round them,
with default settings: in every run, in 7 runs of 7, in 6 of 6, and in 3 of 4. Meanwhile the fixes of those releases, these among them, had taken the Redis path's peak on one machine from 534,000–611,000 writes a second to 371,000–392,000.

The harm is always the same: the old write meets a later request at one key. The key's owner sees both, and needs to know no route and no replica set.

## Options

| Option | Result |
| --- | --- |
| A fifth patch to the roll call | It cannot help a port that misses only the owner, or a slow owner. |
| Refuse every overdue write | Each fail-over or stall of 90 ms would refuse all that waited. |
| Replicas refuse late records | A replica that has merely stalled would refuse too, and each refusal costs a take-over. |
| One cluster time that follows the highest stamp | One fast clock, or one client, would move every deadline. |
| Stamps on all requests, and no waiting for clocks | Fails in Spin. The later request may come from the paused machine. |
| Check on arrival | Fails in Spin. A write may wait in the owner. |
| A port's lane as the sender | Fails in Spin. The client may return on another connection of that lane. |
| **Compare the due time with others' uses, just before the append** | Built. `model/fence.pml` checks it. |

## What the owner remembers

This is the first form. Slots have since learnt to [tell keys apart](one-record-of-a-key.md#uses), and a range keeps 64 intervals.

| Use | Kept as | When that is too rough |
| --- | --- | --- |
| A key | One of the lane's 65,536 slots, with its last two senders | Keys that share a slot count as one. |
| A scan, a hold, a range delete, a write of over 2,048 steps | One of the range's last 16 intervals, by the first 79 bytes of its ends | An older one counts for all the range's keys. |
| An earlier owner's | The last verb on any fenced replica | It counts for all keys. A replica that has seen none since its start answers "now", and so does one of 0.4.1. |
| The same lane's, before a split or a new epoch | Handed over whole | A joined range counts as used until its seal. |

A late range delete or long write is refused after any other use of its range, since slots cannot be searched by an interval.
By arithmetic, at 100,000 keys a second on a lane, collisions refuse 14% of the writes that are 100 ms overdue, and nearly all after 3 s.

A use is noted at its **arrival**, and a write that will be refused is not noted. Noted at the append, the writes that queued at a hot key during a stall would refuse each other.
A backup's reads are not noted, or its points would count against every key every three seconds. Nor is the first half of a `MultiGet`'s watch, as each of its lookups is.

An ordinary write hashes its key once, touches one slot, and takes one entry of a slab. It allocates nothing unless it has over eight keys. The note shares the clock reading of the test for isolation,
and the check needs none, as it compares two times that are both known. The old path read the clock twice more, and kept a map of senders for each range. The slots take 2 MiB a lane. CPU time was not measured.

## Reads of a write that is in the log

A logged write cannot be withdrawn, so a read that comes after its due time waits for its commit. The old owner sent such a read back at once. That would now starve scans whenever commits take over 90 ms,
since each new attempt would meet newer overdue writes. So the read waits at the owner for up to 250 ms, and only for what was logged when it came.

We considered letting every read wait for any uncommitted Redis write, which needs no clock. But a snapshot would then keep its other ranges frozen for a whole commit, and a freeze may last only 20 ms.

The cost is that a Redis write in doubt stops the reads of its key even while its port is well. In return, scans of other keys no longer stop when a port is fenced.

## Stopped clocks

If the owner's clock stood still, a late write seems to be in time. So when a Redis write and another sender meet at one key, the second waits for the witnesses' clocks.
The old gate went by group, and held about a third of the ledger's requests: 22,000 to 25,000 a second at 30,000 writes a second. A trial by key held 4,700 to 4,900, and its median fell from 49 and 55 ms to 38 ms, which was that of no gate.
This gate goes by key, and a connection never meets itself. A write that follows a held one is held too, or it would be refused as out of order.

A take-over counts as a meeting. The new owner counts back from a replica's answer by its own clock, so a pause of its own makes the result too early.

## What failed

- **The design raised a floor on all keys when a pause was found.** A lane learns of a pause only when it next looks, and a node's start counts as one. So the first question for a lane's clock raised its floor,
  and a slow fail-over refused writes that nobody had overtaken. The floor proved needless: by a reading from after the pause, every due time can only be early. Spin agrees, in 21.7 million states.
- **A hold of a whole lane was noted only in the ranges that were served when it came.** If it waited, it also read a range that had started meanwhile. A tester found that by reading.
- **A reservation was freed only by a write that changed something,** so a failed condition kept others waiting for half a second. A reviewer found that by reading.
- **Six of the first 11,000 seeds or so refused a write in a healed cluster.** Five did so on arrival. A reading of the owner's clock lags by its round trip, and a very slow one stayed in use while the port was idle.
  A scenario shows that cause, though we did not trace it in those seeds. A new write now awaits a new reading. The sixth had really waited for 68 ms at a hot key, which is the rule's cost.
- **The simulator's clients gave up only when their lease ran out,** which is why no seed had shown the four bugs. They now give up each write when it is due, and the checker also forbids a landing after a read that missed it.

## Evidence

| Check | Result |
| --- | --- |
| The simulator, with clients that give up whenever a write is due | 1,200 seeds, none failed |
| The same without the check | 16 of 400 seeds gave a wrong answer |
| The same if reads are neither noted nor held | 3 of 400 |

`OvertakenWrites`, `OverdueCommits` and `StoppedClocks` are the scenarios. `scripts/rules.toml` names the one that must fail without each part of the rule. Two of them passed without their parts at first, and were rewritten.

## What is left

- A port's list of unreached nodes still goes with its writes. Only that guards the bytes that a partition holds back while the port misses some range.
- A pause that two memory nodes share while the third is silent [still goes unnoticed](bugs/a-slow-answer-hides-a-pause.md).
- A port of 0.4.1 gets no extensions from a new owner. Its writes are judged by their deadlines, so during an upgrade a very long transaction on a busy range may get `BUSY`.
