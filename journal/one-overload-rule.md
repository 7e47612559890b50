# One rule for overload

## The problem

Three throttles each compared a whole round trip with the best ever seen (see [admission](admission.md)). On a jittery network they refused 0.5% to 1.1% of the writes of a
cluster that was not overloaded. Nothing shed lookups, so real overload filled the replicas' call threads, and grants waited behind the lookups.

## The rule

`rpc::Overload` calls a queue overloaded once its shortest wait has been over 50 ms for five periods of 100 ms, and has not fallen in the last three. It then refuses a share
that rises with the wait. It serves a node's input, a range's admission, a range's log, and a client's unsent calls.

| Option | Verdict |
| --- | --- |
| Refuse once waits have stayed over 5 ms, as first designed | On paper. A stall of 300 ms at 80% load leaves a queue for 1.2 s, and that must refuse nothing. So the rule asks whether the queue drains. |
| A fixed limit for reads below that for writes | On paper. The queue sits at the higher limit, so no read would be served. Two overlapping ramps refuse both, and reads more. |
| A window in each reply | Not built. The queue would move to the client, which would need the rule anyway. |

The price is the first half second, in which requests wait up to about 500 ms. That is 6% to 7% of the refusals of a 12 s overload.

## Measuring the wait

A socket holds only milliseconds of a busy connection, so most of the queue is at the sender. A sheddable call therefore carries the sender's clock, and the receiver takes
the difference of the clocks from calls that found no queue. I first took "no queue" to mean that the input was under 3 ms old. A model with a small socket then never found the
overload, and waits reached 6 s. It now means that the loop runs out of input.

A batch that is issued at once looks like an overload, as the wait at its head keeps growing. Only the client can tell them apart. It marks a call as sheddable if it has over 512
in flight, the lane's oldest is 5 ms old, and the call's party is not modest. So very many small clients are never refused for CPU, and wait instead.

Where the link to the owner is the limit, the owner sees no queue. In the simulator, that made waits grow without bound, so the client applies the rule to its unsent bytes too.

## The CPU is the limit

`benchmarks/overload.py`, twice the closed loop's rate for 12 s, the nodes on 8 cores of an idle machine, files in memory. The runs alternated. The second build also has other changes of the same day.

| | 4430b2b | The rule, with only nodes refusing |
| --- | --- | --- |
| Closed loop, thousands of writes/s | 633, 634, 569 | 524, 531, 504 |
| Acknowledged in overload | 97%, 101%, 106% | 104%, 86%, 90% |
| Their median, ms | 52, 56, 55 | 22, 22, 22 |
| Their worst, ms | 1,565, 2,272, 1,259 | 458, 506, 440 |
| Refusals over 50 ms | 22%, 20%, 9% | 6%, 7%, 7% |
| A modest client's median, ms; its refusals | 30 to 34; 23, 2, 16 | 4.5 to 4.8; none |
| Runs with a miss afterwards | 3 | 0 |
| On 32 cores, a closed loop of 8 × 4,096: worst write, ms | 842, 309, 462 | 72, 126, 123 |

The lower closed loop was not traced. To spare the lane half of its refusals, a client that has just been refused now sends it five calls for each four that it serves.

## The disk is the limit

An owner cannot tell a slow sync from a queue at the journal. Halving its window to see whether the delay follows does not work either, since other lanes fill the same queue. So it tolerates
commits of 250 ms, and afterwards measures against the quickest commit of the last seconds. To keep that figure from creeping up, all overloaded ranges drain every 2 s by the wall clock.

Disks of 30 MiB/s, 20 s, two cores of a busy machine, one run each:

| | Acknowledged | Median, p99, ms | Refusals over 50 ms | A modest client's refusals |
| --- | --- | --- | --- | --- |
| 4430b2b | 84% | 55, 143 | 0.004% | 0 |
| The rule | 97% | 162, 730 | 18% | 98 |
| The overload outlasts its refusals by 5 s, and pacing counts as one | 91% | 128, 399 | 4% | 0 |
| The drain lasts as long as a commit, not 70 ms | 96% | 126, 587 | 7% | 38 |
| A write is judged by the backlog over the rate, not by the last commit | 90% | 100, 487 | 5% | 0 |

So waits in a disk's overload are about twice what they were, which is the price of refusing nothing for a slow disk. All five had misses for 2 to 4 s afterwards, the whole time that was watched in three.
Not tried: the journal could report its own queue in each reply, which would end the guessing.

## The client's review

A backlog woke a review of every call in flight, which took up to 56% of an overloaded client's thread. A review now walks only the calls that wait to be sent.
Calls in flight are listed by lane, and are looked at only if that lane is suspect, or one of them may be out of patience.
