# A change of role parted keys of one deadline

**Found by** an independent tester (a model).

**How it showed.** During a promotion, a read across ranges showed one of two keys with the same deadline. After a rehearsal that lasted until a later point came.

**Cause.** A writable range has the true time, and one that follows has its phase's. Ranges became writable one after another while the rest still answered. A range that followed again kept the time that it had logged, which was ahead of the others'.

**Fix.** A promotion first hides all ranges. `weir demote --to-follow` moves the phase's time on to the present.

**Test.** `test_keys_of_one_deadline_stay_together_after_a_rehearsal`. The first race lasts milliseconds, and has no test of its own.
