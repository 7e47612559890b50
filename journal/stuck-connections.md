# A connection that a lost packet holds

## The problem

A quorum hides a stuck connection between an owner and one replica. Between a client and an owner nothing did: the owner was healthy,
so nobody took over, and all calls waited for TCP's timer.

## Options

| Option | Verdict |
| --- | --- |
| Reconnect after 15 ms of silence | On paper: a slow disk or a paused lane would get every call twice, just when it can least afford that. |
| Relay through another compute node | On paper: it also gets round a bad path, but a node would have to forward, bound and vet strangers' calls. |
| Try a spare connection, and keep it for 10 s (df50181) | Built. Under overload the clients held 24 connections instead of 16, in all three runs. |
| Try a spare, and close it unless it is needed | Kept. 16 connections in all three runs. |

Silence alone says little, since every write may be waiting for a disk. So the client first pings on the same connection, and the lane answers that in the
turn in which it reads it. A ping's answer does not count as a sign of life for the search for a successor, or an owner that is cut off from its replicas would look well.
Calls are sent again only once the spare has had two answers and the first connection none. The old connection's calls end as lost, so the usual retries keep order and apply each once.

A large call on a slow link looks just like a lost packet, and would be restarted for ever. So nothing is tried for a second after one, and a connection is replaced four times a second at most.

## Measured

`benchmarks/lost_packets.py --dir /dev/shm`, at 50,000 writes/s. The 32 cores were shared, with load averages of 37 to 108. Each cell is the median and the
worst of ten trials' worst writes, in ms.

| | Before | Spare kept | Spare closed | The same, at a load of 108 |
| --- | --- | --- | --- | --- |
| Busy connections lose all for 100 ms | 300, 314 | 30, 34 | 33, 36 | 31, 45 |
| The same under TLS | 296, 311 | 40, 44 | 47, 60 | 55, 135 |
| All packets are lost for 10 ms | 18, 53 | 17, 24 | 18, 20 | 19, 31 |

Under TLS the spare's handshake uses up the margin: 3 of 10 trials missed, and 8 of 10 on the busiest machine. A standby for each link would mend that, at twice the connections.

`benchmarks/overload.py --duration 12 --probe 12 --recovery 3 --cores 3 --threads 3 --keys 200000 --pool-mib 512` ran three times each, alternately, at loads near 100.
The closed loop gave 198,000 to 295,000 writes/s before and 243,000 to 265,000 after. Offered twice that, the cluster took 73 to 102% of it before and 85 to 127% after.
That shows no harm, and could not show a small one.

## Wrong guesses

- I expected a short burst of loss to reproduce the stall. It rarely does: under a steady load the next packets make TCP resend at once. It takes a loss that outlasts those.
- The first benchmark held every open connection, the kept spares too, and 5 of 8 trials still stalled. It now holds only the busy ones.

## What is left

The stalls on separate machines [also showed in a plain TCP echo](declining-cold-lookups.md) between the same two machines. If the whole path stood still there, a second connection
would have stood still too, and only a relay would help. That cluster has not been measured again; [a larger one](jittery-networks.md#twenty-and-40-nodes-with-few-links) has, and still has such stalls.
