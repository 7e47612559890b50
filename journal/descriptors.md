# Descriptors

## The problem

13947fe kept up to 8,192 sorted files open whatever its limit, and its only guard was that no port accepted a connection into the top
sixteenth of the numbers. With a low hard limit it did this:

| Setting | Result |
| --- | --- |
| Memory nodes, limit 220, files of 64 KiB | Flushes failed with `Too many open files` and were tried again. Files could not be removed, since that opens them. Scans got the error as their reply. |
| A memory node, limit 32 | It started, could save no checkpoint, and accepted no connection. |
| A compute node, limit 32 | It started and was elected as the planner, but accepted no connection. |
| A memory node, limit 220, 300 idle readers of its metrics | The status could not reach it. |
| A compute node, limit 256, full of Redis and C++ clients | The status could not reach it. |
| Either kind, `SIGHUP` | It died. |

`accept()` did not spin, which was the first guess: a listener already rested for 20 ms after an error.

## Options

| Option | Why not |
| --- | --- |
| More thresholds on the descriptor's number, one for each kind of caller | The kernel gives out the lowest free number, so what the node already uses counts twice: below the threshold, and in the reserve above. By arithmetic, a limit of 256 left a memory node's peers about 20. |
| Close a sorted file when any call fails with `EMFILE`, and try again | Every `open`, `socket` and `accept` would need it, those inside libcurl and the resolver too. It does nothing for a compute node. |
| Count accepted sockets by kind, against quotas that follow from the limit (chosen) | The node's own need is an estimate, so a sixteenth of the limit is a margin. |

A compute node's need grows with the cluster, as each lane may reach every other lane and every memory node. It is worked out again each
second. Only the smallest cluster's need is demanded at start: few nodes make all the links that they might, and refusing a node for
links that it may never make would be worse than a warning.

Without a secret every caller is trusted, so trust cannot tell a C++ client from a node. The client says so in its greeting.

A smaller table of open files was not enough. A lookup that waits for the disk holds its file, up to 16,384 of them a lane, so files
that had lost their slot could still be open without bound. A file that is being read now keeps its slot. Its rival is opened by a
reader thread for one read, and those threads are few.
