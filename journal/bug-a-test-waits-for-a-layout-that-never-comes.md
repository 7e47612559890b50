# A test waited for a layout that never came

**Found by** the project's CI, on a machine that was far overloaded.

**How it showed.** `test_two_lost_disks` failed after 120 s, before it had caused any fault.

**Cause.** It needs two of its keys whose ranges share just one memory node. The planner does not promise that, and by its log it had settled on sets that shared two or three.

**Fix.** After 200 vain draws the test drains a node and lets it take its share again. Its faults, limits and checks are unchanged.

**Test.** That test itself.
