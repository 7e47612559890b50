# A drain dropped the only right copy of a disputed key

**Status: fixed.** An independent tester (a model) found it while trying to break [the fix for clones](a-clone-outvotes-the-right-copy.md).

One node had wrong values, and a second was replaced, in part from it. The keys were disputed, and no read was wrong. The operator then drained the third node.
Afterwards `GET` gave the wrong value, and the status no longer named those ranges.

## Cause

Nothing kept a change of members from removing one side of a dispute. The wrong copy and its two clones were left, and when all members agree they are confirmed.
By reading, balancing and the replacement of a node that is away could do the same with no operator.

## Fix

Before an owner begins a swap, it asks the members that stay. It goes on only if one of them has no disputed keys, or if the one that leaves is declared lost.
The planner's repairs start no new copy for such a range, as that would take the turn of other ranges.

Two ideas were dropped unbuilt. The owner's own list of differences is empty for 3 s after a take-over, when the newcomer may already be filled. And if a disputed copy gave no peer its rows, a lost node could not be replaced.

## Cost

Each swap takes a few small calls more; not measured. A drain waits until the dispute ends. A disputed range whose third node is away has two copies until that returns or is declared lost.

A difference that no comparison has found yet holds nothing back.

## Tests

`TheOnlyRightCopyOfADisputedKeyStaysUntilTheKeyIsWritten` in `comparisons_test.cc`, and `OnlyALostNodeIsReplacedWhileTheOtherCopiesAreDisputed` in `repairs_test.cc`.
