# A restored etcd makes compute nodes drop healthy memory nodes

**Open.** No fix was tried, and no test shows it yet.

**Found by** an independent tester (a model), on the fixes to the core. etcd was restored from a backup taken after a recovery and before the silent nodes returned.
Writes got `BUSY` for 0.1 to 2.6 s in 4 of 5 restores, against 0 of 4 with a later backup. Nothing was lost.

**Cause,** from reading the code. A recovery empties the addresses of silent memory nodes, and the backup has those records.
`Controller::Learn` takes them over, so compute nodes drop their connections until the nodes register again.

**An idea and its risk.** Compute nodes could ignore a member record whose `start` is older than one that they have seen.
But if the node is cut off from etcd before it registers again, a new recovery empties the address in that same old record. Ignoring that would let compute nodes call a node that was given up.
