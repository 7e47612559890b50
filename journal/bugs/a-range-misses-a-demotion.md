# A range that had missed a demotion took writes

**Found by** a tester (a model).

**How it showed.** `weir demote` failed because one range was out of service. When that range came back it took writes, beside read-only neighbours, until the command was run again.

**Cause.** Only commands carried a phase from range to range.

**Fix.** Each compute node knows from etcd's hint in which term the cluster became read-only, and refuses writes to any range that is in an earlier term. A demotion that fails writes that hint, if any range has entered it. A promotion takes all ranges to a later term, so a stale hint refuses nothing. A write reads one more number.

**Not chosen.** The planner could carry the phase to the range, or its owner could log it. Both leave a moment in which the range is served and writable.

**What is left.** An owner that has not heard from etcd since the demotion cannot know of it, and the command's error says so.

**Test.** `test_a_demotion_reaches_the_other_ranges_while_the_first_is_out_of_service`.
