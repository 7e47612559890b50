# A merge dropped keys of which its refusal had not warned

An independent tester (a model), on the operator's tools, found it.

One history had reopened some keys as empty. Its rival served them from their original copies. The refusal said that of keys that both had reopened, the cluster's version would stay. The merge then replaced the served keys with the empty range.
The other advice, to start the refused nodes on empty folders, could destroy keys that only they held.

## Cause

A reopened range beats any that was not reopened, whatever was written there since. The texts spoke only of keys that both histories had reopened.

## Fix

Both texts now say what a merge does to keys that only one history has reopened, and to dump both histories first. They say to move a refused node's folders aside, as those may hold the only copy of some keys.

A merge that names the keys which it would replace, or refuses to replace them, was not built. A lineage records each recovery's epoch and not its keys, and more would need a new level.

**Since 0.5.** By [the rule of histories](../histories.md), histories are never merged. `ItMergesNeitherClustersNorHistories` and `tests/test_rival_histories.py` test the refusal.
