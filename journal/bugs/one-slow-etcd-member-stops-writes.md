# One slow etcd member stopped all writes beside a dead memory node

An independent tester (a model), on the core, delayed one follower of three by 150 ms each way, and killed a memory node. If that follower was the first of `--etcd-endpoints`, no write was acknowledged in 30 s.
With a whole zone 150 ms away and no node dead, the median write took 302 ms instead of 20.

A range that lacks a copy needs marks in etcd, and a write waited for about 20 round trips of the member in use. The client of etcd left a member only when a call failed or took 2 s.

Nearly every call begins by reading the cluster's id, and the client now times that. If it takes over 10 ms twice in a row, `Etcd::PassOverIfSlow` times the same read at the other members.
It changes to one that holds the same cluster and takes at most half as long. The tester's first case then acknowledged 6,590 writes with a median of 31 ms and no error. The slow zone gave medians of 28 and 44 ms.

The cost is the comparison, which delays one call by about the slow read's time, or twice that, for each other member. They are at least 1 s apart, and take at most a tenth of a caller's time.
A slow leader is still a slow etcd. Renewals of leases are not timed.

The tests are `SlowMemberTest.*`. Without the fix, all 30 calls of the first went to the slow member.
