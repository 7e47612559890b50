# A bulk load got BUSY when the connection to its owner broke

**Found by** reading the code. A module test then showed it.

**Cause.** The writes in flight were then in doubt, and said so. A busy owner settles such a write by logging its refusal, after which it cannot be sent again.

**Fix.** A load's write does not say that it is in doubt for as long as it would wait anyway. It then has five more seconds to be settled. It says so at once after a fence, or an error that no waiting mends.

**Cost.** Such a write keeps its number, so owners remember its lane's results for up to 25 s, where it was 5. An `UNKNOWN` may come as much later.

**Tests.** `PatientPartyTest.ItsWritesInDoubtWaitForABusyOwnerToo` and the one after it.
