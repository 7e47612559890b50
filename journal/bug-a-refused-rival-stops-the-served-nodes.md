# A refused rival could stop the served nodes after another loss of etcd

**Found by** an independent tester (a model), as a lead from the code. A developer (a model) showed it in a module test.

**Cause.** A node of a rival history is refused, and its supervisor starts it again and again. If etcd came back empty, that node wrote its lineage at once, while a running node calls only every 4 s. All running nodes then found that they were the rivals, and stopped.

**Fix.** A node that starts with a recovery that etcd lacks first waits 6 s, as one on an empty folder does.

**Cost.** If a cluster has been through a recovery, the first start after etcd's loss takes 6 s longer.

**Test.** `ARivalThatStartsLeavesAWipedEtcdToTheRunningNodes`.
