# After a failed check, the outcomes show present keys as absent

**Found by** an independent tester (a model), on clients. **Open.**

**How it showed.** A `kCheck` for an absent receipt asked for its value. It failed because the receipt was there, and reported `was_present` as false.

**Cause.** The owner logs and sends only the index of the step that failed, and the client fills in blank outcomes up to it.

**Not tried.** A retry must get the first result, so true reports have to be logged. That changes the log's format, and a purge must then find the values in them. I had no time for that. The manual now says that only the outcomes' number counts.

**Test.** `tests/test_open_checks.py`.
