# The event loop: epoll or io_uring

## The problem

The goal is 6 CPU-seconds per million operations over all nodes, and every operation crosses TCP
two or three times. One exchange costs about as much as that whole allowance, so the loop's cost per
exchange decides how large batches must be. io_uring promises to fold a turn's receives and sends
into one system call. Many container runtimes forbid it, though, so it would have to be a second
loop beside epoll, and would have to earn that.

## What was measured

One echo thread, built three ways, under the same closed-loop client on loopback. The program is
`experiments/echo.cc` in commit 4e6782a. The io_uring side had multishot receive, a ring of provided
buffers and deferred task work, and sent straight from the receive buffer, which a real server
cannot. The machine was a 32-core AMD EPYC virtual machine, shared with compilers (load 7 to 38).

Microseconds of the server thread's CPU per exchange, three runs of one second each:

| connections, bytes | Weir's loop | bare epoll | io_uring |
| --- | --- | --- | --- |
| **both threads on one core** | | | |
| 1, 350 | 10.0, 8.9, 9.5 | 9.1, 8.6, 9.2 | 9.4, 10.0, 10.3 |
| 16, 350 | 6.4, 6.1, 6.3 | 6.4, 6.2, 6.7 | 6.7, 6.6, 7.1 |
| 256, 350 | 10.6, 8.1, 7.9 | 8.3, 7.8, 7.0 | 10.8, 9.0, 8.0 |
| 16, 16,000 | 7.8, 7.8, 7.9 | 7.4, 7.3, 7.2 | 8.0, 7.9, 7.1 |
| **not pinned** | | | |
| 1, 350 | 28.7, 32.4, 28.5 | 30.8, 26.1, 27.9 | 31.3, 32.9, 21.5 |
| 16, 350 | 5.7, 7.1, 7.1 | 6.0, 7.0, 7.1 | 6.5, 8.0, 8.7 |
| 256, 350 | 11.4, 12.6, 7.4 | 9.8, 11.4, 7.2 | 9.5, 8.2, 11.3 |
| 16, 16,000 | 7.8, 8.9, 12.6 | 10.6, 8.0, 11.8 | 9.6, 9.7, 8.2 |

## The choice

epoll alone. io_uring was not cheaper in any row by more than the spread between runs, not even
with 256 connections, where I expected it to win clearly. The system calls are evidently not where
the time goes. Nothing was measured across a real network card.

Two other things in the table matter more than the interface:

- Forty-five times the bytes cost a quarter more. So the loop sends once per stream per turn, and
  everything above it batches by turn.
- An exchange that wakes a sleeping core costs about 30 us, against 6 to 9 on a busy one. A lightly
  loaded cluster will show a much worse CPU cost per operation than a saturated one, and more lanes
  than the load needs cost CPU.

## Short timers: a wrong guess

The verbs' injected latency is 2 us. I expected `epoll_pwait2` with a timer slack of 1 us to be
enough. It was not (`io_benchmark`, three runs):

| timer | always sleeping: length, CPU | polling below 15 us: length, CPU |
| --- | --- | --- |
| 2 us | 18.5 to 18.6 us, all of it CPU | 2.1 us, all of it CPU |
| 50 us | 77 to 80 us, 22 to 24 us | 74 to 79 us, 22 to 23 us |
| 1 ms | 1,033 to 1,046 us, 23 to 31 us | 1,031 to 1,034 us, 22 to 23 us |

Any timed sleep burns about 20 us of CPU on this machine. The loop therefore polls through waits
shorter than 15 us, which is both cheaper and on time. It also means that a periodic 1 ms timer
costs 2% of a core on an otherwise idle loop.

## Posting from other threads

Merge threads run at low priority and post their results to the loops. With a mutex around the
queue, one that lost its core while holding it would stall the write path, so the queue takes no
lock. That is reasoning; the mutex was not built. A post to a loop that is awake takes 56 to 59 ns
and no system call. Waking a sleeping loop and being woken by its answer takes 63 to 75 us.

## A stall that the stall log found

Opening 10,000 connections to a compute node logged a 24 ms turn on the thread that only accepts.
A small two-threaded program that opens sockets showed why: the call that crossed descriptor 256,
512, 1,024 and so on took 8 to 32 ms, in each of three runs (load 63). The kernel doubles its table
of descriptors there, and in a process with threads it then waits for an RCU grace period. A lane
that dials a peer during a fail-over could have paid that.

`weir` now grows the table to 65,536 before it starts a thread. In the small program no call then
took over 4 ms, and the 10,000 connections logged no stall while opening. They cost the node 39 MB,
and no CPU while idle. Lanes still logged turns of 10 to 28 ms when all 10,000 sent a command, or
closed, at once; I did not separate that from the machine's load.
