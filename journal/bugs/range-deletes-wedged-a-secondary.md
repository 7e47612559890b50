# Range deletes wedged a secondary

**Found by** an independent tester (a model).

**How it showed.** After 25,000 `DELRANGE`s in one range the secondary never caught up, and no form of `weir promote` succeeded.

**Cause.** A range takes no more clears until merges have carried out the last 2,048, which the pin of the shown point prevents. A half-loaded point could be undone only from the folder.

**Fix.** Once a clear is refused, the loader reads such intervals and erases their keys one by one. `weir promote` can also [fall back](../secondary-roles.md#falling-back) to the point that is shown.

**Test.** `test_a_load_takes_any_number_of_range_deletes_and_ends_the_feed`, `test_a_point_stays_whole_behind_a_load_that_is_then_given_up`.
