# After a recovery the planner nearly stopped writing to etcd

**Found by** an independent tester (a model), on upgrades.

**How it showed.** After `weir recover --accept-loss`, routes still named a killed owner 10 s later. The feed's repair was never recorded, so `weir status --wait` could fail beside a backup. No data was lost.

**Cause.** A deleted recovery order stays in the mirror with epoch 0, as the news that it has ended. `SettledRecoveryOrders` returned it at every look. The planner has one write under way at a time, and spent it on deleting that order again. It takes only the first order, so that also hid a later one with higher keys.

**Fix.** `SettledRecoveryOrders` skips ended orders. The other readers of the orders were not misled by epoch 0. There is no cost.

**Test.** `RecoveryOrdersTest.OneThatHasEndedIsNotEndedAgainAndHidesNoLaterOne`.
