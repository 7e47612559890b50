# Watching without slowing the writes

## The problem

The metrics were counters only. Nothing said how long a write waited, why it was refused, or how full a node was.
`weir status` said "Healthy" while every put got `BUSY` for a full disk, and only a long turn of a loop was logged, not a late one.
Whatever mends that runs for every request, on lanes that spend about 3 µs on one.

## Histograms

| For each request | Cost | |
| --- | --- | --- |
| One clock read, of the two that an exact wait needs | 28 ns | Left out. Waits are differences of the loop's cached time. |
| One locked add on a thread's own cache line, as `Counter` does; a histogram needs two | 6.4 ns | Left out |
| A search of 13 bounds and two plain stores, in buckets that only this thread writes | 4.4 ns | Chosen |

These are from a loop of 100 million, on a busy machine. The library's own histogram, which all threads share, was not
tried; it still writes the page. The arrival time travels with the reply's address (`owner::Asker`), so a wait includes
admission and parking during a take-over. The price of the cached time is that a request's time in a socket is not seen.

The whole of it, against a build with `Observe`, the gauges' timers and the stall watch cut out. Two compute and three memory
nodes, files in memory, 200,000 writes/s with as many lookups, runs alternating, beside compilers:

| Nodes' CPU-s per million | Without | With |
| --- | --- | --- |
| C++ client | 10.31, 10.17, 10.28 | 10.17, 10.65, 9.72 |
| RESP | 16.46, 17.93, 19.80 | 16.63, 18.86, 19.21 |

The difference is within the noise of about 5%. None of the RESP runs held the 50 ms on that machine, with or without.

That stripped build crashed on every scrape, and so found a bug. Labelled histograms came from a function that returned them by
value. Their constructor keeps `this` in a list, and once nothing used them, the list held a dangling pointer: evidently GCC 12
had built them in a temporary. They are now constructed in place.

## Gauges

Three ways were weighed on paper. Asking the lanes at each scrape would hang the page just when a lane hangs. Riding on the
planner's survey would freeze the figures when the planner is gone. So each lane publishes once a second by a timer.

- A paused memory node stays "caught up" until its owner's window overflows: after 4 s it was 7 MB behind on one compute node,
  with no copy counted as behind. Hence both a lag in bytes and a count of copies.
- A closed range is claimed, given up after 5 s and claimed again. The gauge was 0 in two of twelve looks, which would have
  kept resetting an alert's `for`. The rule takes the maximum over a minute.
- I first showed the disk as a share of its limit. A node then read "FULL" at 57%, because puts leave room for the journal,
  a merge and deletes. Status and alert now use the room that is left for puts.

## Stalls

I first took a loop to be late only if it overslept a timer or the pause between turns. Pausing a memory node for 4 s showed
the hole: its verb loops have no timers, and reported no lateness, though they are on the path of every write. The kernel's
`schedstat` says how long a thread has waited for a CPU, so a loop now reads that and its CPU time, at most every 2 ms. A verb
thread that was starved on purpose then logged that it woke late. A pause by `SIGSTOP` still shows only in loops with timers;
a tick in every loop would close that gap, and wake an idle node a hundred times a second for each.

Only a node's loops are watched. A client's loop is turned by the user's program, whose pauses are its own affair.
