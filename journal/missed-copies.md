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

A contact with exceptions now extends the lease period, and the exceptions run out by themselves, 90 ms after the last contact without any. A node counts as missed after one unanswered question, so the other ranges are covered again 45 ms after the last answer.
The port takes no two of four members for a quorum. The owner knows the true votes, and its last eight sets. It knows none from before its take-over, so it dates by the silence whatever it took over since.

When the nodes return, a new lease period begins without a break. Each connection then looks for the end of its old input, as after a fence, which holds it up for about 10 ms. Until then its writes still name those nodes.

While a range stays closed, each range that changes owners would count as missed for good. So after a change of routes the silence is dated anew, in a new lease period. Doing that every second would hold up all connections for nothing.
The new date is when the node last heard from etcd. A later one would be unsafe, since the range may have moved to nodes of which the port has not heard.

**One promise is narrower.** A port that missed any range used to protect the held writes to all ranges. If a client is cut off together with just two memory nodes, its held write to another range is no longer protected.
It could not have used that key on its own side, so it must do so after the partition has healed, and before its TCP resends. No design avoids that while it ignores two stalled nodes, since the two cases look the same.
So only exceptions that two nodes cause are treated in this way. Three or more fence the port for all ranges, as before.

## What failed

- **The owner looked back only to when the lease ran out.** Spin found a range that moves to unknown nodes in the 90 ms before that. So a write carries both times.
- **A proxy gave up any witness that missed a range.** With two stalled memory nodes all witnesses do, so it would have gone through them all, and taken the lack of earlier clock readings for a pause. It now keeps them, and looks for a better one after half a second.
- **A long pipeline's write that is overtaken is born anew and sent again.** That cannot help one that is dated by a silence, so the owner refuses it for good.

## Evidence

`model/missed.pml` passes in 21 million states, and fails without each of five parts. The scenarios are in `AbandonedWrites`. Before the change, both holes above landed their writes, and two stalled nodes refused the write to another range at each of 12 delays from 105 ms on.

## What is left

A port must know some set that it misses. It knows none if a range has moved wholly to other nodes, the port heard of that neither from etcd nor from any memory node, and the nodes that it left have restarted since. That was found by reading.
