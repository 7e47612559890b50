# A deposed owner acknowledged a lost write

**Status: fixed.** Spin found it, in a case that `model/run` had never tried: marks with two owners and a write. A simulator scenario then showed it in the code.

1. A and B hold a write, which waits for C or for etcd.
2. A goes back to an old disk, and B is declared lost. A new owner starts on A and C, without the write.
3. C loses its disk, and with it the promise to that owner.
4. The first owner has heard none of this. It fills C from B, counts three copies, and acknowledges.

## Cause

A member in quarantine counts as the third copy, since a take-over without voters reads every member. But its fence proved nothing, and the owner's beliefs about A and B were older than the take-over.

## Fix

Such a member counts only once a quorum has confirmed the owner in a round that began after its fence. A later owner has fenced one of any two, so that round fails. It costs one probe of each replica when a member returns.

## The model

| Two owners, one write, two rollbacks or losses | Without the fix | With it |
| --- | --- | --- |
| Everything | Fails | No violation in 261 million states; not completed |
| Only the first owner writes, no reads, and each fault hits another node | Fails after 61 million states | No violation in 228 million; not completed in 9 GB |
| The same, with one fault before the take-over and one after it | Fails after 7 million, in 35 s | Passes, 34 million, in 2 min |

`model/run` has the last. The confirmation also made the case with two owners and no write too large to keep whole states: it now stores hashes of 27 million.

## Tests

`ADeposedOwnerTakesNoNodeThatForgotItsPromiseForAThirdCopy`, and the rule `third-copy-confirmed` in `scripts/rules.toml`.
