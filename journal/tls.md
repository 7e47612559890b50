# TLS

TLS had to cover every port without touching the plain path or the 50 ms. It lies below `io::Stream`, so no protocol
code knows of it, and a plain stream pays a few tests of a null pointer for each read and send.

The current cost is in docs/performance.md. All figures here are from 32-core AMD EPYC machines with OpenSSL 3.0.19. Their OpenSSL settings put P-384 first for the key
exchange. Weir leaves that choice to the system, so the handshakes here are dearer than they need be.

## Who shows a certificate

Taking any valid certificate for a node's would make every client with one a node. Telling them apart by name or by a
second authority is one more thing to get wrong. So rights still come from the secret and the password, a node with TLS
must have a secret, and whoever proves it must show a certificate too. The proofs cover TLS's channel binding. etcd has no
such second factor, which is why it gets its own authority.

Prometheus can send only a fixed string. The secret itself would give it a node's rights, so the token is a hash of it.

## What it costs

`benchmarks/tls.py --dir /dev/shm --pool-size 2GiB --keys 1000000 --runs 1 --duration 8 --bench="--settle=2s --warm-up=2s"`,
three times on an otherwise idle machine. CPU is in seconds for a million operations, at 350,000 writes/s.

| | Plain | TLS |
| --- | --- | --- |
| C++ client: nodes' CPU | 9.2 to 9.8 | 12.2 to 12.9 |
| C++ client: worst write, ms | 19 to 21 | 22 to 37 |
| C++ client: closed loop, writes/s | 936,000 to 1,045,000 | 722,000 to 869,000 |
| RESP: nodes' CPU | 18.1 to 19.5 | 22.9 to 24.5 |
| RESP: worst write, ms | 21 to 22 | 23 to 46 |
| RESP: closed loop, writes/s | 480,000 to 496,000 | 352,000 to 363,000 |
| Storm: connections/s to one node | 58,000 to 61,000 | 510 to 537 |
| Storm: worst write meanwhile, ms | 18 to 21 | 19 to 22 |

A profile on a busy machine had put OpenSSL at 9% of the nodes' CPU, and we expected that; the cost is 23 to 40%. The rest
is not explained. All runs in this file were made before the fault with new keys, below, was mended.

Kernel TLS was not tried: these kernels are built without it. OpenSSL on a socket sends each 16 KiB record by itself, so the
stream has it encrypt into a buffer and sends 128 KiB at a time. With `kBatchSize` at 16 KiB instead, and 16 KiB values, the
nodes used 176 to 211 CPU-s a million against 167 to 186, and the generator 25 to 27 against 20 to 23 (three runs each, on a very busy
machine; plain took 141 to 194).

## Handshakes

One costs the accepting node 3.4 to 4.8 ms with P-384 and 1.2 to 1.3 ms with P-256, and leaves 20 KiB behind. A lane that dials
forty nodes would stand still for far more than 50 ms, so each step runs on a thread beside the loop, which lends it the
socket. Redis clients' handshakes have threads of low priority, and a storm of them did not move the worst write.

The first version had one queue. When 1,000 callers came at once to a node with an RSA-4096 key, each second step waited behind
all the first ones, and 4 to 27 finished within the 2 s. With newcomers in a queue of their own (0add3d1), 526 to 604 did.

Sessions are never resumed. That would save the signatures, but not the key exchange, and would keep an old certificate in force.

## Fail-overs and returns

`benchmarks/failover.py --targets compute both --means kill freeze --trials 1`, with and without `--tls`, three times each. Worst write, in ms:

| | Plain | TLS | TLS, 8 threads a queue |
| --- | --- | --- | --- |
| 12 kills and freezes | 28 to 50 | 26 to 48 | 37 to 76 |
| 12 returns of the nodes: each run's worst | 33 to 36 | 74 to 93 | 61 to 73 |
| Returns over 50 ms | 0 | 10 | 8 |

A fail-over mostly uses connections that exist. A range that moves to a node that has just started needs new ones to the replicas
and from the clients. We guessed that those queued for the two threads, and tried eight (ef08bdc). It helped the returns
little and the fail-overs were worse, so it was taken out.

The cause was the clients, connecting all at once. At the same 60,000 writes/s, a return's worst write had a median of 27 ms with one client and 109 with eight.
So a client in use now asks four times a second which nodes are running, and connects to those that have started or come back. Under TLS the planner
gives such a node nothing for 2 s. Connecting to every listed lane would be simpler, but a client of one key would then hold a connection to each.

With eight clients, `--tls --targets compute --means kill freeze --trials 2 --rate 60000 --keys 300000` ran twice each, alternately, at load averages of 46 to 77:

| | Before | After |
| --- | --- | --- |
| Returns: each run's median and worst, ms | 105, 164; 97, 109 | 24, 40; 24, 30 |
| Returns over 50 ms | 8 of 8 | 0 of 8 |
| Kills and freezes: each run's worst, ms | 63, 50 | 61, 42 |
| Until the load is even again, s | 0.8 | 3 |

At a load of 100, one return in eight took 56 ms. The first version waited only for a node that the planner had seen missing. In one run the node that
returned was the planner, and writes waited up to 262 ms. A newcomer is now told by having no range.

## Mistakes

- A sender changes its key after each GiB. OpenSSL writes that message in its next call, and if that was a read, which had nowhere to
  write, the connection broke. The first test only sent. The change is now asked for just before a write.
- A renewed certificate with another kind of key never reached etcd, as OpenSSL keeps one of each kind. It is now set for each connection.
- The thread sanitizer reports races inside OpenSSL, whose atomics it cannot see. Calls that come from the two libraries are left out of its view.
