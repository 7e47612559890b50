# Calling the roll only for those who need it

**A compute node asks all memory nodes 44 times a second only while it has Redis clients, or a proxy asks it. All proxies prefer the same four nodes. Any other node asks its three watchers.**

## The problem

Every compute node renewed its lease with every memory node, even when idle. That cost about 4.5 thousandths of a core for each pair.

| Nodes, idle | 15 | 30 | 60 | 300, projected |
| --- | --- | --- | --- | --- |
| Cores of the lease threads | 0.3 to 0.4 | 1.6 to 2.0 | 4.2 | 90 |
| Packets a second | 5,300 to 7,000 | 63,000 to 69,000 | 113,000 | 1.8 million |

From 30 nodes on, those runs also had [needless fail-overs](patient-standbys.md#idle-ranges). On 60 real machines at the ledger's peak, leases were a sixth of a compute node's packets and a third of a memory node's.

## What the roll call is for

It guards one thing: a Redis write that the network holds before the port has read it, while the port is cut off from most copies of its range. A node without Redis connections has no such writes.

For a port that has some, no constant number of packets keeps that promise. If it leaves two copies of a range unasked for 100 ms, those two links and the client's can be cut without a sign.
Asking through other nodes finds every partition into two sides, but not such a partial one. A proxy has always had only that.

| Option | Verdict |
| --- | --- |
| Six fixed peers | It misses a partition that leaves a port its peers. |
| Only the nodes that hold this node's ranges | A port writes to all ranges. |
| Gossip of who was heard when | About five hops at 300 nodes, each of up to 22 ms, use up the lease. |
| Compute nodes call the roll in turn, and pass the result on | Each node's cost is constant, but it gives up partial partitions for direct clients, and adds a protocol. It is what to build if those must scale. |
| A few fixed memory nodes, which every owner and port must hear | They become a cause of failure for all ranges. |
| **Call the roll on demand, and have proxies share four callers** | Built. No promise changes. |

So the C++ client causes no roll call, and any number of proxies cause four. Direct Redis clients on every compute node cost what they did.

## The details that matter

- **The first connection.** Until it comes, answers from two watchers extend the lease. The thread that accepts connections then takes back those from after it last looked, since the connection may have waited that long. `model/missed.pml` fails without that.
- **Clocks.** Two nodes' clocks must span every stretch, or it counts as a pause. The roll call had supplied forty. Now three spares are read every 250 ms, so that any two nodes may stall. The others' readings are dropped, as small pauses would add up between them.
- **One exchange.** Echoes are gone: a renewal's answer shows that a node is in touch, counts against isolation, and carries the clock. The brisk beats ride on the renewals' packets. Replica sets are sent only to a node that calls the roll, or misses etcd.
- **An idle node** without such clients asks its watchers only with its slow beats, and takes their answers as good for 300 ms. Nobody relies on its lease then, and a request that needs a clock reading still asks at once.
- **Rare beats** stay at 20 a second in all beyond 40 memory nodes. Isolation needs most nodes' answers within 4.5 s, so the beats return to one in 2 s once etcd has been silent for 3.
- **Proxies** return to the first four of the roster once those answer again. Without that, each stall would scatter them further. The roster's zones take turns.
- **Questions for a clock** followed each other at once while any request was held. Through a proxy on one machine that took 0.47 cores, against 0.09 with the C++ client. They are now up to 3 ms apart, by the lane's busy share, so a lone client is not slowed.

## Results

`benchmarks/many_nodes.py` with default settings and 50 ranges a node, on a machine whose cores other work kept full. These are single runs, and the planner changed between them too. No run after the change had a fail-over.

| Idle: the nodes' cores; of those, the lease threads'; packets a second | 15 nodes | 30 | 60 |
| --- | --- | --- | --- |
| Before | 0.43; 0.25; 5,700 | Never at rest | Never at rest: 12 cores, and 267 fail-overs a second |
| Idle ranges stay, and the roll is called on demand | 0.35; 0.22; 2,700 | 0.72; 0.42; 6,100 | 1.75; 0.90; 17,900, with a few searches left |
| Idle nodes also renew only with their beats | | | 1.01 and 0.94; 0.34 and 0.33; 9,800 and 9,600 |

The last figures are two windows of one run. In the 35 s before them the planner was still moving copies, at up to 6.5 cores and 85,000 packets a second.
With two memory nodes frozen for 300 ms under Redis writes, five compute nodes of five were fenced before, and none is now, in two tries each.

Nothing larger than 60 nodes was run. A unit test shows that a compute node's lease messages are the same within a tenth among 40 and 200 memory nodes. The gain of spacing the questions was not measured.

## What still grows with the cluster

| Work | Size |
| --- | --- |
| A caller's roll call, and the proxies' questions to it | 44 a second for each memory node, and 22 for each proxy |
| TCP's keep-alive probes | Each compute node keeps about three connections to every memory node, and each is probed after 5 s of quiet. |
| A move | Its claim and its release go to every memory node, and its route four times to every compute node. |
| An alarm | Two compute nodes pass it to every memory node. |

[Later, claims and routes were narrowed](three-hundred-processes.md#announcing-a-move).

Claims go everywhere because a left-over copy that has heard none offers its range, and two of those would depose a live owner. It should first ask for the claims that it lacks.
Fewer connections need successors that are already linked to a range's replicas, such as its standbys. With different links, each replica would rank another successor first.
