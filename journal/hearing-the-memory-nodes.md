# A compute node asks the memory nodes before it believes etcd

## The problem

Two known ways to answer wrongly were left after [the rule of histories](histories.md) and [the rule of missing evidence](old-disks.md). In both, etcd has gone back in time, every compute node is new, and a memory node that answers knows better.

- etcd is from before a recovery. The retired nodes start, and a new compute node serves their data, although the survivors refuse its calls.
- etcd's own folder and two disks of a range go back to one moment. The disks match their marks, and may even find the tokens of a clean stop. A memory node outside the range has seen the later etcd.

[Witnesses](witness-design.md) cover only part of the second. A write that three copies held leaves no note, so two old disks beside a silent third still lose it.

## The rule

A compute node asks each listed memory node once what it knows, and is isolated until it has tried them all. This is its **hearing**. A node that refuses it keeps it isolated until that node admits it or is declared lost.

A memory node's answer is its **testimony**: etcd's revision and its own mark, as of the last mark that etcd confirmed. If etcd has less, that is a **setback**, and is counted in the cluster's record.
The memory node makes the same comparison at its start and at each mark, since a new mark would hide the setback.

Every memory node that hears of a setback begins a doubt, whether it runs or starts later. From there on the rule of missing evidence does the rest, with its status line and `weir recover --trust-disks`.
A running node's doubt spares its present boot id. So a copy that has caught up since the node started stays a voter, and a setback under a running cluster changes nothing.

## The options

Only the first two were built.

| Option | Outcome |
| --- | --- |
| A refused planner plans nothing | The old value was served all the same, as take-overs need no planner. See [histories.md](histories.md#what-is-left). |
| **The hearing, and a count of setbacks** | Chosen |
| A starting memory node asks its peers | It misses a peer that starts a moment later, which is the usual order after a power cut. |
| Each take-over asks all memory nodes | It needs a fourth way to count as lost in the take-over, the status and the command that vouches. And it cannot tell when a node's word has been dealt with. |
| Memory nodes remember each other's marks | Each would read all marks every 2 s. It also gives a sure loss, whose only way out gives data up. |
| Only the nodes that started after the setback begin a doubt | Nobody knows the revision at which the two pasts parted. An idle node's last mark may be days older. |

My first version put a running node's doubt into its mark too. A power cut before the next mark then looked like an old copy of the folders, and closed the ranges. The count of setbacks tells those apart already.

## What it costs

- A compute node's start takes 1 s longer beside a memory node that is frozen or still replaying its journal. It makes one more connection to each memory node, and closes it.
- A memory node that is down during a setback is unvouched at its next start, even if it was idle and its mark still fits.
- An idle memory node in a busy cluster saves its evidence every 2 s, as busy ones did already.
- A stray process of a later history, at a listed node's address and under its name, stops the compute nodes that start meanwhile.

## What is left

At first a node that knew better had to answer before the range reopened. [Now it is waited for](bugs/a-late-node-knows-better.md).
A node that is silent at a compute node's start is asked twice a second, so it may answer a take-over's calls for that long before it is heard.

A node's saved testimony is up to 2 s old. A running node notices more, as it remembers each mark.

## Tests

`tests/test_setbacks.py` has the fourth node run, start last, or lack etcd. `test_retired_nodes_are_not_served_from_a_restored_etcd_while_a_survivor_answers` was expected to fail until now.
The simulator has neither etcd's record nor handshakes, so only `recovery_test.cc` tries the doubt of a running node without processes.
