# A restored etcd made compute nodes drop healthy memory nodes

**Found by** an independent tester (a model), on the fixes to the core. etcd was restored from a backup taken after a recovery and before the silent nodes returned.
Writes got `BUSY` for 0.1 to 2.6 s in 4 of 5 restores, against 0 of 4 with a later backup. Nothing was lost.

**Cause.** A recovery empties the addresses of silent memory nodes, and the backup has those records.
Compute nodes took them over, and dropped their connections until the nodes had registered again.

**Fix.** A compute node ignores an empty address if it has seen a later start of that node, and no recovery since.
The start alone would not do, as a new recovery may empty the address in that same old record. But each recovery first adds itself to the lineage.

**Since 0.5.** By [the rule of histories](../histories.md), the handshake keeps given-up nodes out, so a recovery empties no address and the fix above is gone. The pause still comes if the backup has a running node as declared lost (read). That record cannot be told from a new declaration, and lasts until the node has registered again.
