# What large values cost

## The problem

In [one run](where-the-time-goes.md) of `--shape mixed-sizes` at its peak, 0.5.0 took 2,065 CPU-s per million operations, where 0.4.1 had taken 1,090.

All figures here are from 3 + 3 nodes of one lane, with files in memory, on ten cores of a busy machine. A **pair** is two clusters that ran at the same time on those cores. No answer was wrong.

## The doubling did not come back

| CPU-s per million at the peak of `mixed-sizes` | 0.4.1 | Before the changes below |
| --- | --- | --- |
| In turn, on new pools of 4 GiB | 1,153; 1,243 | 1,262; 1,313 |
| In pairs, on pools of 1 GiB that had been filled | 1,118; 1,080; 950 | 1,020; 939; 850 |

**A short run on a new pool mostly measures its first touch.** The kernel's clearing of huge pages was 16% to 35% of all samples there, and nothing once the pool was full. On a virtual machine the host must first find each page too, so a busy host inflates it.
The run with 2,065 had such a host, which is the likely cause. I had guessed that the newer build touches more of its pool, but after the same work a node had 1.47 GB resident, against 1.41.

## The largest values were dearer

With values of 1 MiB, compute nodes did take 17% and 22% more than in 0.4.1. And in both builds `Buffer::Grow` was the largest of all the copies: 31% of a verb thread, and 16% of an owner's lane. It had two causes.

- A buffer grew to fit a large value exactly, and the next field then moved all of it. It now leaves 256 bytes behind such a value.
- A message arrives in bundles of 16 KiB, and its buffer doubled from nothing each time, as one of over 512 KiB is not kept. Past 128 KiB a stream now reserves as much as it has needed in the last second.

| Values of 1 MiB, in pairs | All nodes | Compute nodes | The client |
| --- | --- | --- | --- |
| The room behind a value | −1%, −4%, −4% | −8%, −7%, −8% | −8%, −5%, −6% |
| Both changes | −9%, −6%, −10% | −16%, −11%, −12% | −17%, −18%, −18% |

With mixed sizes the compute nodes gained 4% in the median of six pairs, and all nodes nothing: from −2% to +6%. Values of 300 bytes did not change.

| Against 0.4.1, at steady rates | All nodes' CPU, in three pairs |
| --- | --- |
| 8 KiB | −16%, +1%, −5% |
| 64 KiB | −19%, −2%, −11% |
| 1 MiB | −6%, −8%, −3% |
| Mixed sizes | −14%, −19%, +5% |
| The same through the Redis protocol | −4%, −6%, −2% |

## Not built

| Option | Why not |
| --- | --- |
| Keeping large buffers | Each stream that had seen one large value would hold 2 MiB for up to a second. |
| The channel tells its stream each message's size | It is exact, and would also help the first message and relayed streams. But every kind of stream would need it, for little more. |
| Handing a large batch of verbs to its stream without a copy | It would save about 8% of an owner's lane with the largest values, and nothing with small ones. |
| A large answer encoded once on the memory node | Likewise 20% of a call thread, which is about 2% of all nodes. |
