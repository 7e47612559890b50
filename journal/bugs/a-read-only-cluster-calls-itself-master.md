# A read-only cluster called itself master

**Found by** an independent tester (a model).

**How it showed.** `INFO` and `HELLO` gave the role `master` on a secondary and on a demoted cluster. A load balancer that goes by the role would send writes to both sides.

**Cause.** The role was a constant.

**Fix.** A compute node gives the role that etcd has noted, and passes it on to proxies with each renewal of their lease. So a proxy knows it before its port opens. The role has a term, so a witness that has lost etcd cannot set a proxy back.

| Option | Verdict |
| --- | --- |
| Ask an owner for each command | Exact, but libraries send both commands as they connect, and could then not connect while that range is down. |
| Ask the first range every second | It needs no etcd, but each idle port would keep looking for an owner. |
| **The note in etcd** | Built. A demotion writes it itself. After a promotion it waits for the planner's next look, about a second. |

**Test.** `test_each_port_names_its_clusters_role`.
