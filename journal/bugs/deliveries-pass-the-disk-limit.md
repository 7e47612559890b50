# Deliveries take a disk past its limit

**This is open.** No data is lost.

**Found by** a model tester. 109 transactions with homes on other nodes took a part's nodes to 165 MiB under a `--disk-limit` of 128 MiB.

**Cause.** A Prepare carries no values, so it is admitted by its own small size while the disk has any room. Its Finish cannot be refused, and uses the room that is kept for erasures.

**Options,** weighed on paper. None was built.

| Option | What stands in its way |
| --- | --- |
| A Prepare names its delivery's size, and the owner keeps that much of its grants free. | A write that lacks room waits in its group's queue, ahead of the Finishes that would free it. It would have to wait on the Siding, and take part in the breaking of deadlocks. |
| A range has a few MiB of deliveries open at most. | The room belongs to a node, and its ranges' bounds add up. |
| The replicas hold the room, from the intent on. | This would be exact, also across a take-over. It changes what a grant means. |

**Test.** `Scenario.OpenBugDeliveriesTakeADiskPastItsLimit`.
