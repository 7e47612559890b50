# A DEL of very many keys holds up other writes (partly open)

**Found by** an earlier tester (a model).

**How it showed.** Beside one `DEL` of 130,000 keys, which is within the limits, another client's `SET` in the same group waited 468 to 565 ms. A `SET` in another
group of the range waited 111 to 197 ms. These are three runs on a busy machine. No answer was wrong.

**Cause.** `DEL` counts the keys that were present, so the owner looks each one up, and the group's later writes waited for that. The lane also decoded, sorted and evaluated all the steps in single turns.

**Fix.** A worker thread decodes and evaluates any write of over 2,048 steps. Doing that in slices on the lane would have made the decoder, the sort and the evaluation resumable, and the worker uses
them unchanged. A blind write passes such a write unless it follows it in its client's order, or has a key that it reads. The simulator's sweeps treat three steps as long.

**Result.** The `SET` in the same group, sent through another node, waited 15, 16 and 24 ms at worst. In another run, on a busier machine, the median of three was 30 ms.

**Still open.**

- The Redis lane that receives the command spends about 24 ms on it, by a profile, and a replica's call thread has turns of 12 to 21 ms.
- Redis connections of one lane share a client, so their writes to that group still wait for the whole `DEL`.
- A long transaction that uses `WATCH` is evaluated on the lane.

**Tests.** `long_writes_test.cc` in the simulator, and `tests/test_open_clients.py`, which may fail.
