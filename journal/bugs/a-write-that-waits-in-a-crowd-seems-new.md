# A write that waited unread in a crowd seemed new

**Found by** an independent tester (a model).

**How it showed.** 6,000 connections sent 100 `GET`s each at once. A `SET` on another connection waited 350 ms, with `PING`s behind it, and replaced a later write in 5 rounds of 5.

**Cause.** Input was dated by the earlier of the kernel's stamp and the loop's previous turn. The stamp is that of the last bytes read, and a turn serves only 128 connections of a crowd. A connection that waited for its TLS handshake had the same flaw (read, not run).

**Fix.** Input is dated by [when its socket was last known to be empty](../true-births.md#dating-input), which is never before the connection was opened.

**Tests.** `CrowdDates.InputThatWaitsForSeveralTurnsIsNotDatedByWhatFollowsIt` and `InputDates.WhatWaitedForAHandshakeIsAsOldAsTheConnection`.
