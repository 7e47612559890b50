# Disks that were replaced in turn lost the feed's log

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Each of three memory nodes was started on an empty folder, with `weir status --wait` between. Afterwards no node had any of 236 MiB of log, and a cursor of a minute's age got `EXPIRED`.

**Cause.** The planner begins to copy the log once every range has three copies, which is when `--wait` returned.

**Fix.** When a repair ends, the planner writes a digest of the disks to etcd. While the present disks have another digest and some file is short, the status is `DEGRADED` and not `complete`. A repair covers only the files of its first listing. By the code it could otherwise go on for as long as writes do.

`weir node lost` waits by the same rule, and fails after 20 s without progress. While some range lacks the nodes for three copies, the planner copies nothing, and the command says so.

**Not taken.** Letting the status judge by the files alone. The newest always seem short, and a damaged one stays so, so the wait might never end.

**Cost.** After a change of disks, `--wait` lasts as long as the copying; not measured at scale. A cluster without such a log waits for nothing.

**What was left.** A repair also ended when it had given up on files that were damaged or found no room, and the status did not name those. It now [judges by the files](../feed-copies.md), and the digest serves only until the upgrade from 0.4.1 is finished.

**Test.** `test_the_log_of_a_lost_disk_is_copied_again` in `tests/test_feed_copies.py`, which used to wait for the files itself, and `test_a_lost_node_is_followed_until_its_log_is_copied_again`.
