# The tail on separate machines

## The questions

On one machine the standbys hide every injected stall, but [on 28 machines](standbys-on-separate-machines.md) some writes were late in most seconds. One machine cannot say why,
since it has no late packets and its processes share their stalls.

1. Where do those writes wait? Does a host stop a whole machine or one core, and do the standbys act in time? The smallest cluster for this has 8 compute, 16 memory and 4 load machines.
2. With what that teaches, do 20 + 40 machines hold the ledger's peak, through the C++ client and through proxies? Only the full size has its fan-out.
3. The first full-size runs collapsed. Do a calmer planner and fewer packets cure that, and what does each gain?
