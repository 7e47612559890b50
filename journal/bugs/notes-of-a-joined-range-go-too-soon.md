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

## What is left

A drain does not wait for the notes of a range without copies. So a witness that is drained and wiped within those two seconds takes its note along.

The simulator covers this rule thinly. Its random runs leave no regular marks, so such notes mostly just stay there, and freeing a note starts no audit by itself.
With the wait for marks removed, the two seeds took another course and passed. So only `SpentNotesTest` shows that the wait is there.
