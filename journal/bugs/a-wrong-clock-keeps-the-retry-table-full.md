# A clock that was once wrong kept retry tables full

**Found by** an independent tester (a model), on the C++ client.

**How it showed.** One node's clock was a day ahead for 12 s. Long after it was put right, other ranges refused writes that return values.

**Cause.** A horizon that was ahead kept moving at the speed of time, so it stayed a day ahead. Clients that wrote there added a day to their numbers,
and every other range then had to keep their results for a day.

**Fix.** A horizon that is ahead stands still until the clock reaches it. Standing still alone would fill that range's table, so a table over 256 KiB also
forgets whatever it held 30 s earlier, whatever the numbers. Numbers over a hundred years ahead are left out of that, since a horizon near the
largest number would end all writes.

**What the first fix missed.** A second tester (a model) moved the range every 20 s. Each owner began the 30 s anew, and the table stayed full. A new owner of a large table now
counts numbers that are far ahead of its clock as old.

**Cost.** Where such a jump passes the numbers of clients with right clocks, a write of theirs that is in doubt just then ends as `UNKNOWN`.

**Tests.** `ClientsWhoseClocksAreAheadAreForgottenToo`, `SoDoesOneWhoseClientsClocksAreAhead` and `AHorizonThatIsAheadWaitsForTheClock` in `src/testing/sim/scenarios/retries_test.cc` fail without the fix.
