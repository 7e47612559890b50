# Witnesses in the pool

A write whose third copy is late commits through a fourth memory node, and not through etcd. `model/witness.pml` checks the rules below.

## The problem

Two disks that go back in time must not lose a write in silence. So a record commits only once a third party knows of it. In 0.4 that was the third copy, or etcd, which takes a mark
from each of the two nodes that hold it. etcd is too slow for that. These figures are from f42caaea. A write is late if it is refused or takes over 50 ms.

| Late writes on 20 + 40 machines, in one run that changed the rule every 5 s | All nodes up | One memory node frozen |
| --- | --- | --- |
| Three copies, or two and etcd | 19% | 21% |
| The same with cheaper marks | 18% | 19% |
| Plain two-of-three, which is unsafe, and bounds what a witness can gain | 12% | 8% |

With no fault etcd used 3.1 of its 4 cores there, and in that run an owner waited 118 ms for a mark on average. On one machine, with 4 + 8 nodes, 20,000 writes/s and modelled round trips of 4 ms:

| Late writes, in two to four runs | Two-of-three | Three copies, or two and etcd | Cheaper marks |
| --- | --- | --- | --- |
| All well | 0% | 0 to 0.6% | 0 to 0.5% |
| One memory node at 25 ms | 0 to 3.5%, the worst with stolen CPU | 3.6 to 5.3% | 0 to 0.3% |
| One frozen | 0 to 0.8% | 21 to 34% | 0.03 to 0.3% |
| One dead | 0% | 24 to 34% | 0.2 to 0.4% |

A mark took about 40 ms, as it was four calls in a row. Cheaper marks cured the model and did next to nothing on real machines, so a witness's gain must be confirmed there too.

A **witness** is a memory node that keeps no rows of a range. It stores a **note**: the highest rank that it was told a quorum holds.

## The options

They were weighed on paper.

| Option | Verdict |
| --- | --- |
| One witness, and etcd commits the record that changes it | With three zones it shares a copy's zone. When that zone fails, all its ranges wait out a timeout and then ask etcd at the same moment. With etcd away too they take no writes. A witness that is merely slow also shows in the tail until it is replaced. |
| Two witnesses, and both must note | The slower one sets the pace, and a zone's loss still stops it. |
| The owner takes any node that answers | After a power cut a take-over would have to hear every node. |
| A witness that takes the log's tail beside the copies | It saves the note's round trip, but grows for as long as the third copy is away. |
| **Two witnesses in two zones, and either one's note will do (chosen)** | A slow or dead witness delays nothing, so replacing it is never urgent. It costs a second small call. After a power cut a range waits for five named nodes instead of three. |

etcd's marks stay, for clusters of three, for an upgrade, and for when no witness answers. So they still commit if a zone takes a copy and every witness, as it can with four memory nodes.
Under `--ack memory` one mark covers a node's whole run, so no range names a witness.

## The rules

All follow from one invariant: **a log that lacks a committed record is refuted by three of the nodes that this very log names, or by the marks of two.**

The range's state lists its witnesses. Each is **serving**, since some position, or **retired**. Both kinds are **named**.

1. **Commit.** A record commits on three members, on a quorum's marks, or on a quorum and one counted witness's durable note. The owner sends the note to all counted witnesses
   once a quorum holds the record and the start record. That quorum must do without the witness's own node.
2. **Counting.** A witness counts once the record that adds it has committed. It stops counting as soon as the record that retires it is appended.
3. **Promises.** A witness refuses notes from below the epoch of its last fence, and forgets that when it restarts. So its notes count only once a quorum has confirmed the owner, in a round that began after the owner had heard its boot id.
4. **Take-over.** A majority of voters needs no witness. Any other basis, once it is fenced, fences every witness that the best log names, and adopts no log below a note.
   It awaits a silent one until that is declared lost. One that has no note bars nothing.
5. **Letting go.** A note is freed once every member that any copy names durably holds the log as far, or no node has a copy and [marks cover the burials](bugs/notes-of-a-joined-range-go-too-soon.md). The planner looks for those when all memory nodes answer.
6. **An adopted swap.** Until its start record commits, a successor counts neither the newcomer nor the leaving member alone as a third copy: it needs all four, a note, or marks. That rule has [its own entry](bugs/an-adopted-swap-counts-the-leaving-member.md).

| Event | What happens |
| --- | --- |
| A witness is dead, silent for 2 s, or drained | Three records, each after the last has committed: **add** the new one, **retire** the old one, and **strike** it from the list. All three commit like any write, and writes flow between them. Neither etcd nor the planner takes part. |
| A member and every witness are away | None is retired. The first version did that, and then needed etcd even after a witness was back, since none counts for the record that adds it. |
| A zone takes a copy and a witness | The other witness commits the writes, and the records that replace the first. |
| A split | The split commits under the parent's notes before the child serves. The child inherits the list, and all who serve count at once. Notes go by range id, so the child starts with none, and nothing is copied. It then moves on to the two that its own id picks. |
| A join | The seal commits under the upper range's witnesses, and the join under the lower range's, whose list stays. The upper range's notes go by rule 5. |
| A swap | A member still leaves only after a quorum has marks. The newcomer may be a witness, as it must be with four nodes. Rule 1 keeps it from counting twice, and it is then replaced like any other. |
| A recovery | It asks no witness, and its leap outranks their notes. |

Voters that have all restarted cleanly ask the witnesses too, but only for their first three attempts. That unmasks two old disks whose tokens a restored etcd still has, and a clean restart waits for no further node.

## What the first design had, and the program does without

The first design was modelled before any code. Four of its parts turned out to be needless.

| Part | Why it went |
| --- | --- |
| A ticket for each range and witness, got by a call ahead of need | The boot id in any answer does the same for all of a lane's ranges. A new owner sends its first note at once. |
| A durable promise | An owner must be confirmed anew after a witness's restart anyway, and that fails once a successor has fenced its basis. |
| A recheck of the witnesses | They are fenced after the basis, beside its recheck. So they cost a take-over no round trip. |
| The owner frees a note, and strikes a witness only once every member holds the retiring record or marks cover it | The planner had to sweep up after dead owners anyway. With that sweep as the only way to free a note, a strike need wait for nothing. So etcd has no part in a change of witness. |

A drain waits while the node has a note of a range that lacks a copy, as that note is about to go with the node.

Notes live only in the journal, as entries of 25 bytes that share the commit of the node's own copies. Each round of receipts repeats them all, so trimming needed no new rule.

## When a note is sent

A commit waits for the third copy for one usual round trip, kept between 3 and 10 ms, and then asks both witnesses. Later commits do not wait until the third copy has that record, so a member that is away is waited for once.
Nor do they wait while over a quarter of the last eight or so commits have done without it. etcd is asked only if no witness counts, or all have failed or been silent for 50 ms.

| Tried for a slow member | Result |
| --- | --- |
| No wait for 250 ms after any commit without it, as in 0.4 | On a jittery network that would never end, and each record would cost two more calls. |
| No wait while it lacks something that has committed | A member that answers every 6 ms catches up each time, and is waited for anew. |
| A wait of 10 ms before marks, which took a healthy cluster's from 172 a second to 9 | With the row above, the simulator's slow writes beside such a member took 12 ms instead of 4. Only clusters of three still ask etcd. At their peak that took most of a core, so they now [wait four round trips](falling-behind.md#what-was-changed). |

The wait was first 3 ms. On 20 + 40 machines, where a verb's round trip took 11 ms, that sent 45,000 notes a second: two for each of half of all records. A note that takes a round trip cannot beat a copy that is less late than that.
Behind a rough modelled network with round trips of 7 ms, waits of 3, 6 and 10 ms gave 2,200 to 2,900, 1,200 and 400 notes a second. The tail did not tell them apart: 1.2 to 4.2%, 2.4 to 2.5% and 0.7% of writes were late, and 1.1 to 2.9% with plain two-of-three.

## What it gained

On 20 + 40 machines, with the wait of 3 ms and no fault, memory nodes were asked for 34 marks a second in all, and etcd was off the path. 1.4% of writes spent over 50 ms in their owner, take-overs included, and 1.5% of single appends took that long.
So the wait for a third party no longer adds to that tail. Late writes fell from 19% to 6% between two runs, but much else changed between them, so that is not the witness's gain alone. Later runs had [a frozen node and a frozen zone](where-the-time-goes.md).

These runs had 4 + 8 nodes in three zones on one crowded machine, modelled round trips of 4 ms, and 20,000 writes/s through the C++ client. Each cell is one run of 4 s: median and p99 in ms, and late writes. No write was refused, and etcd took only its regular 2 to 6 writes a second.

| Memory nodes | Witnesses, after 3 ms | Plain two-of-three | Notes sent beside the copies |
| --- | --- | --- | --- |
| All well | 18, 27, 0% | 14, 20, 0% | 18, 25, 0% |
| One at 25 ms | 19, 33, 0% | 15, 22, 0% | 15, 24, 0% |
| One freezes | 21, 81, **3.3%**; with today's wait 16, 29, 0% | 15, 25, 0% | |
| One is killed | 18, 37, 0.01% | | |
| One is restarted | 15, 25, 0% | | |
| A zone freezes | 21, 34, 0.03% | 14, 22, 0% | |

In the run with 3.3%, lookups were as late as writes and a standby took a range over, so the machine was probably the cause.

Through the compute nodes' Redis ports, with today's wait and on cores that were 96% busy, 0.5% of writes were late with all well, 3.1% beside a slow node, 1.1% beside a killed one and 1.2% with a zone frozen.
A frozen node gave 8.3%, with 0.4% refused, in a run with four take-overs a second. Those runs have no two-of-three beside them, and should be repeated on an idle machine. A rolling restart was not timed.

**The note's round trip does show, in p99 and not in late writes.** While a member is slow or away, its ranges' writes take two round trips, which adds about 10 ms to p99 here.
The last column bounds what a witness that takes the log's tail could gain. That trial sent each note as its record was appended, which is not safe to keep, as a range may then close needlessly. It won the 10 ms back, for 15,000 to 17,000 notes a second instead of 500 to 3,600.
The real thing would send every record's bytes to a fourth and fifth node, over the links that limit real clusters. So it was not built.

## Clusters of three

They have no witness. A mark that writes wait for is now one swap by value instead of four calls. In the prototype that took a mark from 40 ms to 22, and it has not been timed again.

Marks still reach the compute nodes' watch, although keeping them out saved three quarters of etcd's CPU in a trial with 40 markers and 20 watchers. That load is gone with the witnesses.
And the watch needs them: a compute node that has seen a mark unmasks disks that went back together with etcd, and the mirror finds lost changes by gaps in the revisions.

## The counterexamples

A, B and C are members, D is a newcomer, and V, W and X are witnesses. "Goes back" means unnoticed. Each macro removes one rule, and `model/run` expects its violation.

| Macro | What goes wrong |
| --- | --- |
| `NO_COMMIT_BEFORE_COUNT` | X notes the record that adds X. A and B go back, and no log names X. |
| `NO_STOP_AT_RETIRE` | A retired W notes the record that strikes it, or a later one. A and B go back to the strike, and nobody asks W. |
| `NO_ASK_RETIRED` | Only C gets the record that drops W. A successor adopts the log before it, and commits through W. A and B go back. C's log is now the best, and does not name W. **So one record cannot replace a witness.** |
| `NO_ASK_BOTH` | The only note is on the witness that was not asked. |
| `NO_KEEP_UNNAMED_NOTES` | C sleeps while X is added, notes a record and is struck. No copy names X, so its note is freed. A and B go back to a log that does. |
| `NO_EVERY_MEMBER` | In a swap B, C and D hold the record, and the note is freed. A's old log does not name D as a member, so only two nodes refute it. |
| `NO_THREE_NODES` | After a swap, A and D are the quorum and D is the witness: two disks. |
| `NO_FENCE_OF_WITNESS` | A and B acknowledge and go back. A successor adopts their old log, and then the first owner's note lands. |
| `NO_CONFIRM` | The same, but W has restarted since its fence. |
| `NO_INHERIT`, `NO_COMMIT_BEFORE_CHILD` | The child's first log names nobody, or the split is noted only under the child's id. |
| `NO_KEEP_ENDED_NOTES` | C misses a seal, the notes are freed, and A and B go back. The old range lives again. |
| `NO_SECOND_WITNESS`, `NO_ADD_FIRST` | One zone holds every witness that counts. Nothing is lost, but writes need etcd. |
| `NO_DOUBT_LEAVER` | Only D gets the record that ends a swap. A successor adopts the swap, and commits on A, B and C. A and B go back. D's log is now the best, and does not name C. |

**Two wrong guesses,** both about rule 5. It first said "three members hold it", which is now `NO_EVERY_MEMBER`. When the owner's part in it went, it became "no copy names the witness", which seemed plainly safe
and was already in the code. The model refuted it within a minute, as `NO_KEEP_UNNAMED_NOTES`: what counts is not the logs that exist, but those that two disks can go back to.

## What was checked

The model has three members, two witnesses and a spare. "Records" are the first owner's, and after a plus the second's, beyond its start record. All of these pass.

| Records | What else may happen | States | In |
| --- | --- | --- | --- |
| 2 + 1 | Changes of witness | 1.9 million | Usual |
| 1 + 1 | Changes, and two faults before the take-over | 1.1 million | Usual |
| 2 + 0 | A swap | 0.2 million | Usual |
| 4 | Changes, and a swap for a witness | 6.3 million | Usual |
| 3 | Changes, a split, a seal and marks | 0.3 million | Usual |
| 4 | Changes by the rule for zones | 60,816 | Usual |
| 2 + 2 | Changes | 24 million | Deep |
| 1 + 2 | Changes and two faults | 19 million | Deep |
| 2 + 0 | A swap for a witness, and two faults | 3.4 million | Deep |
| 2 + 0 | That swap, changes and marks | 1.0 million | Deep |
| 4 | Changes, a split, a seal and marks | 6.7 million | Deep |
| 3 | Those and a swap | 1.1 million | Deep |

The deep ones store hashes of states.

An earlier trial added one fixed witness to `range.pml`, at f42caaea, with its messages, restarts, quarantine and declared losses. It is not in the repository. Without etcd it passed for two owners and one write (78 million states), for
two owners and two faults of any kind (16 million), and for three restarts (11 million). Beside etcd it passed for two writes (14 million). With a further fault later it did not complete, and had found nothing in 163 million.
A note that was sent beside the copies, not after them, closed a range needlessly. Three faults at once lost a write, as they do with three copies.

**Not modelled** in `witness.pml`:

- Calls in flight, the recheck, quarantine and declared losses. That trial had them, but never together with a change of witness.
- A third owner, a second swap, a swap that is called off, and two owners around a split or a seal.
- A member that never got its copy of a joined range. Two disks that go back beside it are stopped by the take-over's search for a later home of the keys.
- The lower range of a join, whose record is an ordinary one. `join.pml` has the rest.
- Missing marks and unvouched disks. A note never vouches for a disk.
- `weir recover --accept-loss` and the upgrade.
- Time. "No pause" is checked only as this: in every state, a witness outside each zone counts.

The simulator has most of those. Its auditor checks the invariant on every copy that lacks a committed record, after every turn. Its nemesis aims at witnesses too, and tells each compute node of other drains, so that take-overs meet changes of witness.
