# A transaction that reported exactly 8 MiB was refused

**Found by** an independent tester (a model), as a lead.

**How it showed.** Eight reads of 1 MiB in one transaction got `kInvalid`, although the limit is 8 MiB of reported values.

**Cause.** The owner compared the limit with the encoded answer, which has a few bytes more for each step.

**Fix.** It counts the values. The 16 bytes that each step is charged on the way in cover its encoding, so a record stays within its bound.

**Test.** `Transaction.AnAnswerPastTheLimitHasNoEffect` now allows eight such values, where it tried seven.
