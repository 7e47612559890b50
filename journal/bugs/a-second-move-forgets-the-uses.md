# A second move forgot who had used a range's keys

**Found by** an independent tester (a model).

**How it showed.** A range moved twice while a load was at other keys. All of the load's writes to it then got `BUSY`, in 3 rounds of 3.

**Cause.** An owner asks the last one only when an overdue write comes. If none came, it told the next owner that all keys were used.

**Fix.** Its answer names its own source, and the new owner follows that chain.

**Test.** `OvertakenWrites.ItAlsoAsksTheOwnersBeforeTheLast`.
