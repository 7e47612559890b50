# A range that only a learner held was neither served nor recovered

**Found by** the simulator, in one of 6,000 seeds beyond the promises.

**How it showed.** A learner was the first to apply a split. The range below was then closed and recovered, so its members never applied it. The upper range had one copy, on a node that was no member.
Every take-over advised `weir recover --accept-loss`, and that command found nothing to do.

**Cause.** If no member has a copy, the cluster view adds such a node to the members, so that a recovery finds its rows. The status then judged by that set: two empty members that had lost nothing, and
one with a log. That looked adoptable. A take-over knows only the true members.

**Fix.** Such a range counts as closed, unless a member has a copy that may still apply the split. Letting a take-over adopt the outsider's log was the other way. It would have changed the voting rule, for a case that follows a recovery anyway.

**Test.** `ARangeThatOnlyALearnerHoldsIsClosedOnceNoMemberCanMakeIt`.
