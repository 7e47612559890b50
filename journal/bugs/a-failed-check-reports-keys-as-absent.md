# After a failed check, the outcomes show present keys as absent

**Found by** an independent tester (a model), on clients.

**How it showed.** A `kCheck` for an absent receipt asked for its value. It failed because the receipt was there, and reported `was_present` as false.

**Cause.** The owner logged and sent only the index of the step that failed, and the client filled in blank outcomes up to it.

**Fix.** A retry must get the first result, so the outcomes up to the check now follow the failure in the log. They keep their reports, and whether each condition held.
Sums and watches are left out, as no step took effect. A purge finds the values in them. A stored failure without them is still read.

**Cost.** A failed check logs three more bytes a step, and the values that it reports. Those count towards the limit of an answer. Speed was not measured.

**Tests.** `Transaction.AFailedCheckKeepsTheReportsUpToIt`, `StoredFailure.IsReadWithOrWithoutReports` and `tests/test_failed_checks.py`.
