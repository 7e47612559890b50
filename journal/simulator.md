# The simulator and the models

Weir's worst bugs need two or three faults within a few round trips, which real processes almost never
give and never give twice. So one thread runs the real owners, replicas, journal, store and client in
virtual time. [docs/testing.md](../docs/testing.md) says how to use it. All timings here are from a
32-core machine that was busy with other work.

At 2071d4a, seeds 200001 to 300000 all passed, at 35 ms of CPU each: 64 million answered calls,
1.5 million take-overs, 130,000 splits, 267,000 imports, 38,000 cuts, 443,000 merges, 887,000 crashes
of memory nodes and 229,000 empty or old disks. Only 203 of those seeds filled the pool.

## Bugs

A seed gives the same run only on the build that it was found with.

| Found by | Bug | Fix |
| --- | --- | --- |
| Seed 1079 | **Lost data.** A replica whose file write had failed stopped counting when the journal was trimmed. After a restart it was gone, on two nodes. | 2625655 |
| Reading, then Spin | **Could lose data.** A replica that held a split record unapplied, and then imported a checkpoint, skipped the split. The child could be left on one node. | 3830607 |
| Spin, then about 1.5% of seeds | A node that had only been down during a split looked as if it had lost the child. One real loss then closed the range for good. | b6ce01f |
| Seed 801 | One forgetful replica withheld the node's clean-stop mark, which made all its replicas forgetful. | cb5eadc |
| Seeds 982, 3716, 4879, 5350 | Two starting owners each took the other's fence for a lost log and struck back at once, until their start records had filled the pool. | 461bd14 |
| Seed 20978 | Uncommitted tails filled the pool, so the start record that would commit them got no segment. | c60e7c2 |
| Seed 202834 | The last block that catching up had filled stayed pinned, and kept another range out. | 0640fac |
| Seed 260565 | A replica voted before the end of its quarantine was durable. A crash made it forgetful again. | 2071d4a |
| The auditor | **Could lose data.** A left-over voter that shared no term with the owner became a learner, and imported a checkpoint older than its own log. It then voted in a set that it had left, where one more stale copy makes a majority. | cff4bf4 |
| Comparing digests | An import released files in the order of a hash table, so a rare seed did not replay byte for byte. | An ordered map |
| Reading | Segments were revoked oldest first, so a verb thread could land a write behind a gap. | 3436fa6 |

No unmutated run gave a client a wrong answer. Even the lost data showed as a range that nobody could
take, so the healing phase found every one of the numbered seeds above.

For the third bug there were two options. Importing nodes could remember, durably, which keys they had
given up without loss; that has to be inherited by grandchildren and withdrawn in step with their
checkpoints. Or the log could say when all replicas have first voted, and a take-over tolerate more
empty replicas until then. Only the second was built. Its price: two real losses before that record
go unnoticed.

A replica that shares no term with its owner cannot tell which of its records committed, and would skip
a split among them. Since 5ed8396 terms are dropped only when every member has caught up, so no member
gets there. A left-over copy still can, after 32 take-overs. That led to the bug that the auditor found. Such a copy could
also be freed with a split unapplied, as [a million seeds](million-seeds.md#second-sweep) then showed.

## Does it notice a broken rule?

`scripts/remove_rules.py` took 8.5 minutes at a30703c, on eight cores shared with other work. The cells give failing seeds
of those run, without stalls. A sweep stops after three failures, so small counts are rough. "Before" is the same
edit with random faults and the clients' view alone; an empty cell was not tried. ✔ marks the core rules, first
checked with Spin.

| Rule removed | Before | Now | Seen by |
| --- | --- | --- | --- |
| A write commits when two replicas hold it ✔ | 7 of 64 | 59 of 64 | auditor |
| A record's checksum ties it to its range and to the record before ✔ | **0 of 2,000** | 0 of 10,000 | no run changes |
| An old tail never parses as part of the log ✔ |  | 8 of 192 | auditor |
| Under `--ack disk` only FLUSH commits | 5 of 960 | 11 of 64 | auditor |
| A retry is matched with its first attempt | 12 of 64 | 15 of 64 | clients |
| A write below its client's floor is refused | 3 of 64 | 3 of 448 | clients |
| A write waits for its predecessor | 3 of 448 | 3 of 448 | clients |
| A conditional write waits for the writes in flight to its keys | 35 of 64 | 35 of 64 | clients |
| A read goes to a replica that holds the log up to the commit point ✔ | 10 of 64 | 14 of 64 | clients |
| A read is confirmed on two replicas ✔ | 3 of 960 | 6 of 4,032 | clients |
| That confirmation begins after the read has arrived ✔ | 2 of 2,000 | 4 of 1,984 | clients |
| A hold freezes the commit point | 4 of 960 | 4 of 960 | clients |
| A release is confirmed | 4 of 448 | 5 of 960 | clients |
| A take-over's epoch is strictly higher ✔ | 30 of 64 | 29 of 64 | auditor |
| A fence revokes older handles ✔ | 20 of 64 | 30 of 64 | auditor, clients |
| A fence is durable before its reply | **0 of 2,000** | 3 of 192 | auditor |
| Tickets are rechecked after the last fence ✔ | **0 of 2,000** | 4 of 960 | auditor |
| The best log has the highest last epoch ✔ | **0 of 2,000** | 6 of 192 | auditor |
| Of those it is the longest ✔ | 6 of 192 | 5 of 64 | auditor |
| A log is cut only at the first record that differs ✔ | 4 of 1,984 | 55 of 64 | auditor |
| The adopted log commits only with a start record ✔ | **0 of 2,000** | 5 of 6,080 | auditor |
| An owner serves only once its start record has committed ✔ | 13 of 64 | 11 of 64 | clients |
| The third replica's old tail is cut before it serves or counts ✔ | 4 of 1,984 | 12 of 64 | auditor |
| A replica that restarts neither votes nor answers ✔ | 4 of 448 | 53 of 64 | auditor |
| Its earlier completions are discarded ✔ |  | 21 of 64 | auditor |
| Both others are confirmed afresh before it rejoins ✔ | **0 of 2,000** | 7 of 448 | auditor |
| It is filled to the commit point before it rejoins ✔ | **0 of 2,000** | 3 of 64 | auditor |
| A take-over of all three ends a quarantine only with the start record ✔ | 1 of 2,000 | 33 of 64 | auditor |
| A replica that has failed keeps its journal |  | 3 of 448 | auditor |
| A split's upper part inherits the quarantine | **0 of 2,000** | 4 of 192 | auditor |
| It is saved before its lower part |  | 3 of 448 | auditor |
| The kept log is applied before an import | **0 of 2,000** | 3 of 4,032 | auditor |
| A replica that imports less than it held gives up its vote |  | 3 of 6,080 | auditor |
| A copy applies its log before it is freed | **0 of 2,000** | 3 of 4,032 | auditor |
| A copy is freed only once its removal has committed | **0 of 2,000** | 3 of 192 | auditor |
| A freed copy leaves a tombstone | **0 of 2,000** | 3 of 64 | auditor |
| A take-over adopts no log below a tombstone |  | **0 of 10,000** | missed |
| A majority confirms a learner | **0 of 2,000** | 6 of 6,080 | auditor |
| The adopted log's replica set is the one that was fenced | 4 of 448 | 3 of 192 | auditor |
| A change of replica set waits for the last to commit | 2 of 2,000 | 3 of 64 | auditor |

The checksum's chain is redundant here. It was meant for segments that are scanned for their end, but a segment
is append-only and knows its length, and an old tail is cut off explicitly. The next row removes the chain and also the cut
that a replay makes, and is noticed. With the chain alone removed, 10,000 seeds sent the very same bytes, once imports were
repeatable. The checksum still guards against bytes that go bad in memory or on the wire, which are not simulated.

A take-over that ignores tombstones is still missed. It needs a stale member, a freed one and an old disk that nothing
unmasks, and then a take-over that hears of those three only. The auditor sees that the tombstone is there, not
that it is read.

### Auditing states

More faults were not what was lacking. A lost write needs a dangerous state, then a take-over from just the wrong replicas, then a
read. The model's `Probe` skips those steps by asking in every state what a successor could adopt, and the auditor
now does that with the real replicas. Its price is that most rows above show a broken invariant, not a client's wrong answer, and
that a seed ends at the first one. The intact build is the check that the invariants ask no more than the code keeps.

Asking about one more fault helped again. The missing tombstone was not seen in 10,000 seeds while the auditor waited for a real old
disk, and in 3 of 64 once it supposed one.

It gave one false alarm, by comparing terms that the owner had since dropped. In one of seeds 1 to 50,000 it minded a former member
dropping a new cluster's start record, [rightly](million-seeds.md#second-sweep). The other 49,999 passed. I took another for false, and excused
former members from keeping what they had been counted for. The next trace showed such a copy still voting, in a set that it had left: the bug
above. Those failures had also made the tombstone rule look noticed, in 2 of 12,000 seeds, although the intact build was
merely lucky on the same seeds. Read the messages, with `--verbose`.

### Aiming faults

The recheck needs the rarest state: a replica is fenced, forgets it, and rejoins the old owner while the other fences
are still on their way. Ambushes that drew independent faults at the first fence reached that in 3 of 10,176 seeds. One
compound fault, "a single replica hears of the step, and then forgets it", made it 4 of 960.

The first fault mix looked thorough, and missed both unconfirmed reads and the epoch in the rank in
1,500 seeds. The first guess, more cuts between compute and memory nodes, changed nothing: a deposed
owner learns the truth from the next write that reaches it. Stale reads appeared once clients were
given sides too, for long enough to go looking for another owner. The first settings also never
filled the pool; allowing budgets of 512 KiB brought out three of the bugs above.

## Joins, lasting snapshots and full devices

A lasting snapshot needed no new checker. Its pages, read by any client at any time, are added to the call that opened it,
so it is judged as one scan between that call's start and end. About one seed in five makes a join, and two in five open a
snapshot. A seed went from 30 to 33 ms of CPU, measured side by side, and to about 41 ms with full devices on a busier machine.

| Found by | Bug | Fix |
| --- | --- | --- |
| About 1 seed in 300 | **Keys out of service for good.** Two sealed ranges on one lane, one with a stale hint, both asked for the same lower range. Each replaced the other's rows before the take-over ended: 31,000 epochs in 30 s, and no join. | A take-over uses the rows of any sealed range on its lane that fit |
| 1 of 15,000 | A power cut undid a burial while the third replica stayed away, and the two copies were taken over for ever. | A sealed log that the directory shows to be joined is buried without the third. An unsealed one still waits: it may hold the only copy of a split's upper part. |
| 4% of seeds | A repair does not take effect while a snapshot from before it is open. | None. Runs with damaged files keep their snapshots under 4 s. |
| 3 of 40,000 | A journal file that was cut short, on a device that is then full, fails the journal until the next start. | None. The two faults no longer meet on one node. |

A node on a full device refuses to start, and cannot mark a stop as clean. The simulator then makes room, as an operator would.
It also waits 1.5 s after room returns, since 17 of 40,000 seeds were refused a write (the four examined, within 0.4 s). Admission now paces
writes from 65% of a pool, and by the backlog of merges. The last calls of 4 seeds in 95,000 caused that by themselves. Allowing a
refusal only while a pool was still that full left two of them. Now a round of calls that was paced is repeated, and one of ten must
pass whole.

The auditor gave two false alarms. It missed a join when a parked split narrowed the range in the very turn in which it began
to serve. And it asked that copies of a joined range keep start records that a late owner had added behind the seal.

| Rule removed | Failing seeds | Seen by |
| --- | --- | --- |
| Merges keep what a pin can see | 7 of 448 | clients |
| A split's upper part inherits the pins | 16 of 192 | clients |
| A snapshot is open only once its pins have committed | 3 of 448 | clients |
| A pin serves only the keys that it was made for | 5 of 1,984 | clients |
| An owner that lacks a pin is confirmed before it says so | 2 of 6,080 | clients |
| A successor ends the pins that it adopts | 17 of 64 | auditor |
| A range with a pin is not sealed | 5 of 192 | clients |
| A write that was waiting is not logged behind the seal | 4 of 960 | clients |
| A successor that adopts a seal serves nothing | 3 of 192 | auditor |
| The rows are read only once the seal has committed | 4 of 192 | clients |
| A join's epoch is above the seal's | 11 of 64 | auditor |
| Nothing is joined to a sealed range | 2 of 3,000 | auditor |
| A join does not apply after a later split at the same key | 3 of 960 | auditor |
| A join takes the upper range's end epoch | 4 of 64 | auditor |
| An owner serves only once its join has committed | 4 of 448 | clients |
| A join carries the retry table | 5 of 1,984 | clients |
| Keys that a split left behind stay dead after a join | 4 of 64 | clients |
| Files are not saved with a state from before a join | 5 of 1,984 | a crash |
| A stamp from before a join is refused | 4 of 64 | clients |
| A stamp from a later epoch is refused | **0 of 16,000** | missed; Spin sees it |
| Only an owner from after the seal shows that a range was joined | **0 of 16,000** | missed; Spin sees it |
| A copy applies its log before it is buried | 2 of 3,000 | auditor |
| A take-over of a joined range buries what is left of it | 1 of 3,000 | auditor; 257 more stall |
| A MultiGet without a freeze finds its keys unchanged | 3 of 192 | clients |
| Such a read is confirmed | 1 of 448 | clients |
| A pin at an earlier epoch's stamp counts only if it was prompt | **0 of 4,000** | missed |

The 38 older removals that had been noticed still are, the slowest (the learner, and the import of less) only after about 8,000 seeds.

The two misses of joins need a deposed owner that stays unaware through a whole split and join, while its lane is in touch with the replicas.
Leases tell it too soon. The unconfirmed expiry was missed in 3,000 seeds until clients favoured the newest snapshot.

## The checker

Groups are checked by a search for a linearization. Snapshots are checked by looking for a cycle, but
only on keys with one writer: elsewhere the order of versions is not unique, and the one order that the
search happens to find could accuse a correct snapshot.

Unknown writes stay open for ever, and the search met them three times.

| Search | Seed 1155, with 52 client restarts | Seed 244648, with 29 open writes to a group |
| --- | --- | --- |
| Remember every point visited | gave up after 5 million | not tried |
| Also skip a point seen with fewer unknown writes spent | stopped after 10 minutes | not tried |
| Also treat unseen values as one, and allow 0, 1, 2... unseen writes | 46 ms for the whole run | gave up |
| First try only the unseen writes that a waiting call needs | not tried | 37 ms for the whole run |

Giving up counts as a failure. A test compares the search with trying every order, on 20,000 small
histories.

## The models

With the epoch compared inside the fence and the cut as a step of its own, the take-over model still
passes, with up to 5.2 million states. The split model reuses it for the child and passes with up to
8.7 million; two owners with a restart and no writes take 18.8 million, and with writes did not finish
in 100 s. `model/run` took 130 s, two checks at a time.

The split model confirmed two rules that had not been stated. A take-over of all three may end a
quarantine only once the start record is *applied*: holding it is enough for one range, but a wiped node
would then re-create the child as an empty voter. And three placeholders must never make a range.
Revoking a placeholder's handles when the split fills it turned out not to matter for safety.

The model at first assumed that a replica holding the split record always applies it. The code did not,
which is the second bug above.

The join model has no lanes and no directories: any range may be taken on behalf of any sealed one. That covers every stale
hint with fewer states, but it cannot show the first bug of joins above, which is one of liveness. It passes with up to
3.3 million states in `model/run`, and once with 17.8 million (three take-overs, a split and a stamp). Each of 16 removals
fails. One rule proved needless for safety: that the lower range be unsealed when it shows that a join is done.
