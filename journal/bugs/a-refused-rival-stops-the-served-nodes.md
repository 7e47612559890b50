# A refused rival can stop the served nodes after another loss of etcd

**Found by** an independent tester (a model), as a lead from the code. A developer (a model) showed it in a module test.

**Cause.** A node of a rival history is refused, and its supervisor starts it again and again. If etcd comes back empty, that node writes its lineage at once, while a running node calls only every 4 s. All running nodes then find that they are the rivals, and stop. No data is changed.

**A fix that was undone.** A node that started with a recovery that etcd lacked first waited 6 s. An independent tester (a model), on that fix, found two worse bugs in it:

- Nodes that the recovery had given up did not wait. They served old values meanwhile, and acknowledged writes that were then dropped: 61, 91 and 65 of each in three runs.
- The wait used up the time in which an old cluster displaces a new, empty one.

So the node that knows of a recovery must be quick, and a rival is just such a node.

**Since 0.5.** By [the rule of histories](../histories.md), a starting node never fills an empty etcd, and a running one ignores a rival's. Given-up nodes wait as well, which the undone fix lacked. `InitTest` tests that.
