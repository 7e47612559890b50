# Frames in the client

## The problem

The client library serves C++ programs and the Redis port. In 0.4.1 it took about 2.9 µs for a **unit**: a SET, a lookup and half
a delete. It was also 2 µs of a busy proxy's 5.3. Each operation was a call of its own. It had a slot for the program's callback, a second
callback around that, a pending call with a place in its lane's list, and a slot in the connection. Each write read the wall clock.
A prototype without retries, order or leases needed 0.16 µs.

A profile showed few slow functions. Most samples were the first load from an object that had left the cache since its call was sent.
A lookup had also outgrown its inline room, so each one was allocated.

## The design

A **frame** is the attempts that go to one lane together: writes, lookups, or one call of another kind. It holds what each call had to
itself: the place in the lane's queue, the times, and the call's id. It is encoded as one batch when it is full or the turn ends. A retry joins another frame,
so there is no second path. A lane of wire version 13 gets a frame's items as single calls.

An operation keeps one slot with its bytes. It ends at a `Completion`, by a tag. A write's flags became five named states, three of which only rise.

| Option | Why not |
| --- | --- |
| Numbered parts for each range in place of chains, with refused items moved to the old path | Two paths, each with its own rules for order. At full size a frame has about one write for each range. Not built. |
| Keep the bytes in the frame, not in the write | One stuck range would pin the frames of all its lane's ranges, beyond the client's allowance. The saved copy is between warm buffers. Not built. |
| A fixed table of chains, where a collision shares a chain | A write would wait for another owner's. Not built. |
| Encode an item when it joins | A held write may still get a new number, a new due time or a new predecessor. Not built. |
| For an old lane, a frame for each item | Built first. It cost 2.27 against 1.84 before frames, by two allocations and a miss for each call. One frame of single calls replaced it. |

Three rules came with it.

- **A frame is refreshed whole before any item is encoded.** A write renumbers the rest of its chain. A write that is sent again may stand behind
  its successor in one frame, and would otherwise renumber one that had just been encoded.
- **A frame is dated again if its connection has gone.** The new one may be to an old lane, which would not see that a write is overdue.
- **A batch of lookups is limited by its likely answer.** That follows the largest recent value. Anything over 12 KiB goes alone, as before.

## What each step gained

One thread of `weir bench` against 3 + 3 nodes and 12 ranges, with files in memory. The figures are the generator's CPU-seconds, with its client and
the kernel, for a million SETs and lookups. The 32-core machine was crowded, and one build varied from 1.1 to 1.7 between runs.
So the sides of a **pair** ran at the same time against one cluster, at 150,000 writes/s each. The first row is from runs in turn, at 200,000.

| Step | Before | After |
| --- | --- | --- |
| Frames, completions, one reading of the clock for a frame | 1.86, 1.58 | 1.54, 1.12 |
| Calls begin in bursts of 16; a write's links lie together; the generator makes its structs in place | 1.66, 1.61 | 1.41, 1.38 |
| Steps are encoded straight into the write; ranks without branches | 1.58, 1.54 | 1.54, 1.48 |
| No copies of a status on the way in; prefetches while a frame is encoded | 1.28, 1.37 | 1.26, 1.31 |
| **All** | **2.11** | **1.30** |

Other loads, in one or two pairs each:

| Load | Before | After |
| --- | --- | --- |
| `scan-heavy`, 10,000 writes/s | 11.1 | 10.5 |
| `mixed-sizes`, 1,000 writes/s | 126 and 129 | **131 and 133** |
| Values of 256 KiB, 300 writes/s | 251; median write 2.49 ms | 254; 2.46 ms |
| 500 writes/s, so nearly each is alone | 122; median write 0.84 ms, lookup 0.68 | 113; 0.87 ms and 0.64 |

Later pairs ran at a load average of 250, and every run missed its target. Against 0.4.1's nodes, which take single calls, the CPU went from 2.55 and 2.53
to 2.07 and 2.15 at 80,000 writes/s. At 100,000 both sides fell behind: 3.36 and 3.44 before, 3.70 and 2.49 after. Against new nodes at 150,000 both did too: 3.68, 2.89 and 4.33
before, and 1.71, 1.71 and 1.90 after.

**Frames alone gave only a quarter.** Many of the ledger's writes have a predecessor in their chain, and it has left the cache. So has the
chain's place in the table. One write at a time, nothing can hide those two misses. Sixteen writes can take them side by side.

## The generator's tick

A thread wakes once a tick, issues what is due, and sends it. Three generators ran at the same time, twice, at 100,000 writes/s each and a tick of 1 ms.

| It reads answers | Median write, ms | CPU |
| --- | --- | --- |
| After issuing | 4.78, 4.52 | 1.69, 1.68 |
| Also before issuing (kept) | 4.59, 4.33 | 1.66, 1.62 |
| Also after half a tick | 4.39, 4.13 | 1.86, 1.86 |

A tick of 0.5 ms took 0.5 ms off the median for 4% more of the generator's CPU, and one of 2 ms added 1.3 ms and saved 4%. That was with three lanes.
Each further lane costs a send a tick, so the default stays.

## A lane that is behind

All calls share one allowance. A lane that answers nothing would fill it in about two seconds at a thread's full rate, and calls to healthy lanes would then be refused.
Now the last eighth is only for lanes that are in reach and under 100 ms behind.

## Wrong guesses

- Huge pages for the client's heap gave nothing: 1.44 and 1.50 without, 1.43 and 1.49 with.
- Prefetching sixteen whole calls at once, and then answering them, was no better than a steady distance of six: 2.3% of the profile against 1.9%.
- The search among ranges was written without branches, and Clang compiled it to branches.

## What stands in the way

The library still takes about 1.3 µs for a unit on that machine, in the generator and in a proxy alike. That is eight times the prototype's, which had none of the rules and was
timed in a busier loop. The profile is flat: apart from copies, at 6%, no function has over 3.2%. Of the generator's time the library has about half,
the workload with its checker a quarter, and the kernel 15%.

**At full size, frames are small.** On 20 + 40 machines with 1.8 million writes/s, the proxies sent 4.5 million attempts a second in 1.2 million frames: 3.7 in each.
A frame closes at the end of its turn, and a lane made about two for each owner lane in a turn. But it sent only once in three turns.
So few answers come together, their misses do not overlap, and handing them out leads the library's profile there. A frame should stay open until its connection
sends. That needs a call from the stream just before, and the frame must then be dated again, as a held one is.

A write is 768 bytes with its value, so the 2,500 calls in flight are more than a core's 1 MiB cache. Each is fetched once for its frame and once for its answer. A write
also still has an entry in the table of chains, which costs about 4%. Another gain would come from a smaller write, with all that only trouble needs kept apart.
