# A port that misses some copies

**Each write names the memory nodes that its connection has missed, and since when. Its owner dates it by that silence if the range has lacked a quorum without them at any time since, or if it cannot tell.**

This completes [the rule for late writes](late-writes.md) for the bytes that the network holds before a port has read them.

## The problems

A port that missed most copies of some range lost its lease. Its next lease period had exceptions: the owner refused a write if the range's present set had no quorum without the missed nodes. [Reading](births.md) had suggested holes in that, and two scenarios now showed them in every run.

| The network holds a write, and another connection writes its key | Why the first write landed |
| --- | --- |
| The range moves back in reach, while a second range keeps the exceptions the same | The owner looked only at the present set. |
| The range has four members with equal votes, and the port reaches the first two | Port and owner both took any set of four for a swap, in which those two are a quorum. |

The same fence refused too much. Two memory nodes with 11 of 60 ranges were frozen for 300 ms. Both times all five compute nodes were fenced, and refused 132 and 135 Redis writes, about all that were offered. Among 40 machines such pairs are common.

## Options

| Option | Verdict |
| --- | --- |
| Each port watches six fixed peers, and no replica sets | A partition that leaves it those peers goes unnoticed. |
| Count silence for each owner, from the port's own traffic | A port cannot tell a quiet owner from one that is cut off, so it must ask each all the time. And each stalled owner would make its ranges' writes old. |
| An owner serves nothing unless it hears most memory nodes | It needs no sets at all. But two of four nodes would close every range, also for the C++ client. |
| Fence only if a compute node is missing too | A node that starts on the other side is unknown. |
| The port names the keys that it misses | It knows them only from routes, which may be out of date. |
| No sets at the port: name all missing nodes, always | While a zone is down every write would carry its names, and each range that failed over would count as missed. |
| **The port says whom it has missed, and the owner judges by the range's log** | Built. The port's sets only decide whether to say anything. |

## The rule

A port that misses any range for 90 ms is fenced for all. Its next lease period has the missed nodes as exceptions, and begins with the next roll call. A node counts as missed after one unanswered question.
The port takes no two of four members for a quorum. The owner knows the true votes, and its last eight sets. It knows none from before its take-over, so it dates by the silence whatever it took over since.

When the nodes return, it is fenced again, and all old input was due when the silence had lasted for a lease. After each fence a connection looks for the end of its old input, which holds it up for about 10 ms.

While a range stays closed, each range that changes owners would count as missed for good. So after a change of routes the silence is dated anew, in a new lease period. Doing that every second would hold up all connections for nothing.
The new date is when the node last heard from etcd. A later one would be unsafe, since the range may have moved to nodes of which the port has not heard.

## Two promises that exclude each other

Release 0.4.1 protected the held writes to all ranges once a port missed any. We also want two stalled memory nodes to refuse no write to other ranges. **No rule gives both.** Let the range of key K need neither M1 nor M2, while some other range needs them.

| Time | A stall | A partition |
| --- | --- | --- |
| 0 | M1 and M2 stand still. | M1, M2 and the client are cut off. The client sends `SET K` on connection 1. |
| 300 ms | A client reads K on connection 2. | The client's link heals. It has given up, and reads K on connection 2. |
| 310 ms | A client sends `SET K` on connection 1. | TCP delivers the `SET` of time 0. |
| 400 ms | M1 and M2 go on. | The links of M1 and M2 heal, or their TCP resends. |

Until 400 ms every node but M1 and M2 gets the same bytes at the same times in both runs. The first promise demands `BUSY`, and the second `OK`. M1 and M2 could tell the runs apart, but waiting for them would make a write wait as long as they stall, and for ever if they are dead.

### The first choice, and why it was undone

At first we kept the second, since two slow machines among forty are common. Exceptions that just two nodes caused ended no lease period, and ran out by themselves for their ranges alone.
But then one ordinary fault gave a wrong answer: a rack with two memory nodes and a client is cut off, the client writes its key anew when the link heals, and TCP then delivers the first write. Release 0.4.1 refused that write.
A fault may cost time, and never a right answer. So the special case is gone, and two missed nodes count as three do.

| Way to keep both | Why it fails |
| --- | --- |
| The two nodes say afterwards whether they stood still | The write would wait for as long as they do. And a stall may come together with a cut. |
| Ask others whether they hear the two, or look for a silent compute node | Both runs of the table are the same for all others. |
| TCP's timestamps, or a probe of the client | A segment that is sent again has a new stamp, and a relay answers probes. |
| Fence only at the start of the silence | The client may be cut off later, and return with the nodes. |

**The goal that two stalled nodes refuse no write to other ranges is therefore missed.** What is left of it is all that the table allows. They refuse only the first input of each older connection, and only if another connection has used its keys since the fence fell.
A busy owner cannot tell that for long, so it also refuses most first writes of connections that were idle. The C++ client is not affected.

It takes two nodes of one range that are both silent for over 65 ms. In the simulator, with a stall of 300 ms, a new write to another range and an old one that nobody had overtaken succeeded at each of 15 delays. The share of refusals under load was not measured.
`TwoSilentNodesFenceThePortForAllRanges` is both runs of the table.

## Copies that are forgotten

A port must know some set that it misses. Memory nodes told it the last sets of their freed copies, but kept only 256 of them, and none over a restart.
So a range could move wholly while the port was cut off, and its old nodes restart. They then answered for a route whose copies they no longer had. The scenario landed its write in both of its runs.

| Option | Verdict |
| --- | --- |
| Read the sets from the removal marks at a start | A wiped disk has none, and a drained node is often wiped. |
| A node names all sets that etcd has | That is 180 kB from each node to each port at 4,500 ranges, and routes lag. |
| A port without news from etcd holds no lease once any copy is freed | If etcd died just then, all Redis writes would end. |
| Count keys that quorums claim to hold, and not sets | It needs no history, but every split would have to reach every port at once. |
| **A copy that is forgotten may have gone to any nodes** | Built. |

A node gives the list of all memory nodes as the set of whatever it has forgotten. It cannot start without etcd, so it has that list. A set's quorum is now all but one of its members, which for three or four is the same as before.
So the port needs no new case: that set counts like any freed one, until a quorum of it has answered, or etcd has had 3 s to tell of the move. It counts only if the port was not watching when the node started.
If two other nodes are silent just then, the port has exceptions for those 3 s, although no range may need them.

At first a node gave that list at its very first start too. A test that kills etcd, two memory nodes and then the owner of a new cluster failed on that: without etcd the doubt never ended, so the range that failed over counted as missed for good.
A node of which neither etcd nor its folders show an earlier run has forgotten nothing, and now says nothing. After a restart that doubt is real, and stays.

The same reading found a second hole. A port that had no Redis clients dated its first exceptions from its last sign of life, and a new proxy from its start. By then the range could have left the missed nodes for some that the port had never heard of, so its owner saw no silence.
The model had assumed that away. Exceptions now always date from when the port last reached all ranges, or last knew all nodes.

## What failed

- **The owner looked back only to when the lease ran out.** Spin found a range that moves to unknown nodes in the 90 ms before that. So a write carries both times.
- **A proxy gave up any witness that missed a range.** With two stalled memory nodes all witnesses do, so it would have gone through them all, and taken the lack of earlier clock readings for a pause. It now keeps them, and looks for a better one after half a second.
- **A long pipeline's write that is overtaken is born anew and sent again.** That cannot help one that is dated by a silence, so the owner refuses it for good.

## Evidence

`model/missed.pml` passes, and fails without each of six parts. Its port still keeps the lease period when exceptions come and go, so it is fenced less often than the real one. The scenarios are in `AbandonedWrites`. Before the change, both holes above landed their writes, and two stalled nodes refused the write to another range at each of 12 delays from 105 ms on.

## What is left

The list of all nodes leaves out those that are declared lost. So a range must not be served by two such nodes that still run, which the manual forbids anyway. Nor does a node give it if its folders and etcd were both wiped. A port of 0.4.1 takes a majority of that list for enough.
