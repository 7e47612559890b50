# Witnesses in the pool

**This design is not built yet.** Today a write still waits for its third copy or for etcd. `model/witness.pml` checks the rules below, and nothing about them has been measured.

## The problem

Two disks that go back in time must not lose a write in silence. So a record commits only once a third party knows of it: the third copy, or etcd, which takes a mark
from each of the two nodes that hold it. etcd is too slow for that. These figures are from f42caaea. A write is late if it is refused or takes over 50 ms.

| Late writes on 20 + 40 machines, in one run that changed the rule every 5 s | All nodes up | One memory node frozen |
| --- | --- | --- |
| Three copies, or two and etcd | 19% | 21% |
| The same with cheaper marks | 18% | 19% |
| Plain two-of-three, which is unsafe, and bounds what a witness can gain | 12% | 8% |

With no fault etcd used 3.1 of its 4 cores there, and in that run an owner waited 118 ms for a mark on average. On one machine, with 4 + 8 nodes, 20,000 writes/s and modelled round trips of 4 ms:

| Late writes, in two to four runs | Two-of-three | Today | Cheaper marks |
| --- | --- | --- | --- |
| All well | 0% | 0 to 0.6% | 0 to 0.5% |
| One memory node at 25 ms | 0 to 3.5%, the worst with stolen CPU | 3.6 to 5.3% | 0 to 0.3% |
| One frozen | 0 to 0.8% | 21 to 34% | 0.03 to 0.3% |
| One dead | 0% | 24 to 34% | 0.2 to 0.4% |

A mark took about 40 ms, as it is four calls in a row. Cheaper marks cured the model and did next to nothing on real machines, so a witness's gain must be confirmed there too.

A **witness** is a memory node that keeps no rows of a range. It stores a promised epoch and a **note**: the highest rank that it was told a quorum holds.

## The options

They were weighed on paper.

| Option | Verdict |
| --- | --- |
| One witness, and etcd commits the record that changes it | With three zones it shares a copy's zone. When that zone fails, all its ranges wait out a timeout and then ask etcd at the same moment. With etcd away too they take no writes. A witness that is merely slow also shows in the tail until it is replaced. |
| Two witnesses, and both must note | The slower one sets the pace, and a zone's loss still stops it. |
| The owner takes any node that answers | After a power cut a take-over would have to hear every node. |
| A witness that takes the log's tail beside the copies | It saves the note's round trip, but grows for as long as the third copy is away. Build it for comparison if that round trip shows. |
| **Two witnesses in two zones, and either one's note will do (chosen)** | A slow or dead witness delays nothing, so replacing it is never urgent. It costs a second small call. After a power cut a range waits for five named nodes instead of three. |

etcd's marks stay, for clusters of three, for an upgrade, and for when no witness answers. So they still commit if a zone takes a copy and every witness, as it can with four memory nodes.

## The rules

All follow from one invariant: **a log that lacks a committed record is refuted by three of the nodes that this very log names, or by the marks of two.**

The range's state lists its witnesses. Each is **serving**, since some position, or **retired**. Both kinds are **named**.

1. **Commit.** A record commits on three members or on a quorum's marks, as today, or on a quorum and one counted witness's durable note. The owner sends the note to all counted witnesses
   once a quorum holds the record and the start record. That quorum must do without the witness's own node.
2. **Counting.** A witness counts once the record that adds it has committed. It stops counting as soon as the record that retires it is appended.
3. **Promises.** A witness refuses every call from below its promise, also one that frees its note. After each attachment it counts only once a quorum has confirmed the owner, as a third copy in quarantine does.
4. **Take-over.** A majority of voters asks no witness. Any other basis fences and rechecks every witness that the best log names, and adopts no log below a note.
   It awaits a silent one until that is declared lost. One that has no note bars nothing, but stores the promise.
5. **Letting go.** A note is freed only when the record that ended its use has committed, and either every member holds that record or a quorum's marks cover it.
6. **An adopted swap.** Until its start record commits, a successor counts neither the newcomer nor the leaving member alone as a third copy: it needs all four, or marks. This rule is [built](bugs/an-adopted-swap-counts-the-leaving-member.md).

| Event | What happens |
| --- | --- |
| A witness is slow, dead or drained | Three records, each after the last has committed: **add** the new one, **retire** the old one, and, once rule 5 allows, **strike** it from the list. Then its note is freed. All three commit like any write, and writes flow between them. Only the strike can wait for etcd, while a member is away, and no write waits for the strike. |
| A zone takes a copy and a witness | The other witness commits the writes, and the records that replace the first. |
| A split | The split commits under the parent's notes before the child serves. The child inherits the list, and all who serve count at once. Notes go by range id, so the child starts with none, and nothing is copied. |
| A join | The seal commits under the upper range's witnesses, and the join under the lower range's, whose list stays. The upper range's notes are freed by rule 5, with the seal as the record. |
| A swap | The list stays, and a member still leaves only after a quorum has marks. The newcomer may be a witness, as it must be with four nodes. Rule 1 keeps it from counting twice, and it is then replaced like any other. |

## The counterexamples

A, B and C are members, D is a newcomer, and V, W and X are witnesses. "Goes back" means unnoticed. Each macro removes one rule, and `model/run` expects its violation.

| Macro | What goes wrong |
| --- | --- |
| `NO_COMMIT_BEFORE_COUNT` | X notes the record that adds X. A and B go back, and no log names X. |
| `NO_STOP_AT_RETIRE` | A retired W notes the record that strikes it, or a later one. A and B go back to the strike, and nobody asks W. |
| `NO_ASK_RETIRED` | Only C gets the record that drops W. A successor adopts the log before it, and commits through W. A and B go back. C's log is now the best, and does not name W. **So one record cannot replace a witness.** |
| `NO_ASK_BOTH` | The only note is on the witness that was not asked. |
| `NO_COVER_BEFORE_STRIKE` | C sleeps through all changes. Its log names only witnesses whose notes are freed or old. |
| `NO_EVERY_MEMBER` | In a swap B, C and D hold the record, and the note is freed. A's old log does not name D as a member, so only two nodes refute it. |
| `NO_THREE_NODES` | After a swap, A and D are the quorum and D is the witness: two disks. |
| `NO_FENCE_OF_WITNESS` | A and B acknowledge and go back. A successor adopts their old log, and then the first owner's note lands. |
| `NO_CONFIRM` | The same, but the successor has since replaced W, whose promise went with its note. |
| `NO_FENCE_BEFORE_FREE` | A deposed owner frees the note of a witness that its successor has added again. |
| `NO_INHERIT`, `NO_COMMIT_BEFORE_CHILD` | The child's first log names nobody, or the split is noted only under the child's id. |
| `NO_KEEP_ENDED_NOTES` | C misses a seal or a split, the notes are freed, and A and B go back. The old range lives again. |
| `NO_SECOND_WITNESS`, `NO_ADD_FIRST` | One zone holds every witness that counts. Nothing is lost, but writes need etcd. |
| `NO_DOUBT_LEAVER` | Only D gets the record that ends a swap. A successor adopts the swap, and commits on A, B and C. A and B go back. D's log is now the best, and does not name C. |

**A wrong guess.** Rule 5 first said "three members hold it". That passed with swaps and with changes of witness, and failed only with both together: it is now `NO_EVERY_MEMBER`.

**`NO_DOUBT_LEAVER` needs no witness, and was the program's rule until step 1.** `HeldByThree` doubted only the newcomer, and `reconfigure.pml` checks marks with one owner only. By a reading of the code, the loss also needs D to be away throughout the second term,
A and B to go back no further than their marks, and both C and the last owner to be silent at the take-over. It has not been reproduced in the program.

## What was checked

The model has three members, two witnesses and a spare. "Records" are the first owner's, and after a plus the second's, beyond its start record. All of these pass.

| Records | What else may happen | States | In |
| --- | --- | --- | --- |
| 2 + 1 | Changes of witness | 708,862 | Usual |
| 1 + 1 | Changes, and two faults before the take-over | 471,615 | Usual |
| 2 + 0 | A swap | 153,892 | Usual |
| 4 | Changes, and a swap for a witness | 3.1 million | Usual |
| 3 | Changes, a split, a seal and marks | 148,911 | Usual |
| 4 | Changes by the rule for zones | 39,346 | Usual |
| 2 + 2 | Changes | 6.1 million | Deep |
| 1 + 2 | Changes and two faults | 4.8 million | Deep |
| 2 + 0 | A swap for a witness, and two faults | 1.7 million | Deep |
| 2 + 0 | That swap, changes and marks | 847,638 | Deep |
| 4 | Changes, a split, a seal and marks | 2.7 million | Deep |
| 3 | Those and a swap | 490,095 | Deep |

The usual checks, with the 16 that must fail, took 115 s of CPU. The deep ones store hashes of states. Five records with changes and a swap were stopped after 150 s without a verdict.

An earlier trial added one fixed witness to `range.pml`, at f42caaea, with its messages, restarts, quarantine and declared losses. It is not in the repository. Without etcd it passed for two owners and one write (78 million states), for
two owners and two faults of any kind (16 million), and for three restarts (11 million). Beside etcd it passed for two writes (14 million). With a further fault later it did not complete, and had found nothing in 163 million.
A note that was sent beside the copies, not after them, closed a range needlessly. Three faults at once lost a write, as they do today.

**Not modelled** in `witness.pml`:

- Calls in flight, the recheck, quarantine and declared losses. That trial had them, but never together with a change of witness.
- A third owner, a second swap, a swap that is called off, and two owners around a split or a seal.
- The lower range of a join, whose record is an ordinary one. `join.pml` has the rest.
- Missing marks and unvouched disks. Those rules stay as they are, and a note never vouches for a disk.
- `weir recover --accept-loss`, `--ack memory`, the upgrade, and notes that an owner died before freeing.
- Time. "No pause" is checked only as this: in every state, a witness outside each zone counts.

## The build plan

Each step can land by itself, since a range with an empty list behaves as today. Paths are under `src/`.

| Step | Files | Change |
| --- | --- | --- |
| 1 | `compute/owner/replication/replicator.cc` | Done: rule 6 is in `HeldByThree`, with the scenario `AnAdoptedSwapNeedsMarksWhileTheNewcomerIsAway`. |
| 2 | `protocol/log/record.h`, `range_state.*`; `docs/formats/log.md` | A record `kWitnesses` carries the whole list. The state keeps `{node, since, retired}` for each, and a split's child gets them with `since` 0. It needs a new level, a new version of the state, and golden samples. |
| 3 | New `protocol/wire/witness_calls.h`; `operations.*`, `permissions.*` | `FenceWitness{range, epoch}` returns a ticket and the note. `Note` carries many pairs of ticket and rank, and with no rank is the recheck. `FreeNote{range, epoch}` frees one. A restart voids tickets. |
| 4 | New `memory/replica/witness/notes.*`; `call_server.cc`, `restart/recovery.cc`, `inventory.cc` | A table from range to promise and note, apart from the replicas. Changes go through the journal and are durable before the reply. The table is saved before the journal is trimmed. The inventory lists it. |
| 5 | `protocol/quorum/verdict.*`, `standing.h` | `Copy` gains the named witnesses, and `Evidence` their answers. `kAll` and `kAllButLost` become `kSilent` while one is neither heard nor declared lost. Notes raise `Evidence::committed`. The status then names the awaited node through the same function. |
| 6 | `compute/owner/takeover/takeover.cc`, `commit_check.cc`, `cleanup.cc` | Fence the witnesses when voters do not suffice, and add them to `Recheck`. The commit check accepts a witness in place of marks. The clean-up frees a joined range's notes last, by rule 5. A recovery asks none, and its leap outranks their notes. |
| 7 | New `compute/owner/replication/witnesses.*`; `replicator.*`, `peer.*` | Attach ahead of need, with `attached_round` as a follower has. `Committable` gains a term for notes. `ThirdCopyIsLate` asks for notes, at once if the third member is silent or not streaming. It asks for marks only if no witness counts or all are overdue. A peer sends one `Note` a turn for all its ranges. |
| 8 | `compute/owner/replication/reconfigurer.*` | Add, retire, strike and free, each when the log is settled. `OnSetApplied` already gathers the marks that rule 5 needs. |
| 9 | New `protocol/topology/witness_choice.*`; `compute/planner/` | The owner chooses, so that it needs neither etcd nor a planner: the two best nodes by a hash of range and name, in two zones, that are not members, lost, draining or slow to note. The directory knows zones and losses, and must learn drains. It keeps a witness that still qualifies. A drain ends only when the node has no notes. The planner frees a note once all nodes answer and none has a copy of its range. |
| 10 | `testing/sim/`, `tests/test_open_marks.py` | A scenario for each counterexample, and faults for a witness that is lost, old, restarted or changed amid a take-over. Give the open test a fourth node. Assert that no mark is asked for while a witness answers. |

Then repeat both tables above beside plain two-of-three, and add a frozen zone and a rolling restart. The patience before a note, before marks and before a replacement are for those runs to set.
