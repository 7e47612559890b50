# An expired key returned on a secondary

**Found by** an independent tester (a model).

**How it showed.** With the backup's clock ahead, `PTTL` gave -2 during a load and `GET` then gave the value. A `RANGE` could also show only one of two keys with the same deadline.

**Cause.** Each range's time was its own clocks', up to the point's. So it went on behind the pin, and at another moment in each range.

**Fix.** [The phase has the time](../secondary-roles.md#expiry), which moves only while all ranges are hidden.

**Test.** `test_a_point_stays_whole_behind_a_load_that_is_then_given_up`.
