# A test waited for a layout that never came

**Found by** the project's CI, on a machine that was far overloaded.

**How it showed.** `test_two_lost_disks` failed after 120 s, before it had caused any fault.

**Cause.** It needs two of its keys whose ranges share just one memory node. The planner does not promise that, and by its log it had settled on sets that shared two or three.

**A fix that failed.** After 200 vain draws, the test drained a node and let it take its share again. It failed in the same way under ASan. Each draw ran `weir status` twice, so by the count 400 slow commands left time for one layout or two. And a drain leaves all ranges on four nodes, where any two share two.

**Fix.** The test asks once for each key, and tries every pair. If none fits it drains a node, and waits until that has copies again. It gives up after 20 layouts, and not after a time. Its faults and checks are unchanged.

**Test.** That test itself.
