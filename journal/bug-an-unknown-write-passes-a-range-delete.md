# An unknown write may pass a range delete

**Status: open.** An independent tester (a model) suspected it, on the core. Reading the code bears it out. It has not been reproduced, and has no test.

A write that got `UNKNOWN` must never land after its connection's later writes to the key. Two things bar it: a later write of the same group names it as its predecessor, and the client's floor passes it.
A `DELRANGE` is in the group of its first key only. So between it and a write of another group, only the floor helps.

The floor cannot pass while an older write through the same lane is still awaited. Older writes usually give up first, but a bulk load's may wait for 25 s. Meanwhile a delayed attempt of the unknown `SET` can land after the `DELRANGE`, or the reverse.

The likely fix is in `client::Writes`. A range delete would wait until the floor has passed its party's unknown writes, and a party's writes would wait likewise for its unknown range deletes.
