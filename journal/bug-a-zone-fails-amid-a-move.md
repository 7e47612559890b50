# A zone that fails amid a move closes the range (open)

**Found by** an independent tester, who aimed a zone's loss by the owners' log. Kills at random moments of a drain missed it 17 times of 17.

**Cause.** A move adds the new copy, and then removes the old one. In between the range has four members, and needs three. With three zones, one zone has two of any four.
Nothing is lost, and the range reopens when one of those two returns.

| Option | Why not |
| --- | --- |
| Remove first, and then add | With two members, the loss of either other zone closes the range |
| Go through five members | The way there and back passes through four |
| Move only between zones | With three zones, that leaves two copies in one for much longer |
| A joint quorum | The fix, but not built |

**The design.** To swap `c1` for `c2` beside `a` and `b`, log one record that names both sets. Until the next, a quorum is a majority of each:
`{a, b}`, `{a, c1, c2}` or `{b, c1, c2}`. One of these survives the loss of any zone. The next record names the old set or the new, and no other.

- The record must say which member leaves. `Regrouper::Shrink` may now remove any of the four, and a majority of `{b, c1, c2}` need not meet `{a, b}`.
  Sets of four that earlier releases stored keep the present rule. So the log, the checkpoint and the route all get a new version.
- If `a` or `b` dies in that moment, the range first finishes the swap, and then replaces it.
- Every count of a majority must take a set, not a number: the commit point, rounds, grants, `quorum::Decide` with its rule for lost members, the offers of vacant ranges, and the status.
- `model/reconfigure.pml` takes the quorum from `MAJORITY` and `DECIDE` in `voting.pml`, and needs a field in its record for the member that leaves.

It was left because it changes a stored format and the voting rule together, for a window of about one commit.

**Test.** `tests/test_open_zones.py` widens the window by slow verbs.
