# Amid the upgrade from 0.3.0, one dead memory node stopped expiry

**Status: fixed.** The fix and its cost [went in 0.5.0](../steady-time.md). The rest of this note describes 0.4, and some of the tests that it names have gone or have new names.

**Found by** an independent tester (a model), on the fixes to the core.

**How it showed.** All clocks were right. The memory nodes were rolled, and a range got its first owner of 0.4.0 while one replica was away. A lock of 1 s was still held after 40 s.

**Cause.** 0.3.0 logs the time only when a key expires. The roll had restarted every replica since, so none was a [witness](two-wrong-clocks-harm-later-keys.md) from the logged time on, and only all three could vouch for the gap.

**Fix.** Below level 2, where the last owner may have been of 0.3.0, the owner's clock stands in for the known time. The tester's lock now expires, in 3 of 3 runs.

**Cost.** Until a range's log has reached level 2, two replicas that start with clocks ahead erase keys if the owner's clock is as wrong. Under 0.3.0 the two suffice.

**Test.** `AmidAnUpgradeKeysExpireThoughOneNodeIsAway` in `src/testing/sim/scenarios/expiry_test.cc`. The scenarios about witnesses go to level 2 first.
