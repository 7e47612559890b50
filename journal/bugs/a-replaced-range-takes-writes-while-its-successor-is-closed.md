# A replaced range takes writes while its successor is closed

**Found by** an independent tester (a model), on the fixes of recoveries. 0.4.0 does the same.

**How it showed.** Two histories were merged while one node of the incoming range was away, so that range was closed. The status showed only that range, as not served.
The range that it replaces went on serving, and a `SET` got `OK` 25 s after the merge. When the third node started, that write was gone (3 of 3 runs). Nothing was lost if all three returned together.

**Cause.** An owner stops only for the route of a later range, and nodes learn only the routes of ranges that are served. The cluster's view already hides the old range.

**No fix was attempted**, for lack of time. To learn the routes of closed ranges too is not enough: the rules that bar and bury a log take a known route for a range that has committed its reopening.
The left-over of a recovery that was never served could then close a live range.

**Since 0.5.** By [the rule of histories](../histories.md), histories are never merged. `ItMergesNeitherClustersNorHistories` and `tests/test_rival_histories.py` test the refusal.
