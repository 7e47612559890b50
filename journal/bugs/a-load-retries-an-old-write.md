# A bulk load stands still for 20 s after its port missed some copies

**How it showed.** On 20 + 40 starved machines, several proxies loaded next to nothing for 10 to 35 s, while others went on. They made up to 6.6 million retries for two million writes.

**Cause.** A write that was read while its port missed most copies of its range is [old for good](../missed-copies.md), and its owner refuses it with `kBusy` once others may have used its key.
But a load's write waits for a busy owner, and the client took this refusal for overload. So it sent the write again for 20 s, and the connection's replies waited behind it. No answer was wrong.

**Fix.** That refusal ends the write, once the lease has run out for those ranges. Before that the nodes may still return in time.

**Test.** `Loads.OneThatIsOldForItsRangeIsRefusedAtOnce` took 20 s of simulated time without the fix. The cause was found by reading, and no counter of that run shows that it was the only one.
