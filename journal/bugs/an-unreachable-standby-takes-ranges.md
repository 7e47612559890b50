# A standby that nobody reached took healthy owners' ranges

An independent tester (a model), on the core, dropped the incoming packets of one compute node's port. Half of the other nodes' ranges then got one `UNKNOWN` each, and `BUSY` until the fault ended.
One cut link between the planner's node and another did the same to 3 of 16 ranges, under a healthy status. Nothing was lost.

`OwnerWatch::Look` took missing beats and answering replicas as proof that the owner had failed. It could not tell that the standby was the one that was cut off.

Each lane that beats now keeps a call waiting at its memory nodes. With its pings, a standby has the replicas answer that call, and they tell it when the lane has called again.
If most of a range's replicas have done so when the patience ends, the range stays. The standby waits no longer than before, so a stalled owner's ranges are taken as fast.
The lease could not serve for this, as its thread beats on while a lane stalls. Nor could the log, which an owner need not write within 15 ms.

## Cost and limits

- Each suspicion costs four more small messages for each replica.
- An owner that reaches its replicas, but neither its standbys nor its clients, now keeps its ranges. It used to swap them for a share of the others'. One that only takes no incoming calls always kept them.
- The summons takes two round trips, and has half of the patience: 7.5 ms by default. Where that is too short, the standby acts as before. So it does if the owner or the replicas run release 0.3.
- Leases may still offer a failed node's ranges to a node that nobody reaches.

## Tests

`Standby.KeepsStillIfOnlyItIsCutOffFromTheOwner`, and `test_a_healthy_owner_serves_on_while_its_standby_is_cut_off`.
`Standby.HidesAnOwnerThatReachesNothingButOneReplica` shows that one replica's word is not enough.
Two of the limits have tests in `tests/test_open_standbys.py`, which are expected to fail: the owner that nobody reaches, and the slow summons. No fix for them was tried.
