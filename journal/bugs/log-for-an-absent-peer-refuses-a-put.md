# A put was refused for log that was only kept for an absent peer

**Found by** the simulator, in seed 6461, after a change to the size of a message had altered every run.

**How it showed.** One of three memory nodes was away. In a healed cluster, a burst of writes got `BUSY` with "the pool of the range's replicas is full", although no grant had been paced.

**Cause.** Over a third of the pool held log for the absent peer. The pace ignores that log, since it goes when room is needed. But it goes only at a look of the upkeep, and one that is
awake looks every 20 ms. That is as long as the put waited.

**Fix.** A grant that finds no room while such log is kept has the upkeep look at once.

**Failed attempts.** None.

**Cost.** One more look for each such refusal, which the owner's back-off bounds.

**Test.** That seed fails without the fix, as long as the messages keep their sizes. `APutThatLacksRoomForLogKeptForPeersHurriesTheUpkeep` in `src/memory/replica/writes/inbox_test.cc` checks the call.
