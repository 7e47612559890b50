# A joined range's copies waited for its witness

**Found by** the simulator's seed 6592, with "has not buried range".

**Cause.** A range was joined, and two of its members restarted before its copies were freed. One of its witnesses then stayed away. The take-over that would free the copies had no majority of voters, so it waited for that witness.
A joined range has no owner to replace one. So the copies kept their room, and a lane kept trying, until the witness returned or was declared lost. No key was unavailable, and nothing was lost.

**Fix.** From its fourth attempt on, a take-over that asks witnesses also begins the cleanup if a route shows a successor range, as it does beside a silent member. The cleanup frees nothing on that hint alone: `FreeingCheck` decides.
It begins before the witnesses answer, since a frozen one never does.

**Test.** `AJoinedRangeIsBuriedAlthoughItsWitnessStaysAway` fails without the fix.
