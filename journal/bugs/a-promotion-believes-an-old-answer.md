# A promotion called a writable primary demoted, and any writer of the folder could stop one

**Found by** a reviewer (a model), by reading. A tester (a model) reproduced the first.

**How it showed.** A promotion demoted the old primary, someone made that writable again, and the promotion was repeated. It said "The old primary has been demoted", and both clusters took writes.

**Cause.** It believed the mark that the backup had put on the first run's notice. And a notice proved nothing about its writer.

**Fix.** Each run asks with a random number of its own, before the cluster becomes writable, and needs the answer to that or `--without-primary`. Notices and answers are [signed](../one-check-for-a-promotion.md#the-old-primary).

**Test.** `test_a_switch_after_a_rehearsal_has_every_acknowledged_write`.
