# Commands behind a blocked one hung other clients, or passed the memory budget

**Found by** an independent tester (a model), on limits.

**How it showed.** One connection pipelined `FEED READ … BLOCK 0` and an `MGET` of 2,000 keys. Other clients of its lane then had no reply in 30 s, while the status was healthy.
Under a budget of 512 MiB, scans behind such a read took 2.5 GiB, and finished `MSET`s about 900 MiB.

**Cause.** The accounts assumed that a command which has begun soon ends. One that only waited counted as the lane's load, at the size predicted for its reply, and not as its connection's memory.
A scan's bounds counted nowhere. A finished command kept its request until its reply left, and counted only that reply.

**Fix.** A command is the lane's load only while the store has it. Before and after, and while it waits for a change, it is its connection's memory, and one function measures that. A finished command gives its request back.
That function also counts what I found by reading: a finished `SET`'s copy of its key, lists of predecessors, and the places of the first 4,096 replies.
Once half of a lane's memory is used, a connection with 64 KiB of these begins no more.

**Cost.** While memory is that short, a deep pipeline gets a few hundred replies past a slow one, where it got 4,400. Commands that stop waiting together enter the lane's load at once, so only the router's allowance bounds
them, with `BUSY`. The effect on speed was not measured.

**Tests.** `src/proxy/resp/waiting_test.cc`. With the tester's scripts all other clients were served, and the scans peaked at 185 MiB. The `MSET`s peaked at 999 MiB before and 51 MiB after.
