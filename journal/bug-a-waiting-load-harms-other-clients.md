# A load that waits harms the other clients of its lane (open in part)

An independent tester (a model), on the [fix for bulk loads](bug-bulk-loads-need-an-option.md), found three ways in which it does.

- On a full store, 9 of 11 `DEL`s in the load's group got `BUSY`. None did before.
- On slow disks, a modest writer in the load's group waited 550 ms, against 23 ms.
- While the load waited for a closed range, a quarter of the large `GETSET`s to a healthy one got `BUSY`.

A lane's clients share one router. The waiting write held the head of its group's chain, and the floor below which owners may forget results.

**Fix.** A write that waits takes a new number before each attempt, if all attempts in its chain have been refused. That is for the third way.

The first two are open. A chain for each connection mended them, but [let an abandoned write overtake a later one](bug-chains-by-connection-reorder-a-reconnecting-client.md), and was undone.

**The first attempt** was set aside, as its one run of bulk increments gave 447 `UNKNOWN`s. It made the new number a condition for sending. So a chain's first write stood still while any
behind it was in flight, and was given up if one was in doubt. Now it goes out under its old number in both cases.
Whether that caused the `UNKNOWN`s is not known: the run's logs are gone, and the machine was crowded. Six runs with the present fix had no `UNKNOWN`, nor had six without it.
In one of the former a node lost its lease, at a load average of about 280 on 32 cores, and 29% of the commands got `BUSY`.

**Tests.** `src/client/writes/patient_parties_test.cc`. `tests/test_open_loads.py` is expected to fail, and showed the first fault in 5 runs of 20.
