# A shared block makes the disk count as full

`test_overloads` failed now and then in its flood: puts were refused for two minutes as "disks full", with 11 of 64 MiB in use. The status said that 61 MiB were stored.

A range's share of a file is counted in whole blocks, and in at least one. The flood split one range about forty times, and each part counted the same large blocks. Nothing was garbage, so no merge ever corrected that.
Three values of 1 MB and sixty splits beside them do the same, also on 6feb091.

A node's stored bytes are now at most what its files take. The sizes that the status shows for such ranges are still too high.

I first suspected the change feed's files, which took 30 MiB in a failing run, and then the journal's new spares. Neither had a part in it.
