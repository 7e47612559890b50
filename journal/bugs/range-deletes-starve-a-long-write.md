# Range deletes of other keys starved a long write

**Status: fixed.** An independent tester (a model) found it, on the core.

One client sent 40 `DELRANGE`s a second. Another's `DEL` of 20,000 other keys in the same range got `BUSY` 15 times of 16.

A clear cannot correct the values that a long write has read, because a worker thread may have them. So it made every such write start again, whatever its keys.

Now it does so only if the write reads a key in the cleared interval. The cost is one binary search. Steady range deletes over the write's own keys still put it off.

The test is `RangeDeletesOfOtherKeysDoNotPutOffALongWrite` in `expiry_test.cc`.
