# Standbys on separate machines

## The question

On one machine [the standbys](standbys.md) hide nearly every injected stall. But there all processes share the host's stalls, and no packet is late.
On separate machines, do they lower the share of late writes with the default settings, or do their false alarms cost more than they gain?
Do the shared connections make a second lane harmless, and does a proxy carry the rate?

The smallest cluster that answers this has 8 compute, 16 memory and 4 load machines, at the ledger's rate for each node: 720,000 writes/s in all.
