# Injecting two microseconds

A verb must not complete sooner than the injected latency, 2 µs by default. That is shorter than most turns of the loop, whose
clock is read once, at the start of a turn.

| Option | Verdict |
| --- | --- |
| Spin | Blocks the loop, and would never end in the simulator, where time stands still in a turn. Not built. |
| Ignore latencies that TCP exceeds anyway | Free, but the default setting would then do nothing. Not built. |
| Always set a timer | Every reply leaves a turn later. Measured. |
| At the end of the turn, ask the wall clock whether the time has passed; set a timer only if not | Measured, and kept. |

The third is the fourth without the first loop of `DelayLine::EndTurn()`. Round trips in µs from
`pool_benchmark --benchmark_filter=RoundTrip`, in three alternating runs on a 32-core AMD EPYC virtual machine that was
overloaded with other work (load average 36 to 55):

| Batch | Always a timer | Wall clock first |
| --- | --- | --- |
| 1 range, WRITE and READ | 28, 29, 21 | 25, 24, 22 |
| 16 ranges, WRITE and READ | 27, 27, 26 | 83, 25, 26 |
| 16 ranges, with a FLUSH that takes no time | 31, 28, 29 | 38, 39, 39 |

The timer was expected to cost a wake-up. It does not: its deadline has passed by the time the loop would sleep, so it costs
one poll, which is lost in the noise. With an instant FLUSH the timer even won, by 10 µs. The likely reason is that the delayed
reply shares a `send` with the flushed reply; a real disk is too slow for that.

The wall clock stays for a reason that this benchmark, with its one connection, cannot show: on a busy loop the next turn
may be long, and a timer would add all of it to every completion. A jump of the wall clock can only release a reply early.

Longer latencies overshoot. With 50 µs a round trip grew from 19 to 97 µs in one run and from 75 to 162 µs in another, because the node's
thread then really sleeps and has to be woken.

## The cost of a verb

From 16 to 256 ranges a batch, each with a 400-byte WRITE, a FLUSH and an empty READ, one more verb cost the owner 38 ns and
the memory node 82 ns, the kernel's copying included (load 12). An exchange cost each side 10 to 35 µs whatever it carried,
so the size of batches matters far more than the verbs in them.

The first queue pair built its batch in place in the stream's output, to spare a copy. That was wrong: a backed-up stream
sends in the middle of a turn, and would have sent a frame whose length was not filled in yet.
