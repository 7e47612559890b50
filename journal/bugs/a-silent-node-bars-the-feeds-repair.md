# Any silent memory node kept the feed's log from being copied again

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A drained node was stopped, and not declared lost. Another came back on an empty disk, and got its ranges but none of the log.

**Cause.** The planner began no repair while any node was silent, lest the files of a restarting node all seem short.

**Fix.** A repair is among the nodes that answer and have no trouble with their disks. It begins once every range has three copies on those, which a mere restart of a member does not bring about.

**Cost.** If a node holds files of the log but no range, its restart may have them copied needlessly; not measured.

**Test.** `test_an_empty_node_that_is_down_does_not_hold_that_up` in `tests/test_feed_copies.py`.
