# A lane falls back on a range that was given up

**Found by** the simulator, seed 30038535 at 76fbfdb.

**How it showed.** All three nodes of a range were stopped cleanly and given up, and its keys were started anew. The three returned. While the new range changed hands, one read gave a value from before the
recovery, after a later one had been acknowledged. Writes could have gone the same way. On real processes, an owner that had been frozen and cut off served the old data for as long as it stayed cut off,
although the given-up nodes had been properly stopped.

**Cause.** Two things. The old owner still had its tenure, as it compared its ranges with the routes only once a second; it even served the new range itself, which hid the old one. And the returning nodes
took the tokens of their clean stops from etcd, so they voted at once and were a quorum for it.

**Fix.** The directory tells every lane when a route may be news of a recovery, and a lane also looks just before it begins to serve. `weir recover` removes the token of each node that it gives up
before it reopens anything. Those copies then return in quarantine, where they are no quorum for an old owner, whether or not it has heard.

**Failed attempts.** The first guess was a lookup on the one node that held both ranges. The first process test passed on the old code: the frozen owner found the news in its socket when it woke.

**Cost.** A node that was stopped cleanly and then given up returns like one that crashed, for all its ranges. A recovery takes one more look at the cluster.

**Tests.** `ALaneDoesNotFallBackOnTheRangeThatItsRecoveryReplaced` and `ALaneThatHearsOfARecoveryWhileItTakesOverDoesNotServe` in `src/testing/sim/scenarios/given_up_test.cc`, and
`test_nodes_that_stopped_cleanly_and_were_given_up_do_not_vote_when_they_return` in `tests/test_recovery.py`.
