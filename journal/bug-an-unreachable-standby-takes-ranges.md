# A standby that nobody reaches takes healthy owners' ranges (open)

An independent tester (a model), on the core, dropped the incoming packets of one compute node's port. Half of the other nodes' ranges then got one `UNKNOWN` each, and `BUSY` until the fault ended.
One cut link between the planner's node and another did the same to 3 of 16 ranges, under a healthy status. Nothing was lost.

`OwnerWatch::Look` takes missing beats and answering replicas as proof that the owner has failed. It cannot tell that the standby is the one that is cut off, and nobody hands the ranges back.

No fix has been tried. The replicas could say whether they still hear the owner.
`test_a_healthy_owner_serves_on_while_its_standby_is_cut_off` shows it, and is expected to fail.
