# Given-up nodes are served while no route tells of the recovery

**Found by** the simulator, seed 21013562. A wait of 100 ms was then put into the simulator, which hid it; a reviewer (a model) pointed that out.

**How it showed.** Given-up nodes returned to compute nodes that had restarted. etcd had no route of the reopened range, and too few of its copies were up for it to have an owner. The old copies were
taken over and served, although a node with the new data answered all the while.

**Cause.** A take-over asked the other memory nodes only if a member was lost, or if its epoch told of a recovery.

**Fix.** It now also asks them if it has no majority of voters, or no route for the keys. Given-up nodes that restart [have no votes](a-lane-falls-back-on-a-given-up-range.md), so the first covers a route that is
out of date, and the second covers nodes that were only frozen. An ordinary fail-over has both, and is no slower. The wait is gone. The simulator's operator writes the route as the command does, and
in half of the runs the new compute nodes get no routes.

**Failed attempts.** Waiting for all the other nodes would keep ranges closed that Weir promises to reopen once their own three nodes are back. So the search goes on without those that are silent, and
[one case stays open](cut-off-nodes-serve-after-a-recovery.md).

**Cost.** After two or three members have crashed, a take-over takes one more round trip, or 0.5 s more while some other memory node is silent and not declared lost.

**Tests.** `GivenUpVotersAreNotServedWhenEtcdHasLostTheRoutes` and `GivenUpCopiesAreNotServedWhenEtcdStillHasTheirRoute` in `src/testing/sim/scenarios/given_up_test.cc`.
