# An owner without a quorum hides the last copy from `weir recover`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A node was replaced while it was stopped. Later all three nodes of the range were lost, and the old one was started. The command said that no copy was left, and all 200 keys were nil.
It kept them if the compute nodes had been restarted first.

**Cause.** The chart took the replica set from the owner, although that had no copy left, and only members' copies counted.

**Fix.** The rule for [a copy that is no member](recover-ignores-a-copy-that-is-no-member.md) now comes last, so it also applies to the owner's set. The lost nodes are still named.

**Test.** `AnOwnerThatHasLostAllItsCopiesDoesNotHideAnOlderOne` in `src/control/view/cluster_view_test.cc`.
