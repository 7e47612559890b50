# Large commands fence their own node (open)

**Found by** an independent tester (a model), who tried to break [the fix for starved lanes](bug-a-starved-lane-is-not-fenced.md).

**How it shows.** Three clients send `DEL` with 131,000 absent keys to a node with one lane. Another client's `SET`s got `BUSY the node lost its lease` 4 times in one run of 20 s, and 31 times in another.
The `DEL`s got it in 12 of 45 and 61 of 64 tries. The program from before that fix gave none.

**Cause.** Such a command takes one turn of 55 to 75 ms, and a lane's stall of 68 to 90 ms now ends the lease period.

**Mended in part.** A profile showed about 10 ms a command in four passes over its steps, and 7 ms in growing their list. There are now two passes, and the list is sized at once.
A command of 16,384 keys or more is planned in one turn and begun in another, and the lane's timers run between any two such steps. `src/proxy/resp/long_commands_test.cc` checks that.

**Why it is open.** The tester's script still fails: 41 of 250 small writes were refused, against 83 of 368 before. But the load average was 170 or more on 32 cores, and its control failed too, with 2 of 612.
On a less crowded machine, six runs refused 8, 4, 0, 0, 0 and 2, and five without the change 8, 4, 6, 6 and 2. Each step, and the reply, is still one piece of work. Undoing the earlier fix would let abandoned writes land late again, which is worse than a true refusal.

**Test.** `tests/test_open_long_turns.py`, expected to fail.

## Under TSan

Four tests with very large commands or pipelines got only `BUSY` under TSan, for a minute each. Their clusters now have a lease of 10 s in that build alone.
The release and ASan builds pass them with the default lease. I considered counting a lane that is on the CPU as alive, but a long turn would then let an abandoned write land.
