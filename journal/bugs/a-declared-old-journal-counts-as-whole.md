# A journal that was put back and declared counted as whole

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After a crash, every node's journal was put back to a snapshot, with `disk-replaced`, and etcd had no marks. No node noticed a loss, so acknowledged writes could vanish in silence.

**Cause.** The file only lifted the refusal. The loss itself was left to the mark and the record of a stop, and without those an old journal looks like one after a power cut.

**Fix.** The file is itself the evidence: all the node's copies count as lost. It is removed only once that is on record.

**Rejected.** Counting a loss only if the stamps differ would miss both halves going back together, which the operator has just declared.

**Cost.** A needless `disk-replaced` costs a refill.

**Test.** `test_journals_that_are_put_back_and_declared_are_a_loss_without_etcds_marks` fails without the fix.
