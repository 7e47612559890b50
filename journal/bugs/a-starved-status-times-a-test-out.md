# A starved status timed a test out

**How it showed.** On crowded cores `test_backups` sometimes waited a minute for the cluster to be healthy. Three copies of it on three cores did so in one run of three, twice.

**Wrong guesses.** We expected a replica that was slow to catch up. The nodes' logs then showed TLS handshakes that timed out, so we suspected their low-priority threads. But only Redis clients use those.

**Cause.** The cluster was healthy, and `weir status` could not see it. It gives the nodes a second, in which it must finish a TLS handshake with each. Linux shares a core out by session.
Each node has its own, but the command shared the test's with `weir bench`, the dumps and all recorded clients.

To check that, we followed each unhealthy status at once with one in a session of its own. All 11 of the first kind missed one to six nodes, and all 11 of the second were healthy.

**Fix.** The tests run each command on a cluster in a session of its own. No limit changed. The same crowding then passed 3 runs of 3, which alone would prove little.

**The command itself.** Its time-outs now run out in steps of 100 ms, so a stall of its own thread counts as one step. The planner's do too. `NodeClient.ANodeIsNotBlamedForTheTimeInWhichTheAskerStoodStill` fails without that.

**What is left.** I let the command run for 4 ms in every 400, against five nodes with TLS. Before, it saw none and three of them in two runs, and now three and five. Steps of 20 ms did no better in four runs.
The likely reason is that a handshake must end within 2 s, which protects the nodes and stays. `NodeClient.OpenBugItIsIfThatOutlastsTheHandshake` shows that.
