# The proxy, its lease, and readiness

## The problem

A stock Redis client knows one address. While that compute node is frozen the client hangs, although its keys have new owners after 20 ms. On 20 compute
nodes, 19 commands in 20 are also forwarded, which made two thirds of a node's packets. Redis Cluster's slots cannot describe key ranges, so the routing has to
run on the client's machine, in a process of its own.

## What it is

| Option | Verdict |
| --- | --- |
| A compute node that starts drained | Tried as a prototype. It needs the cluster's secret and etcd on every application machine, and a lease connection to every memory node. |
| **The Redis front end on the client library, and nothing else** | Chosen. `RedisPort` is the same class in a compute node and in a proxy. |

## Its witnesses

A proxy [writes for others](fencing-sessions.md), so it needs a lease. It may not talk to memory nodes, so compute nodes answer its questions.

| Option | Verdict |
| --- | --- |
| Ask all nodes, as the simulator's front end did | 44 questions a second from each proxy to each node. A thousand proxies would use up a node's 50,000 packets. |
| Two of three, as a compute node does | A compute node needs two because a commit does. A proxy commits nothing. |
| **One of two, and four when a question is overdue** | Chosen. One that stalls delays no renewal, and after 40 ms it goes to the back of a shuffled list. The lease also outlasts the loss of both. |

I first let any answer count. A proxy that was cut off together with one compute node would then have kept its lease and called itself ready, while no write
could succeed. So the answer now says whether the node has a lease of its own. The simulator's clients use the same `Witnesses` class.

## Ready means that it takes writes

A compute node listened before it had its first lease, and the fence counts the first input of any such connection as old. So a client that reconnected quickly
after a restart got one `BUSY`, in 18 of 18 restarts.

| Option | Verdict |
| --- | --- |
| Tell systemd later | Clients that retry do not ask systemd. |
| Trust input that comes after the first lease | A connection can wait in the backlog for as long as etcd is away, and its client may have given up. |
| **Bind at once, and listen only with the lease** | Chosen. A taken port is still reported before etcd is asked. The other ports are answered from the same moment, so the status does not show the node too soon. |

Without memory nodes a compute node opens its ports after a second anyway, since `weir status` needs them. A proxy exits instead.

## Cursors that work on any port

Behind a balancer, a pool of connections sends one scan's pages to different nodes. Stock clients keep a cursor in a double, so it has 53 bits.

| Option | Verdict |
| --- | --- |
| Put the key in the cursor | Six bytes of a key do not get past a common prefix. |
| Name the issuer in the cursor, and ask it | Nobody can call a proxy, and a restart loses the scan. |
| Store cursors as keys | No part of the key space is Weir's own, and each page would cost a commit. |
| **Leave copies on two compute nodes, by a hash of cursor and address** | Chosen |

At first a page did not wait for the copies. On a busy machine the test that kills the issuer after a page then failed once, about half a second after the kill, which is how long a port searches for a cursor.
So a page now waits for both, at the cost of one more round trip. A node that takes over 250 ms is not waited for again until it has answered.

## Packaging

Debian's `haproxy` package starts a service, so the tests unpack it, as they do Prometheus.

## A compute node fails behind it

`benchmarks/failover.py --interface proxy --targets compute` at 20,000 writes a second, on five cores of a shared machine. With one trial each, the worst write took 35 ms after a kill and 33 after a freeze.
With three each, while the machine was far busier, kills stayed under 50 ms, one freeze took 63, and the node's return up to 73. No write was refused or unknown, so no connection broke with one in flight.
