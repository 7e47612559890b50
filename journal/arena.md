# Pool memory without page faults

Event loops allocate log segments of 16 KiB to 16 MiB at up to 500 MB/s, and the first touch of a page is slow on a virtual
machine. Yet forty idle nodes must fit on one machine, so faulting the whole budget in at the start is out.

`pool_benchmark --benchmark_filter=GrowingLog` allocates and fills a 256 KiB segment at 500 MB/s up to 1 GiB. Both sides are
still in the code: the simulator uses the heap. A shared 32-core AMD EPYC virtual machine, µs per segment:

| Source | Load average | p50 | p99 | Worst |
| --- | --- | --- | --- | --- |
| Heap (mimalloc), fresh pages | 12 | 130 | 458 | 1,058 |
| Heap, fresh pages | 38 | 151 | 737 | 4,966 |
| Heap, repeated in the same process | 38 | 13, 12 | 163, 186 | 3,812, 4,649 |
| Prefaulted | 12 | 7 | 61 | 6,614 |
| Prefaulted, three runs | 38 | 8, 7, 7 | 4,323, 46, 41 | 12,135, 1,287, 804 |

Prefaulting cuts the usual cost on fresh memory about twentyfold. It did not cut the worst case, against expectation. The
likely cause, not confirmed, is that when the prefaulting thread gets no core, the loop takes a cold block and faults a whole
huge page in itself. `weir_pool_cold_allocated_bytes_total` shows when that happens.

Allocating and freeing a block takes 128 ns. Creating an arena without prefaulting takes 8 ns. Forty idle arenas with 8 GiB
budgets took 164 MiB in all, and 0.1 ms of CPU in two seconds.

## Fragmentation

These were weighed on paper, and only the last was built.

- A free list for each size strands memory in one size when the write rate, and so the segment size, changes.
- One buddy system over exactly the budget can refuse a large block while half the budget is free.
- Two buddy systems over unlimited address space, one for resident blocks and one for the others. The budget is a count of
  bytes, so an allocation within it always succeeds. When free fragments push resident memory past the budget plus 1/32 and
  4 MiB, the thread gives them back to the kernel.

A test leaves one 64 KiB block alive in every MiB, fills the budget with 1 MiB blocks, and checks the resident total.

Known gaps: an arena keeps its resident memory after a peak, and the kernel may join a huge page again around fragments
that were given back.
