# A disk stayed full after it had room again

**Found by** an independent tester (a model), on storage.

**Cause.** The upkeep noted that the journal wanted room, and so refused writes. In the same look it had the journal try again, which cleared that wish. It then saw no reason for another look, and on a node
with nothing else to do the refusal stayed.

**Fix.** A refusal is itself a reason to look again.

**Wrong guess.** The first test stalled a commit, and passed without the fix: a stalled commit wakes the upkeep each time. It takes the journal's background work, here the retiring of a file, to find no room.

**Test.** `RecoveryTest.PutsAreTakenAgainOnceTheJournalHasFoundRoom` fails without the fix.
