# A joined range's notes went too soon

## What happened

The simulator's audit failed in two of 13,334 seeds, and only in GCC's build, which draws its chances in another order than Clang's. No write was lost in either.

A range was sealed on two members and a witness's note, and joined. Both copies were buried, so no node showed a copy, and the planner freed the note.
But the third member knew nothing of the seal. In seed 608 it had missed the split that made the range, and in seed 673 it was declared lost and came back. Only two disks then refuted the old log, and no mark was known to cover them.
If both went back in time, the old range could have lived again beside the one that had its keys. The route in etcd and the search for a later home would usually have barred it.

## The fix

The notes of a range without copies stay until every node's mark in etcd covers the journal that it had when the copies were seen to be gone. The regular marks do that within about two seconds, so it costs no call.
The audit now credits any mark of a node to a copy that it has buried, up to what owners had counted on it for, which was durable. It had counted only the marks that an owner asked for.

## Wrong guesses

- **Keep those notes only while a node is declared lost.** That mended seed 673 alone, and would have kept them for ever beside a node that never returns.
- **The audit cannot see an archived removal mark.** Seed 608 did archive its marks at once, but a trace showed that the empty member had never held the range.

## Drains

A drain looked only at the ranges that are served, so a witness could be drained and wiped while it had such a note. That was not a matter of two seconds: no note is freed while any memory node is silent.
The rule is now the other way round. **Every note holds a drain up, unless its range has three copies that are caught up.** The planner looks sooner while such notes wait, and the drain says what they wait for.

We considered marks before each join, which would need no notes afterwards. But a sealed range serves nothing, so its keys would then wait for etcd.

## A second look

Another developer (a model) read the fix and its follow-up, and found no fault. An inventory reads the journal's end after the copies, so that end covers the seal. A mark of a node's earlier process can pass for a later one's only after an old or empty disk, which counts as lost.
The audit credits less than the planner waits for. The follow-up, for a copy that comes back, had no test and now has one.

The simulator now leaves regular marks while such notes wait, and audits a range whenever one of its notes is freed. At other times it leaves none, as they would only make old disks easier to notice.
That has not made the random runs sharp: with the wait for marks removed, 2,500 seeds still passed. They seldom join a range while a member lacks its seal. So `SpentNotesTest` remains the only test of the wait.
