# Bounded turns, and a cadence of sends

## The problem

A turn read 256 KiB, or 3,300 lookups, from every ready socket, and sent only at its end. Traces showed turns of 40 ms, and a write needs several.
A timer that was due at once cancelled the pause between turns, so retries multiplied the packets just when the network was full. And a loop
paced itself from 10,000 socket calls a second even with most of its time to spare, which made the median write 5 to 7 ms on an idle machine.

## Bounding a turn

| Option | Verdict |
| --- | --- |
| Read less from each socket | On paper: no size fits. 16 KiB is 45 writes, or 200 scans that take 11 ms. |
| Stop visiting sockets when the time is up | On paper: a time-out could fire while its answer lay unread in a socket that was never visited. |
| **Visit every socket, and let each yield between frames** | Built. Sockets get equal shares of 0.8 ms, and those with input left share the rest. The clock is read every 8 frames. |

Answers come first and may take three quarters of the time. Their deferred work then runs, and its replies are sent, before requests are read.
One frame, timer or deferred task can still be long. A client's `Poll` is not bounded, since its program may not poll again for a while.

## The cadence

A paced loop polls once in a period, and sends on each socket once in it, unless 64 KiB wait. Timers and left-over input add turns, but no sends.
A loop that is behind keeps a period of at least half its longest, or its shorter turns would cost more sends than the long ones did. Only a take-over or a stop lifts the cadence.

The pacer now also asks how busy the loop is. Under 40% it allows four times the socket calls.

## The age of input

The kernel stamps packets (`SO_TIMESTAMPNS`), and a read reports the stamp of its last one. So the age is a lower bound, and reads of Weir's own protocol take 64 KiB to keep it close.
`TCP_INFO` was rejected on paper: it tells only of the newest packet, which under overload is always new.

## Measured

Three nodes of each kind with one lane, and the generator, shared three cores of a busy machine. The parts were not measured apart.

| | Before | After |
| --- | --- | --- |
| 30,000 writes/s, one run: median write, ms | 3.5 | 1.7 |
| Its CPU-s per million, compute and memory nodes | 8.5, 17.8 | 12.7, 20.5 |
| Closed loop, three runs: thousand writes/s | 186, 188, 252 | 184, 180, 212 |
| Its CPU-s per million, compute nodes | 2.0, 2.0, 1.4 | 2.2, 2.3, 1.8 |

So a lightly loaded node buys its shorter wait with spare CPU. A saturated compute node costs a tenth more, or over that. The cause was not traced;
running the deferred tasks twice in a turn is the first suspect. On eight crowded cores a closed loop fell from 569,000 to 634,000 writes/s to 504,000 to 531,000, over a span of changes that included this one.

`ThreadPool::Submit` now posts a semaphore, because signalling a condition variable had been seen to wait up to 7 ms for a low-priority thread. Its gain was not measured.
