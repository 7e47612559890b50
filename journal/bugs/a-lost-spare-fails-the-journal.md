# A lost spare file failed the whole journal

**Found by** the simulator, in seeds 30113422 and 30197872 of 76fbfdb.

**How it showed.** An empty journal file was deleted, and later the disk became tight. The node said "the journal has failed: there is no file", and all its
copies stayed out of service until a restart. One range then stayed at two copies, and another never finished a change of replicas onto that node.

**Cause.** A journal that has to shrink drops its newest spare, by a rename and a removal. It took the missing file for a failure of the disk. A used file that was missing had
always been passed over.

**Fix.** Each rename or removal of a file that is no longer needed takes a missing one for done.

**Failed attempts.** None. The second seed looked like a learner that is never given up, but that is the simulator's planner: the real one passes over a node whose journal has failed.

**Cost.** None.

**Test.** `JournalFaults.SparesThatAreLostBeforeTheyAreDroppedDoNotStopIt` in `src/memory/journal/journal_test.cc`.
