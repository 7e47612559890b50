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
| Reading | Segments were revoked oldest first, so a verb thread could land a write behind a gap. | 3436fa6 |

No unmutated run gave a client a wrong answer. Even the lost data showed as a range that nobody could
take, so the healing phase found every one of the seeds above.

For the third bug there were two options. Importing nodes could remember, durably, which keys they had
given up without loss; that has to be inherited by grandchildren and withdrawn in step with their
checkpoints. Or the log could say when all replicas have first voted, and a take-over tolerate more
empty replicas until then. Only the second was built. Its price: two real losses before that record
go unnoticed.

One gap is left. A replica that holds a split record unapplied and then misses 32 take-overs shares no
term with the owner, keeps nothing, and still skips the split.

## Does it notice a broken rule?

Each rule was removed in turn, at 710b231. A sweep stops after about 100 failures.

| Rule removed | Failing seeds |
| --- | --- |
| An epoch is won only once | 104 of 197 |
| Length in a log's rank; retries are matched | 102 of 543; 103 of 550 |
| Two copies commit; a fence revokes the ticket | 102 of 638; 102 of 649 |
| Writes below the floor are refused | 70 of 1,500 |
| Quarantine after a restart | 24 of 1,500 |
| Only FLUSH commits | 14 of 1,500 |
| A write waits for its predecessor | 7 of 1,500 |
| Reads are confirmed; a hold freezes the commit point | 5 of 1,500 each |
| A release is confirmed | 4 of 1,500 |
| A child is saved before its parent; a failed replica keeps its journal | 3 of 1,500 each |
| Epoch in a log's rank | 2 of 1,500 |
| Both others are confirmed before a rejoin; a child inherits quarantine | 2 of 15,000 each |
| A fence is durable before its reply | 0 of 1,500 (1 with the earlier faults) |
| Tickets are rechecked; nothing commits before the start record; the kept log is applied before an import | **0 of 15,000 each** |

Spin catches the last three, so for those rules only the design is checked, not the code. The 400
seeds of `sim_test` would often miss anything from the confirmed reads down: run thousands after a
change to the protocol.

The first fault mix looked thorough, and missed both unconfirmed reads and the epoch in the rank in
1,500 seeds. The first guess, more cuts between compute and memory nodes, changed nothing: a deposed
owner learns the truth from the next write that reaches it. Stale reads appeared once clients were
given sides too, for long enough to go looking for another owner. The first settings also never
filled the pool; allowing budgets of 512 KiB brought out three of the bugs above.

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
