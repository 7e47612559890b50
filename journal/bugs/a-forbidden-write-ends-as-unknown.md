# A forbidden write amid a fail-over ended as UNKNOWN

**Found by** an independent tester (a model), on clients and rights.

**How it showed.** An owner died with a forbidden write and an allowed one of the same group in flight. Both ended as `UNKNOWN` after 5 s, and a third got `BUSY`.

**Cause.** Only a logged refusal settles a write in doubt, and the guard denied each attempt before one could be logged. The writes behind it waited.

**Fix.** The client withdraws a write in doubt that is denied, as it does when its lease ends. The guard lets a withdrawal pass, since it applies nothing. The owner answers with the first attempt's result, or logs a refusal, which the client reports as denied.

**Cost.** Any user can now have a refusal logged in any range. That takes some bytes of the log and the retry table, and changes no key.

**Tests.** `AWriteInDoubtThatIsDeniedIsWithdrawn` and `LetsAForbiddenWriteBeWithdrawn`.
