# Lanes that turn in phase

## The problem

On 20 + 40 machines at 1.8 million writes/s, a compute node's one lane was 81% busy on the median machine and 99% on the last, and 3.9% of the writes were refused for that. Five of its eight cores were idle.
Of the lane's 0.81 cores, 0.63 were its own code and 0.18 the kernel's.

With two lanes and their [network thread](shared-connections.md) nothing was refused, but more writes were late. A lookup spent 17.5 ms in its owner instead of 11, the node sent a fifth more packets, and memory nodes got 3.5 times the batches.
That thread read at the start of a period and sent in its middle, whether or not the lanes were done. Every hop also woke two more threads.

The tunnel of those machines takes 1.5 cores for a compute node's packets. So a node must use its cores without more packets, and without more wake-ups on a request's way.

## The rig

One compute node had four cores. Seven memory nodes and the generator had seven more, and the files were in memory. A throw-away switch made all of them act as in a wide cluster.
Twenty generator threads with a tick of 3 ms stood for the clients, so the node had 34 busy sockets and periods of about 3.4 ms. Each figure is one run of 3 s, on a machine that compilers shared.

## The options

| Option | Verdict |
| --- | --- |
| Stages: each lane has a network thread, which polls four times in a period | Built, as "Cut a lane's work into stages, with several polls in a period" (e17334b6), and replaced |
| A network thread that waits for the lanes before it sends | On paper. A hop has three wake-ups in a row, and each may wait for the host. |
| Each lane carries a share of the connections for all | On paper. A lane that has finished must wait for the others before it sends, and one that stalls stops every lane's traffic. |
| **Network loops without threads, which any lane turns** | Built: `io::Crew` |
| Lookups on one thread and writes on another | On paper. Both need the commit point and the keys' uses, for each request. |

At 90,000 writes/s:

| Design | Busy share of each thread, % | Compute CPU-s per million | Median write, ms | Thousand packets/s, whole machine |
| --- | --- | --- | --- | --- |
| One lane, as before | 65 | 3.8 | 9.2 | 23 |
| Two lanes and a network thread, as before | 28, 28; 35 | 5.7 | 11.8 | 37 |
| Stages: one lane and a network thread | 52; 41 | 5.5 | 9.8 | 24 |
| Stages: two of each | 41, 43; 26, 32 | 8.3 | 9.6 | 26 |
| One lane, with two polls in a period | 70 | 4.2 | 8.8 | 27 † |
| **A crew of two** | 51, 46 | 5.7 | 8.7 | 27 † |
| The same with one poll in a period | 44, 41 | 4.9 | 9.6 | 27 † |
| A crew of four | 29, 32, 35, 35 | 7.8 | 9.2 | 27 † |

† In this build memory nodes answered each batch with two packets. They now hold the first for the disk's news whenever the batch is large, which took one lane back to 22,000.

**Stages lost because a turn is dear.** Frequent polls keep the wait short, but each wakes a lane whose cache has gone cold: about 55 µs a turn. Two lanes then took 3,800 turns a second each.
Stages also leave all of a lane's own code on one thread, and that is three quarters of the work.

## The crew

All lanes sleep until the same instant. They take the network loops one by one, so they read side by side, and a lane that wakes late finds its input ready. Each then handles its own input, and the last to finish sends for all.
So a request depends on the wake-up of its own lane only, as with one lane. At the peak the sockets' work falls to the lanes that have time.

- **A period's length is set when it begins,** by the sends of the one before. It used to grow with its own sends, but a lane that finishes early could not know those.
- **A long period has several polls,** at most 2 ms apart. Less input then stands between the last poll and the sends.
- **A lane waits up to 0.3 ms for what others are reading,** without sleeping. The first version yielded its core meanwhile, which on a busy machine can cost a whole slice.
- **A slow lane holds the others' sends for half a period.** With light traffic each network loop wakes one lane. If that one is stuck, the next turn of any other stands in: within 5 ms while it is in use.

## Not built

**Verbs and lookups on one connection.** A real node had about 46 busy sockets, of which 9 were for calls. Without those a period would be 0.9 ms shorter.
But a memory node serves the two on separate threads, so it would pay two hand-overs for each message that it saves. Appends would also queue behind large replies.

**Shorter periods for some sockets.** For a given number of sends, the sum of a write's two waits is least if each kind's period follows the root of its number of sockets. That would save 0.4 ms.
