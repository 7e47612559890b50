# A promotion overlooked a recovery during its run

**Found by** an independent tester (a model).

**How it showed.** A range of the secondary was recovered without a copy while `weir promote` waited for the old primary. The command exited with 0, and the range was empty.

**Cause.** It asked all ranges whether they were spoiled only when the phase changed, and ignored their answer once the cluster was writable.

**Fix.** It asks all ranges before each of its steps. It also fails if one turns out spoiled as it becomes writable, and says how to load the keys again.

**Test.** `IsNoSuccessOnceARecoveryHasReopenedKeys`.
