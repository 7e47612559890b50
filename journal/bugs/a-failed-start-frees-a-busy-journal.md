# A start that failed freed a journal that was still at work

**Found by** a developer (a model), reading the start of a memory node.

**How it showed.** Only in a unit test: a start that etcd had refused went on making a journal file. No crash was seen on real processes.

**Cause.** Opening a journal at once gave the background threads a task, to prepare a spare file. If a later step of the start failed, as on a
full device or with etcd away, the journal was destroyed under that task. The task saves the journal's `extent`, so it could have saved one from freed memory.

**Fix.** The journal gives out no work until it is used, which is after the last step that can fail. The store's background work already waits
for its tasks when it closes.

**Failed attempts.** None. Handing the half-opened service back to the caller, to be destroyed after the threads, would have taken more code.

**Cost.** None: the first round of upkeep asks for the spare.

**Test.** `RecoveryTest.AStartThatFailsLeavesNoWorkOnItsJournal` fails without the fix.
