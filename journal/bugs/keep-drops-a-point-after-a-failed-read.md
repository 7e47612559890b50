# `--keep` dropped the last whole point after a failed read

**Found by** a tester (a model), after [the first fix of that kind](a-failed-read-breaks-the-chain-of-points.md) had missed it.

**How it showed.** One process of a shared backup was down. The other got `EIO` for a moment on the dead one's record `base`, and dropped the generation of their last common point. The folder was then whole at no time.

**Cause.** A share without a readable base has no points, and such a share holds nothing back.

**Fix.** `--keep` drops nothing in a round in which a failed read may hide a point of any share.

**Test.** `BackupPoints.NoneIsDroppedWhileAnotherSharesRecordCannotBeRead`.
