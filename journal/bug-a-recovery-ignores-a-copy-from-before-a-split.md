# A recovery ignores a copy from before a split (open)

**Found by** an independent tester (a model), on the operator's tools.

**How it shows.** A node is stopped before a split, and is replaced. Later all three copies of the upper part are lost, while the lower part is served.
The old node is started. `weir recover --accept-loss` starts the upper keys empty, and the old copy, which had them as they were before the split, is freed.

**Cause.** The old copy has the lower range's id. A recovery can use it only by reopening that range with its old bounds, which it does if the lower range is closed too.

**What a fix needs.** The node would have to split its old copy without a split record, into a range with a new id and a log of its own. No call does that,
and none has been written. A refusal alone was considered: it would also meet every copy that merely lags behind a split, and would bring no key back.

**Test.** `test_keys_go_back_to_a_copy_from_before_their_split` in `tests/test_open_recover.py` is expected to fail.
