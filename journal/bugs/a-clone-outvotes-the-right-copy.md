# A repair cloned the copy that differed, and the two outvoted the right one

**Status: fixed.** An independent tester (a model), on the faults that the manual admits, found it in 3 of 3 runs.

One node had a wrong value in each of 12 ranges, and the status named it. A second node died and was replaced. Many new copies were filled from the wrong one, and the status then blamed the last good copy.
Following its advice left 2 to 7 of the 12 keys wrong for good.

## Cause

The source of a new copy was drawn from all peers, and the comparison counted copies, wherever their rows had come from.

## Fix

An outvoted copy [gives no peer its rows](a-copy-known-to-differ-answers.md), and no old copy is freed on its word. That alone would have made things worse: a copy can be cloned before any comparison has seen its mistake, and the two would then have had the right one replaced with no operator involved.

So each copy stores its **origins**, the nodes that made its rows out of the log. A copy that is filled takes those of its source, and one that is repaired adds them. Only two copies without a common origin can outvote a third.
A copy becomes its own origin once all its keys have been confirmed in turn. It starts that count again whenever it takes rows from a peer or gives some.

A join had the same mistake: it takes the rows of any two copies that agree. It now first weighs the digests of all members, and seals the range only if some are confirmed. After the seal a tie could never end, as nobody can write.
The first version also refused a join with one outvoted copy, which a scenario rightly expects to work. Two other scenarios joined a range whose only copies in reach were a source and its clone. They now have one confirmed first.

## Cost

For one or two scrub periods after a move or a refill, a difference may be a tie. Those keys then cannot be read until they are written again. The same holds after the upgrade from 0.2, whose copies have no known origin.

A join reads the range once more on each copy, and waits while only one witness answers.

## Tests

`AJoinDoesNotTakeItsRowsFromAWrongCopyAndItsClone`, `NoNewCopyIsFilledFromAnOutvotedOneEvenIfNoOtherCanBeReached` and `AWrongCopyAndItsCloneDoNotOutvoteTheRightOne` in `comparisons_test.cc`.
