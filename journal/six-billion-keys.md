# Six billion keys

The logs of this run and the source of its build were lost. That build was 9efa86a with further changes to overload and the proxy, which this release lacks. These figures are from a note made at the time, and were not measured again.

One run held 6 billion keys with 10-byte values and `--range-size 80MiB`, on 20 compute and 40 memory machines. It was offered 1.8 million writes and as many lookups a second for ten minutes.

- 1.5% of the writes were late and 0.014% were refused. The worst took 433 ms. The model of the wire alone had 1.8% late.
- No answer was wrong, also through a node's loss, a zone that was cut off and a restart of all nodes. 100 million keys were read back right.
- With the zone cut off, only 0.8 to 1.6 million writes a second were served, and the rate did not recover in the minute after. One node kept twice its share of ranges. That is not traced.
- Once, the status said healthy while puts were refused. That is not traced either.
