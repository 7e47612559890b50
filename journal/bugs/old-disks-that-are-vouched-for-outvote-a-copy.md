# Two old disks that are vouched for outvote a third copy

**Found by** a new test, in 6 runs of 10, and then once by an older one in CI under ThreadSanitizer.

**How it showed.** Two disks and etcd went back together, and the third copy was up to date and answered. After `weir recover --trust-disks`, a read gave the overwritten value.

**Cause.** The command vouched for all three nodes at once. Any two are then a quorum, so a take-over could go by the two old ones. That the third node's answer came last, as it had just started, is inferred.

**Wrong guesses.**

- That [the wait for every memory node](a-late-node-knows-better.md) had caused it. Without that wait, the older test still failed once in six cases.
- That it is enough to vouch for the latest node first. The new test then failed 14 times of 16, and the older one twice.

**Fix.** The command vouches for the nodes whose logs are behind one at a time, least behind first, and looks again after each. Once the latest copy and one old one can vote, the range reopens, and the other old one catches up. Both tests then passed 8 times of 8.

**What is left.** A node is vouched for as a whole. So with many ranges, two old disks may still come before a node that is behind in more of its own.

**Test.** `test_a_copy_that_answers_outweighs_two_old_disks_that_are_vouched_for`.
