# A load that waits harmed the other clients of its lane

An independent tester (a model), on the [fix for bulk loads](bulk-loads-need-an-option.md), found three ways in which it did.

- On a full store, 9 of 11 `DEL`s in the load's group got `BUSY`. None did before.
- On slow disks, a modest writer in the load's group waited 550 ms, against 23 ms.
- While the load waited for a closed range, a quarter of the large `GETSET`s to a healthy one got `BUSY`.

A lane's clients share one router. The waiting write held the head of its group's chain, and the floor below which owners may forget results.

**Fix.** A write that waits takes a new number before each attempt, if all attempts in its chain have been refused. That is for the third way.

For the first two, a chain for each connection [let an abandoned write overtake a later one](chains-by-connection-reorder-a-reconnecting-client.md), and was undone.
Now a chain **forks** when another connection's write finds a load at its end. From then on the router knows the keys and the connection of each write in that group. A write that has neither in common with the load's takes another branch.
One that must follow writes in two branches joins the older, and is not sent until those in the other are resolved. So each key keeps its order, whichever connections write it.

**Cost.** A write still waits for the load if they have a key in common, or if either has over 2,048 keys or is a range delete. Writes of different connections to different keys of a forked group land in any order.
Each write to a forked group is decoded and indexed once more, which was not measured.

**The first attempt** at new numbers was set aside, as its one run of bulk increments gave 447 `UNKNOWN`s. It made the new number a condition for sending. So a chain's first write stood still while any
behind it was in flight, and was given up if one was in doubt. Now it goes out under its old number in both cases.
Whether that caused the `UNKNOWN`s is not known: the run's logs are gone, and the machine was crowded. Six runs with the present fix had no `UNKNOWN`, nor had six without it.
In one of the former a node lost its lease, at a load average of about 280 on 32 cores, and 29% of the commands got `BUSY`.

**Tests.** `src/client/writes/fork_test.cc`, which also checks the order under random faults, `patient_parties_test.cc` beside it, and `tests/test_bulk_loads.py`.
