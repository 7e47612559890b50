# Cold reads

## The problem

With memory for a quarter of the data, a fifth of the ledger's lookups need the disk. With a tenth, nearly all uniform ones do.
`benchmarks/cold.py` at 44d18a0 showed that the count was right, at 0.94 reads a lookup, and that little else was. Each lookup
moved 30 KB at the device, where it wanted 8.7 ([the cache's loads](file-cache.md) were a third). Each went to one of eight
threads and back, and its answer then left in a send of its own.

All figures are from 5 cores of a busy 32-core virtual machine whose disk had other users: 3 million keys (961 MiB), pools of 96 MiB,
one compute and three memory nodes of one lane each, and runs of about 10 s. CPU at such low rates is mostly the cost of turns.

## Who waits for the disk

| Option | Verdict |
| --- | --- |
| A thread for each read (44d18a0) | Two wake-ups and a send for each. It stays as the fall-back, and for scans. |
| io_uring | Not built. Containers often forbid it, and unless the kernel is recent each completion interrupts the loop. |
| The kernel's older AIO, with an event descriptor | Not built. It too would wake the loop, and cost a send, for each completion. |
| The same, polled | Built, in 9f7d06a. |

A turn's reads start with one system call. Their ends wake nobody. The loop looks for them when it next starts some, or else after
100 µs for a few and 500 µs for many, so answers share a send. Reads are marked not to wait. One that the kernel declines, that
fails or that comes back short goes to a thread, which reads again and alone decides what is damage. So does the first read of
a file, which must open it. The simulator's files have no descriptor, so it takes that path too.

10,000 writes/s and 30,000 uniform lookups/s. The other side is the same build with every cold lookup sent to a thread.

| | Memory nodes' CPU-s per million operations | Lookup p99 |
| --- | --- | --- |
| Polled | 30.7 | 10 ms |
| Threads | 54.3 | 97 ms |
| Polled, while another cluster had the same cores for a part of the time | 39.1 | 638 ms |
| Threads, likewise | 50.4 | 520 ms |

The first polled run happened to see no merge, so the gap is somewhat overstated. Of 100,000 lookups a second for absent
or deleted keys, 0.2% read the disk.

A lane had at most 32 reads at the device ([later up to 128](declining-cold-lookups.md)), since the journal's writes wait behind them. While more are queued it does not
[space its turns](threads-and-batches.md), which would hold it to 32 reads for each pause.

## Smaller reads

Blocks are not aligned, so a read of whole 4 KiB sectors moves 8.5 KB for a 5 KB block. The device takes 512-byte sectors, and I
expected those to be a gain. They were a loss. Random reads, 64 at a time, two runs:

| Read | A second | CPU, µs |
| --- | --- | --- |
| 4,096 bytes, aligned | 85,000, 82,000 | 3.5, 4.6 |
| 8,192 bytes, aligned to 4,096 | 75,000, 80,000 | 4.6, 4.6 |
| 4,608 bytes, aligned to 512 | 54,000, 55,000 | 4.6, 6.3 |

The count of reads matters and their size hardly does, which also made it cheap to grow blocks [for a smaller index](index-size.md).

## More lookups than the disk can read

At 100,000 uniform lookups a second the disk gave about 63,000 reads. The rest queued for a second, and 8% of the writes were
refused. [Writes beside a flood of cold lookups](cold-floods.md) takes that up.
