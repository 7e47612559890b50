# A running node did not notice that its journal was deleted

**Found by** two independent testers (models), on the operator's tools.

**How it showed.** With `journal/` deleted under all three running nodes, writes were still acknowledged 10 to 18 s later, and the status was healthy.

**Cause.** The node writes and syncs a file that it has open, which works without a name. It failed only when it had to make a file.

**Fix.** Four times a second a thread looks for each half's [superblock](../superblock.md), and for the journal file that is being written. If one is gone, the journal fails as after a failed sync: the copies
go out of service, and the status names the disk.

**Rejected.** The folder's link count misses `rm journal/*`. Only reporting the trouble would leave a dump possible, but the node would go on acknowledging writes that no restart finds.

**Limit.** Writes of the last quarter second are acknowledged, as if the disk had died just after them. An older journal file that is deleted alone is found at the next start, as damage.

**Test.** The four cases of `test_a_node_whose_folder_is_deleted_takes_its_copies_out_of_service` fail without the fix.
