# A fence left a DELRANGE half done

**Found by** an independent tester (a model), who checked a record of requests.

**How it shows.** A node stands still for 150 ms amid a `DELRANGE` over 60 ranges. Its client waits, and gets `UNKNOWN` with two or three ranges deleted, in 5 commands of 5. One node's failure should cause no `UNKNOWN`.

**Cause.** The node sends one write for each range, all in the command's lease period. The fence refuses the next one.

**Why it stayed open.** After the first range, `BUSY` would be false. `OK` needs the other writes to land after the fence, and the node cannot tell whether its client has given up and written those keys elsewhere.
So both promises hold only if the ranges commit as one. One way was built, and the others were only considered.

| Option | |
| --- | --- |
| Go on in the next lease period | It deletes acknowledged writes, which is worse. |
| Go on where nobody has used the range since the fence | It helps only an idle cluster. |
| Send all ranges' writes at once | Built, and not kept: see below. |
| Prepare in the owners' memory alone | The node that stands still is often an owner too. Its ranges fail over, and their new owners know nothing of it. |
| Prepare in every range, and commit in one | This would fix it. It needs a new log record and so a new level, ranges that wait for another's verdict, and rules for take-overs, splits, joins and recoveries. |

**The attempt.** A developer (a model) built a port that knew the ranges' bounds from an earlier command, and sent all writes in one turn. The node was stopped for 150 ms, 0 to 2 ms after a `DELRANGE` over 31 ranges was sent.
Of 80 commands, 2 were still left half done with `UNKNOWN`, against 80 before. Each owner judges the deadline by itself, so some log their part and others do not.
It also gives up the order that the manual promises, first keys first, and turns the first range's `BUSY` into `UNKNOWN`. That seemed too much for a fix that is not whole.

The reply is true, no write is lost, and sending the command again completes it.

## Under the rule for late writes

The option that I had dismissed as helping only an idle cluster is now the rule, by interval and not by range: the later ranges are [cleared unless others have used those keys](../births.md) since the fence. If they have, `UNKNOWN` is the true answer, and the manual says so.

If the paused node also owns some of the ranges, their new owner may not be able to tell. On a crowded machine 1 command of 5 was still left half done with `UNKNOWN`, against 5 of 5 before. That was traced later, by reading and then by a trial.

A new owner takes the last verb on a replica for the last use of all the range's keys. A take-over's own verbs count too. So one change of owner after the write was due does no harm, but a second refuses it:
with a paused proxy, a range that was moved once gave `OK`, and one that was moved twice `UNKNOWN`, in both tries of each. A paused node's ranges go to its standbys and soon come back, which is two.

The ranges were deleted one after another, for hundreds of milliseconds after the pause, so the returns caught up with the command. Now [all but the first go out at once](../long-work-born-anew.md#long-commands), and 15 commands of 15 ended well. So did 15 of 15 of the old program that day, so that count proves little.

## Verbs say when the last request came

That left a range that changes owner twice while the port stands still. Three fail-overs of an idle range refused a late range delete in the simulator, in every run.

| Option | Verdict |
| --- | --- |
| The last owner hands its uses over | It has stalled. |
| A verb says whether it serves a request | An idle owner would then copy an adopted write, join a range or move the copies without leaving a trace of the earlier uses. Each needed a case of its own. |
| **A verb says how long ago the range's last request came** | Built. That time includes what the owner has inherited, so it reaches every copy that a later owner may ask. |

A replica takes that age off the time at which the verb arrives, so any delay errs late. Ages under 5 ms are not sent, and a busy range's verbs are as they were. Time records, changes of witnesses and catch-ups no longer count as uses either.

**What is left.** A new owner still knows only when the range was last used, and not at which key. So if the interval ends inside a range that changes owner, a use of that range's other keys gives `UNKNOWN`, as it does without any change of owner. The reply is true.

**Tests.** `NorDoSeveralThoughEachWritesToTheReplicas` and `OwnersThatServeNothingPassAUseOnToNewCopies` in the simulator, and `test_a_pause_leaves_no_delrange_half_done_whose_keys_nobody_else_uses` in `tests/test_fencing.py`.
