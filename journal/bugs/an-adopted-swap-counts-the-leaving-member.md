# A successor counted the leaving member of an adopted swap as its third copy

**Found by** the model `witness.pml`, as [`NO_DOUBT_LEAVER`](../witness-design.md#the-counterexamples).

**Cause.** D replaces C beside A and B. Only D gets the record that ends the swap. A successor adopts the swap without D, and commits on A, B and C with no marks. A and B then go back.
D's log is now the best and does not name C, so a take-over need not ask the only node that has the writes.

**Fix.** Until its start record commits, an owner that adopts a set of four commits only on all four members or on a quorum's marks. This replaces the constructor's doubt of the newcomer alone.
The model has the same rule. It passed five cases with a swap, of up to 3.1 million states, and still fails with `NO_DOUBT_LEAVER`.

**Not chosen.** Counting only the two members that stay, as the model first did. Every take-over amid a swap would then need etcd. No swap ends while etcd is away, so such a range would have no fail-over although all its nodes are up.

**Cost.** A take-over amid a swap now needs etcd if the newcomer is away, as it already did if another member was.

**Tests.** `AnAdoptedSwapNeedsMarksWhileTheNewcomerIsAway` fails without the fix, as the successor serves on A, B and C alone. `ASwapIsAdoptedWithoutEtcdIfAllFourAnswer` guards the fail-over.
The loss itself was not reproduced in the program. In one attempt, which planted the record on D, the last take-over still waited for C without the fix. Why it did was not found out.
