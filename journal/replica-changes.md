# Changing a replica set

A memory node that stays away leaves its ranges one restart from closing. Its copies must be replaced
while writes go on, and whatever it holds must be freed if it ever returns.

## One member at a time

Joint consensus swaps a member in one change, but every quorum test would have to know two sets. With
single changes the only new rule is "a majority of the newest set", and the owner writes the removal in
the turn in which the addition commits. This was weighed on paper only. Release 0.2 has [a joint quorum after all](bugs/a-zone-fails-amid-a-move.md).

The price is that moment of four. With the old member dead, three of four means waiting for the new
one. So a learner leaves quarantine first, and is added only once it reaches a commit point within 5 ms, a limit that [grows while it tries](bugs/a-slower-new-copy-never-joins.md).
Over 198 replacements at 300,000 writes/s the addition took 4.7 ms to commit at the median, and 20.5 ms
at worst. A restart in that moment closes the range until the dead node returns or an operator steps in,
as a restart at any earlier time of its absence would.

Learners are not in the log. A new owner forgets them and the planner asks again, preferring a node that
holds a copy already.

"Both others confirm a restarted replica" could never admit a learner while a member is dead. It is now
"a majority of the set confirms, not counting the newcomer", which is the same thing for a member of three.
A take-over of all four tolerates one suspect, not two: the next set may have committed on two nodes.

## A freed copy needs a tombstone

My first thought was that a freed copy is just an empty one, which never votes. But a take-over of all
three tolerates one empty replica. Take a set whose first member was replaced and is stale, whose second
was freed, and whose third is back on an old disk: that is one fault, and looks like a power cut with one
wiped disk. Nothing that those three could say tells the two apart, unless the freed one remembers.

| Option | Why not |
| --- | --- |
| Free nothing until every old member is known to be harmless | A dead node never is |
| Ask the other memory nodes too | Safety would depend on who answers |
| One bit, "was freed" | A member that was added again and gets an old disk would close its range |
| The commit point and set at the time (chosen) | About 50 bytes and one small file for each freed copy, for ever |

The same floor serves an owner that takes its own range again. Its claim may end before the third
replica returns, and the next lane would know nothing, so it marks short replicas as forgetful.

That left a hole, found while reading about a test that failed for another reason (it wanted one line of status for four
ranges, whose third copies need not all be marked; 3 of 53 runs under TSan). A replica that merely lagged cannot be marked until all
three are heard: the third may be whole, and one lost disk must not close a range. So with one laggard, one old disk and a
second old disk that came 7 s later, the claim had given up after 5 s, and three of four ranges were served with old data.

| Option | Why not |
| --- | --- |
| Mark the laggard too | Closes a range that has lost one disk |
| The replicas store the owner's commit point | Would also outlast the owner's restart, but changes the fence, the journal and the status, for two lost disks and a lost etcd record. Not built. |
| A claim does not end while it alone knows of a loss (chosen) | The knowledge still dies with the compute node |

## Take-over asks everyone that it hears of

Fencing one set, adopting, and starting again with the adopted set can go back and forth between two sets,
and gets nowhere from a hint without a majority. A take-over now fences each node that a reply names, in
the same epoch, and looks for any set that its own replies support.

## What the checks found

Spin passes `regroup.pml` with up to 6.8 million states: two owners with two changes, or with one change
and a restart; one owner with three changes and a restart, or two of each. Two owners with two changes and
a restart did not finish in 100 s. It catches each of nine removed rules.

| Found by | Bug | Fix |
| --- | --- | --- |
| 19 of 4,000 seeds | A wish made on old news undid the last one, for ever | `Regroup` names the set that it starts from |
| 1 of 20,000 seeds | Only a restarted replica had the removal. The voters were a majority of the new set, but their logs had the old one, of which they were not. | All replicas may be the basis even then |
| 1 of 40,000 seeds | A replica showed an import that was not yet saved, stopped cleanly, and was taken for an old disk | Only what it held while streaming counts |
| 7 of 60,000 seeds | A left-over copy offered its range with an old epoch, and the members seconded that number. Each successor was refused and yielded. | A member seconds with its own epoch if that is higher |
| 1 of 60,000 seeds | Two replicas copied a new range rather than apply its split a moment later, which left both suspect. One real loss then closed it. | A take-over waits about 0.1 s for them. That only narrows the window. |
| A process test | After a recovery, the old owner answered `BUSY` until it gave up | Recovery goes through that owner's lane |
| A process test, 1 of 23 runs under TSan | The same, for 2 s, when a move that could not finish had fenced the survivor, so that no lane counted as the owner | An owner that hears a later one announce itself stops at once |

None gave a wrong answer. After the last fix one of 40,000 seeds still failed: a burst of writes filled a pool
of 859 KiB, which then refused segments for over 20 ms. Why flushes did not free it sooner is not known.
[A million seeds](million-seeds.md) found more.

With one rule removed, of 3,000 seeds, before the simulator had its [auditor](simulator.md#auditing-states):

| Rule removed | Failing seeds |
| --- | --- |
| The adopted log's set is the fenced one | 17 |
| A change waits for the last to commit | 1 |
| Tombstones | **0**; a process test fails |
| Freeing waits for the commit; a majority confirms a learner | **0** each; Spin catches them |
| A copy applies its log before it is freed | **0**; it rests on reasoning alone |

## Not closed

This was so until [lives and founders](who-may-vote.md).
Two losses before a new range's `complete` record still go unnoticed. The survivor may hold only the split,
and from there "one missed the split and one was wiped", which must reopen, looks exactly like "both took
writes and were wiped". Logging who has voted does not help, as that survivor has none of the log. Only
the replica that skipped a split could tell, by remembering it durably. A freed copy whose node is wiped
later loses its tombstone, and counts as such a loss.

## Waits

`benchmarks/failover.py --targets memory --means kill freeze --keys 1000000 --pool-size 2GiB`, twice, under
`--ack disk`. All nodes shared one disk and 32 cores with other work, at load average 30 to 50. The worst write
of each trial, in ms:

| Span | First run | Second run |
| --- | --- | --- |
| No fault | 15 to 19 | 10 to 32 |
| Killed, until replaced | 24, 31 | 41, 42, 36 |
| Frozen, until replaced | **71, 69** | 20, 18, 31 |
| The killed node starts again | 33, **132** | 46, 36, **99** |

The waits over 50 ms are not explained. In the second run no addition took over 21 ms, so that was not the cause there.
The restart's were later traced to the journal's spare files ([repair.md](repair.md)), and
[docs/performance.md](../docs/performance.md) has the figures from a quiet machine.
