# Searching the memory nodes for some keys

A lane asks all memory nodes what they hold before it frees a copy, joins a range, or takes one over after a crash. Each answer listed every copy of the node, and up to 1,024 removal marks.

- With 3,000 ranges, each freed copy had its lane decode 9,000 summaries. In a profile of 3,072 ranges whose copies were moving, those answers were about a quarter of a lane's CPU.
- After a crash of all nodes, each take-over went through all copies of all ranges. An earlier profile of 12,288 ranges had about half of the lanes' time there.

**The change.** A search names its keys, and the nodes list only the copies that have some of them. A copy with a join that it has yet to apply is always listed.
A lane's searches still share one call to each node. If there are over 64, that call asks for all keys, and `IndexedInventory` finds each search's copies by bisection.

**A crash of all nodes**, on 2 + 6 nodes and three cores of a crowded machine:

| Ranges | Until healthy, s | CPU-seconds | |
| --- | --- | --- | --- |
| 1,536 | 3.4; 3.8 | 3; 4 | |
| 6,144 | 7.7 | 13 | |
| 12,288 | 10.3 | 21 | Files in memory |
| 12,288 | **113** | **276** | Files on the disk, and other clusters had used the same cores just before |

Release 0.1.3 once took 68 s and 162 CPU-seconds for 12,288, but was not slow on an idle machine. So these runs do not show what the change gains by itself.

The slow run is not explained. It made only 14,958 searches, and its profile was flat. A guess is that a lane with 6,000 ranges needs over 15 ms for a report, so that its standbys keep taking them.
The ledger has 150 ranges on a node.
