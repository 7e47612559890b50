# Memory nodes do not return to an etcd whose keys were deleted

An independent tester (a model), on the operator's tools, emptied etcd with `etcdctl del`. Only the compute nodes registered again. After their restart every key got `BUSY`, and the status advised a recovery.

A lease outlasts its keys, so its renewal succeeded. The check for that sat in the branch where compute nodes campaign for the planner's office.

Every node now looks for its own key when etcd's revision has changed. That costs a memory node one read for each renewal.
`test_all_nodes_return_to_an_etcd_whose_keys_were_deleted` shows it.
