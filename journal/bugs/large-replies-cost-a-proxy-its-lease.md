# Large replies on a slow link cost a proxy its lease

**Found by** one run over a slow link. A developer (a model) reproduced it.

**How it shows.** A client reads four values of 1 MB through a proxy whose link from the node carries 16 Mbit/s. Another connection's next `SET` gets `BUSY the node lost its lease`, in 4 runs of 4.

**Cause.** The answers that renew the lease have a connection of their own, but share the link's queue. That was seen to hold 127 KB, or 64 ms, and a silence of 65 ms ends a lease period.
The proxy cannot tell such a queue from a partition, so the refusal is safe.

**Why it stayed open.** A fix must keep the queue short. The large replies under way to all of a proxy's lanes would need a common bound that follows the link's speed. A fixed one of 40 KB would slow every fast link, and other programs can fill the queue too.
That was not built. Two trials of a bound, by a route's `window` of 32 KiB and by its `cwnd` of 3, were still refused in 4 runs of 4. The second left the queue at 144 KB, so it may not have taken effect.

A longer `--lease-timeout` avoids it.

## Under the rule for late writes

The proxy still loses its lease, but its next write is [passed on as old](../births.md), and succeeds unless others may have used its key since.

**Test.** `test_a_proxy_takes_a_write_after_large_replies_have_filled_its_link` in `tests/test_fencing.py`.
