# Simulating faults beyond the promises

## The problem

The simulator allowed no second loss until the first had healed, and never ran `weir recover --accept-loss`. Release 0.1.0 reopened a
range that was split off with writes missing once two disks were wiped, and a million passing seeds could not have said so. Weir now
promises something for any number of losses that it notices: a range may close, but gives no wrong answer, and loses only what the
recovery reports. That needed a test.

## What was built, and what else was considered

| Question | Choice | Not chosen, and why |
| --- | --- | --- |
| How many losses? | A budget of 1 to 12 beyond the promised one, which opens at a random time. | No limit: every range would close early, and the rest of the storm would meet nothing. Even so, about 3 runs in 4 need a recovery. |
| How is each loss noticed? | etcd's mark is always current in this mode. | Stale marks make an unnoticed rollback, which beside a second loss is the one stated limit. |
| Who recovers? | The real `Fleet`, `Chart`, `WhyClosed`, `PlanReopenings` and `StageOf`. Only the order of the steps is the simulator's. | A planner of its own. Five of the faults below lay in, or showed through, the real code. |
| What may be lost? | The history up to the recovery must pass whole. Afterwards each reported key starts from the first value read, which some write must have sent for it. | Dropping the reported keys would check nothing after a recovery. Making their earlier writes "unknown" makes the search exponential. |
| How does the auditor know that a node never had a range? | From the simulator's own record of crashes and losses. | Reading lives and founders would repeat the rule, and its mistakes. |

The auditor is stricter than before in three ways: an empty member that lost nothing counts as a voter for a stale log, a copy that is born
a voter owes what had committed at its node's last crash, and beyond the promises no two copies that believe themselves intact may both be stale.
It is weaker in one. A replica used to owe what had committed at its *last* fence, and now at its *first* since it started. A deposed owner that has
committed the replica's identity may let it rejoin later; the replica has then promised no later epoch, so it has forgotten nothing.
For the same reason a node owes nothing to a range that was split off after its last crash, as the parent's log may have named it.

The promised mode now also exiles a node of three, declares exiles lost, and recalls one only if another node has lost data. If all other nodes
merely stopped cleanly or slept, the cluster must heal with no help. With every node up, the status must call no range closed.

## The old rule

On the rule of 0.1.0, 25 of the first 1,000 seeds beyond the promises adopted a log that lacked committed records: 10 in a range that was split
off, and 15 in the first range, before its `complete` record. Nobody had noticed that second form. Six scripted scenarios failed there too.
The one that puts a disk and etcd back to a clean stop cannot fail on a rule that never resumes; removing the check of incarnations fails it.

## What it found

| Fault | Seen | Fix |
| --- | --- | --- |
| Keys whose range had no copy and no route stayed unserved, and no command helped. | 44 of 1,000 seeds | The recovery founds a range in the gap. |
| A copy that came back after a recovery revived its range, and two ranges served the same keys. | 2 of 3,191 | A recovery ends with a join, so the rules for joined ranges bar and bury the other. |
| Copies of such ranges were never freed, and were offered to lanes for ever. | 28 of 3,191 | The same. A take-over that finds no log also asks the heir's owner. |
| A range was founded anew under its old id and with other bounds. A copy at position 0 came back, and took the new log for its own. | 1 of 1,500 | It gets a new id. |
| The command waited in vain for a sealed range to be served, and gave up before it had filled the gap below. | 1 of 1,500 | A sealed range counts as reopened once its start record commits. |
| A deposed owner's uncommitted split hid the real range in the chart, and the status advised accepting a loss. | 1 of 1,500, within the promises | A range that only takers speak of gives way, and is not closed. |
| A left-over copy of a joined range showed through an unapplied split, and the status called it closed. | 1 of 16,000, within the promises | Any copy that has applied the join hides it. |
| The status went by the applied replica set, so a freed member passed for a second loss. | 1 of 5,000, within the promises | Inventories also show the set at the end of the log. |
| A stop right after a new life left an old receipt as the journal's note. A later start took the intact disk for an old one. | 2 of 5,000 | Each start sets the note. |

For the revived range, comparing the epochs' leaps would also have worked, with no new record. But the chart, the hints and the search would each have
needed a second rule, and a fence alone raises a copy's epoch. A join needs none.

## Wrong guesses

- Most early failures after a recovery were the simulator's. Its planner remembered ranges that the real one would have forgotten, and ordered
  take-overs that hid the gaps. It now believes the chart.
- The first fix of the chart let a range that only takers speak of hide nothing at all. In 1 of about 3,000 runs beyond the promises, a reopened range was split at once, the old range
  above showed through, and the recovery founded it a second time. Such a range still hides one that its parent had joined.
- The simulator took a node for whole once it voted on every key. But it may rejoin before it has applied a split, and the upper part, whose founders
  name its old life, must rejoin by itself. A second loss just then closes that part, rightly.
- The check that a node notices no loss that did not happen first failed 74 of 2,000 seeds. A node that dies before its journal has the gap
  rightly finds the same loss again.
- The auditor first took a node for one that never had a range if its loss came before the range's first commit. It may have promised an epoch by then, so
  any loss now makes it suspect.
- The first scenario for comparing ranks passed on the old code. A cut link delivers late rather than never, so the long write had committed.

## Removing the new rules

| Rule | Noticed by |
| --- | --- |
| `absence-life`, `absence-incarnation` | The auditor, each in 3 of 64 seeds |
| `child-judged` | The auditor, 7 of 64 |
| `rejoin-enrolled` | The auditor, 2 of 64 |
| `one-lost` | The auditor, 1 of 192 |
| `import-judged` | The auditor, 1 of 448 |
| `declared-is-lost` | The auditor, 1 of 960 |
| `new-life` | The status, 6 of 64. The same loss is then found at every start, which hides the danger that the rule is for. |
| `token`, `resumes`, `vote-named`, `absence-votes`, `declared-reopens`, `search-rank`, `route-buries-nothing`, `recovery-joins` | Their scenarios |
| `learner-enrolled` | The auditor, 2 of 6,080 |
| `recheck` | Not in 2,000 seeds, where 4 of 960 used to notice. Probably the identity record now voids the reply that those seeds used. Spin still finds a lost write without it. |

## What is allowed for

- Beyond the promises, damage may hit the last copy. Calls that read may then fail. If the cluster is stuck and the status shows damage
  that no peer can mend, the run ends early, and only its history is judged: about 5% of those runs. That includes a real limit: a damaged copy fills no other
  until its repair ends, and a repair ends only under an owner, so a range with no other copy cannot be reopened.
- A reported key may show the value of a refused write. Its first attempt lay uncommitted in the copy that was left, and the later log, by which its retry was
  refused, was lost. The recovery cannot drop that tail, which may as well hold acknowledged writes. It happened in 1 of about 3,600 runs.
- A snapshot of reported keys may expire early, and a sealed range that was reopened may be buried without a join.
- The operator runs the recovery again while ranges are closed, as a reopened log may hold a split. It brings the exile back if the command asks for a node.
- With three nodes, the log that is kept for an exile can fill a tiny pool beyond the point at which writes are paced. The exile is then recalled.

## A sealed range that returns

Seed 316592 at 3a1c9d3: a stale sealed range waited for the range below. A recovery gave its keys to another range, and then founded the one below anew, with an
end epoch of 0. The stale range was joined to that, so two ranges served the same keys. A seal had been thought to make any left-over harmless. Now a route
whose range starts at the same key bars a sealed log too, both its take-over and its join. Having the recovery raise the end epoch of the range below would need no
route, but misses the case in which only the sealed range is founded anew. That case is the scenario, which fails without the bar.

## A sweep of 60,000

Seeds 1000001 to 1060000 at 6337eac had five failures, all beyond the promises, and none a wrong answer. Each passes with its fix.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1028231 and two more | After a recovery, scans across ranges were refused until the range had taken more writes | A merge stores the read floor that it was told of, which can lie beyond its checkpoint. The journal in between was lost, so the reopened log ended below the floor. | A checkpoint is opened with its floor at its own position at most. Its files hold no later version that could have hidden one. |
| 1045991 | `SNAPSHOT OPEN` got `BUSY` from a healthy range | Its owner had just been deposed, and took that for full replicas | An owner without a quorum has the client try again |
| 1055559 | The recovery asked for a third node | Keys without any copy were founded anew only on three nodes that answer | A lost node may stand in, as for other ranges |

Seed 2037670 at 6995475 was within the promises. Only a learner had applied a split, and the parent was between owners. The status saw three members without the
upper part, and advised giving it up. It now waits for the parent, unless that is closed too.

Seed 2052343 there had an intact disk taken for an old one. A start made its latest receipt the journal's note only after the next commit, and the receipt
was trimmed first, which left one from an earlier life. A replayed receipt is durable already, so it is now the note at once.

The 200,000 seeds from 3000001 had five failures at bd16b45.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 3041038 | **Two ranges served the same keys** after a recovery | A sealed copy from before a split took the upper keys back. It served nothing until its join, so those keys were founded anew too. | A sealed range takes no keys back |
| 3039144 | The same | A stale copy on a node outside the set outweighed the route of a join. The joined range was reopened, while its heir only waited for a silent member. | Only a member's copy outweighs a route |
| 3047246 | A replica never caught up, within the promises | It refused a paced copy by an old measurement of its disk, and an idle node takes no new one | A refusal wakes the node |
| 3146922 | A scan timed out instead of naming the damage | Two copies were damaged, and the owner kept waiting for the third, which was declared lost | It does not wait for a lost one |

Seed 3143851 was mended later, as the last section tells. The only copy left had a damaged file, which is a stated limit. Its repair needs an owner that lasts 3 s, and the simulator's planner kept
ordering another lane to take the range. The repair ended just before the run was judged, so the run was not excused for it.

Two more came from the first seeds after 4000001 at ea61729, both within the promises.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 4000403 | A clean stop beside a dead peer closed a range | The voter had just imported a checkpoint and not saved it, and was left off the list for that | It is listed: it returns with its earlier copy, which has all that it was counted for |
| 4021170 | The status advised giving up an intact range | It took the replica set from a taker, which had so far heard only a stale copy | Copies that answer know better |

That last fix was too blunt. A sweep from 5000001 at 3570a90, ended early, had four failures, none a wrong answer.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 5027089, 5076771 | A range was closed, and neither the status nor the recovery knew | The best log ended in a set of four, of which two were lost. The status went by the set of three that another copy had applied. | A taker reports the rank of the log that it saw. The set of the taker with the highest rank counts, unless a copy has applied more, or as much and has a set pending. A reviewer found the need for the highest rank and the tie. |
| 5033788, and 6026796 at 34e7635 | One node kept a forgetful copy of a joined range | See the next section | |
| 5045704 | The status advised giving up the first range of a cluster that was still being founded | Two members had answered, with nothing, and the third could not be reached yet | See the next section |

## Sweeps of hundreds of thousands

These ran on 128 to 240 cores, at about 35,000 seeds a core-hour.

| Seeds | Code | Failures |
| --- | --- | --- |
| 8000001 to 8400000 | 14fe801 | 12 |
| 8400001 to 8900000 | With the fixes for those | 4 |
| 9100001 to 9700000 | 5bd5d9d | 6 |
| 10000001 to 10200000 | With the fixes for those | 1 |
| 10200001 to 10400000 | With the fix for that | None |

Each of the first four found a new kind of failure, at about one seed in 100,000. So the clean one does not show that none is left.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 10160080 | **A reopened range was buried** | A node that had been away returned with the tombstone of a join that the recovery had given up | A tombstone ends no log that a later recovery has started |
| 9494988 | Within the promises, a read found no owner for 3 s | A rival had fenced one of the last two replicas and given up. The owner waited 2 s for a round that could not succeed. | Without a majority attached, it gives the range up after the rival's 200 ms |
| 8130256, 8700679 | **Two ranges served the same keys** after a recovery | A copy from before a split took the upper keys back. Then it lost its owner, or was split again at once, and the recovery's next step did not see that and founded those keys anew. | That step is skipped if the log below has the keys, or if the range that is there now has a copy or descends from this recovery |
| 8033876, 8327112 | Within the promises, the status advised giving up a joined range | The owner buried its copies, and died before the range below had applied the join | Inventories show the range at the end of the log. Such a range waits for the one below. |
| 6026796, 8152978 | A copy of a joined range was never buried | A lane had adopted the sealed log, and waited for a quorum that the burial or a lost disk had ended. Its claim kept all take-overs away. | A sealed range looks for an heir's route every 5 s, and is then taken over anew. As before, only the heir's owner can confirm a burial. |
| 8100564, 8033216, 8352787 | A recovery did not end | The only copy was damaged. Its repair waited for the floor, which a new owner holds for 3 s, and rivals kept deposing that owner. | A recovery's owner keeps nothing for earlier readers |
| 8301411 | The same | The reopened range was left over from a join, and was buried. The command kept asking for it. | A range without a copy counts as done |
| 8337831 | The same | One compute node remembered an heir of which no copy was left, and that barred a sealed range for ever | A recovery that is later than the heir lifts the bar |
| 8352672 | Keys stayed unserved, and the status said to wait | The sealed range above had a lane try for them without end, so they were no gap | A range that only takers speak of is a gap too, once a voter below has applied the split |
| 8680418 | A read timed out instead of naming the damage | Two copies were damaged, and the third was away but not declared lost | After 1 s, damage on a majority is the answer |
| 9286705 | **Two old data disks went unnoticed** beside their current journals | A crash came between saving a checkpoint and committing its receipt. The next start took the receipt for issued, and trimmed the journal. | A start issues a receipt for its newest checkpoint, if that was begun after the latest receipt |
| 9274884 | **Two ranges had the same keys** after a recovery | A stale copy of a joined range was reopened, while its heir's only copy was away and so could not be | A range is not reopened while the closed one just below it cannot be |

In these the simulator was wrong.

| Seeds | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 8224549, 8369416 | A snapshot expired after a recovery | It reached into a reported range, but shared none of the workload's keys with it | The check compares bounds |
| 5045704 | The status seemed to advise giving up the first range | The real status judges no range before the founding. The simulator asked `WhyClosed` directly. | It waits for the founding, and then asks |
| 8830782 | A gap stayed | The operator declares the exile lost on the toss of a coin, and lost every toss | After 15 s it always does |
| 8837739 | A copy from before its seal was not buried while a member was away | That is the rule: the absent copy may hold a split that a tombstone from the stale one would drop | The exile is recalled, and the copy must then go |
| 9415511, 9494621 | Within the promises, a range had no owner while a member was away | Its only other copy was damaged, as the third node had never made the range. Only a lagging third copy had the exile recalled. | A missing one does too |
| 9277647 | A range stayed closed | It waited for the one below, which only the exile could repair. The operator had left by the time that it was recalled. | The operator recalls it, and goes on |

The chart now takes a range's replica set from the copy whose log has the highest rank, as a take-over does, and asks no taker. That replaced
three rules with one. `StateAtEnd()` would have served, but it copies the retry table and decodes every unapplied write, for each inventory
and under the replica's lock. So the walk skips writes.

Two other fixes for 8337831 were weighed. Sealing the range again in the recovery's epoch would let the range below take keys that it had since split off
to a living range. Lifting the bar for the recovery's owner alone would bring back seed 316592 after a second recovery.

The first fix for the tombstone from before a recovery was incomplete, as a reviewer found. It compared the tombstone with the log of the same node, and a node that
has only the tombstone has no log. If that one answered first, every take-over ended, though the other two held the range. A take-over in a later recovery's epoch now
waits for them. The replicas' own check is what keeps the data when a lane knows of no recovery, and it now has a rule and a scenario.

With that fix, 2 of the 210,000 seeds from 11000001 failed, both as **two ranges with the same keys** after a recovery: 11027820 and 11166760. Both also fail without it.
A range had joined the one above and then lost every copy and its route, so the chart showed a gap. The recovery reopened the upper range first, and filled the gap 2 s
later. No copy of the lower range was left in either run, but one on a silent node could have come back meanwhile. The reviewer of the fix for 9274884 had named
this very case, and it had been left. A range now waits for a gap below as it does for a closed range, and the command goes round again once it has filled one.
The 200,000 seeds from 12000001 then passed. So had those from 10200001 before these two fixes, which shows how little one clean sweep proves at a rate of one failure in 100,000.

A gap is left in the receipts. If the checkpoint whose receipt was lost was begun before the latest receipt, a start cannot tell which of the two was saved
first, and issues none. A data disk from just between those two saves then goes unnoticed until the next checkpoint.

## A write without an answer that landed after a recovery

Seed 20016289 at 5f20a58 was reported as a wrong answer. A client had sent a write and died before any answer. The write landed on a compute node's next
take-over, just after the recovery and the first read of that key. That is allowed, but the check had dropped all earlier writes of a reported key. It now keeps those that had no answer.
They still may not follow a later write of their own client, and the value that a recovery leaves counts as one. So a false alarm remains possible there.
