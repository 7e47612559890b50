# Readiness, and times in the feed

## What ready means

`/readyz` said 200 for a memory node whose name still led to its last address. A rolling restart that trusted it then stopped a second copy.

| Ready once | Verdict |
| --- | --- |
| The whole cluster is healthy | One dead node would keep every restarted compute node out of its load balancer. |
| The node's own replicas say that they vote | After a clean stop they vote at once, though no owner reaches them. |
| **It reaches its own advertised address, and the owners of its copies call them caught up** | Chosen. It stays ready from then on, since others' faults are not its own. |

A memory node learns this from the status, which asks every node. Done at each start, that would be 500 surveys of 800 nodes in a large local cluster. So a node looks only when it is asked, and its first answer is 503.

A compute node's peers may still resolve its name otherwise than it does. Nothing checks that.

`tests/test_kubernetes.py` runs the manifests' commands with changing addresses. The manifests also passed the schemas of npm's `kubernetes-models`, and the Dockerfile the linter of `dockerfile-utils`, once and by hand.

## A change's time

| Time | Verdict |
| --- | --- |
| The owner's clock, in a record of its own | Twice the records on every range with a feed, and so beside any backup. |
| The owner's clock, in each record's header | A new version of the record, and none for what is already kept. |
| **The write's number** | It follows its sender's wall clock already. It costs the write path nothing, and old logs have it. |

So the time says when the write was sent, and is no order. Only the close of a transaction's part had to gain the number.

A sixth field would have broken readers that unpack five, although the manual allows for more. So it takes `WITHTIMES`.
