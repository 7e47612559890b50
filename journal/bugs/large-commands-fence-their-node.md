# Large commands fence their own node

**Found by** an independent tester (a model), who tried to break [the fix for starved lanes](a-starved-lane-is-not-fenced.md).

**How it shows.** Three clients send `DEL` with 131,000 absent keys to a node with one lane. Another client's `SET`s got `BUSY the node lost its lease` 4 times in one run of 20 s, and 31 times in another.
The `DEL`s got it in 12 of 45 and 61 of 64 tries. The program from before that fix gave none.

**Cause.** Such a command takes one turn of 55 to 75 ms, and a lane's stall of 68 to 90 ms now ends the lease period.

**Mended in part.** A profile showed about 10 ms a command in four passes over its steps, and 7 ms in growing their list. There are now two passes, and the list is sized at once.
A command of 16,384 keys or more is planned in one turn and begun in another, and the lane's timers run between any two such steps. `src/proxy/resp/long_commands_test.cc` checks that.

A developer (a model) then took such a command's keys out of its connection's hash table. It is now ordered by the interval from its least key to its greatest, so that connection's commands for keys in between wait for it.
`src/proxy/resp/connection/window_test.cc` checks that. Beside three such `DEL`s, the six longest waits of a `PING` fell from 22 to 40 ms to 11 to 18. Beside `EXISTS` they fell from 26 to 37 ms to 20 to 28.
`MSET` did not change, and `MSETNX` rose from 11 to 18 ms to 18 to 26, in one run on a crowded machine.

**Why it stayed open.** With the lane on one core beside three busy programs, 4 of 36 `DEL`s were still refused, against 31 of 36 before. The rest of the time is spread evenly over a dozen passes, and the plan, the start and the reply are each one piece of work.
A whole fix would move them to a worker thread, which needs a `Store` that takes steps ready encoded. That was not built. Undoing the earlier fix would let abandoned writes land late again, which is worse than a true refusal.

## Under TSan

Four tests with very large commands or pipelines got only `BUSY` under TSan, for a minute each. Their clusters now have a lease of 10 s in that build alone.
The release and ASan builds pass them with the default lease. I considered counting a lane that is on the CPU as alive, but a long turn would then let an abandoned write land.

## Under the rule for late writes

Such a command may still fence its node. But a fence now [refuses only the writes whose keys others may have used](../births.md), and a long command is [born anew](../long-work-born-anew.md) while it does not stall its node. It has so many keys that almost any other use of its lane counts against it after a stall, so it may still get `BUSY` on a busy node that is short of CPU.

**Test.** `test_a_large_delete_succeeds_although_its_node_stalls` in `tests/test_fencing.py`.
