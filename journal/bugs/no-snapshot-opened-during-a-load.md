# No snapshot opened while a secondary loaded a point

**Found by** an independent tester (a model).

**How it showed.** `SNAPSHOT OPEN` got `BUSY` after ten seconds, and from then on `weir dump` failed too.

**Cause.** The snapshot asked for the feed's log from the pinned position on, which was not kept. Each try then closed a snapshot, and after 256 closes a range bars all earlier positions. A loading range has no other to offer.

**Fix.** A range that follows ignores the wish for a log, and its shown position never grows too old. A copy of a call that arrives more than 256 closes late can so open its snapshot again, until its time runs out.

**Test.** `test_a_point_stays_whole_behind_a_load_that_is_then_given_up`.
