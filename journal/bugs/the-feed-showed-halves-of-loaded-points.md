# The feed showed halves of the points that a secondary had loaded

**Found by** two independent testers (models).

**How it showed.** After a switch there and back, a reader's old cursor went on. Its copy of 20,000 cents added up to 19,700 after one batch.

**Cause.** Loaded rows are logged as plain writes, in no order, and each came as a batch.

**Fix.** A range ends its feed's stream before it loads, and begins none while it follows. The cursor gets `EXPIRED`.

**Test.** `test_a_load_takes_any_number_of_range_deletes_and_ends_the_feed`.
