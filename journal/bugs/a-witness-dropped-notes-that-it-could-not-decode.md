# A witness dropped notes that it could not decode

**Found by** an independent reviewer (a model), by reading.

**How it showed.** It was not seen. The witness would have told a take-over that it had no note, and so have let it go on from copies that lack committed writes.

**Cause.** The replay skipped such an entry, although its checksum was right.

**Fix.** The node refuses to start. A new disk id would not have done, as a take-over does not ask for that of a witness.

**Test.** `AReplayKeepsTheHighestOfEachRange`.
