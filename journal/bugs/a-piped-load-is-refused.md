# A piped bulk load lost up to 42% of its commands to BUSY

**Found by** an independent tester (a model), on Redis clients. An earlier tester found the opposite fault: paced clients under overload got no
`BUSY`, and fell 9 to 12 s behind. That one was [mended later](../redis-overload.md).

**How it showed.** `generator | redis-cli --pipe`, alone on an idle cluster, got "commands arrive faster than they are served" in 10 of 10 loads.
So did a redis-py pipeline over a 100 Mbit/s link.

**Cause.** The node guessed a connection's kind from how fast its backlog grew: a bulk if 2 MiB came within 100 ms, and otherwise a paced
client, whose stale commands it refused. Any bulk behind a script or a slow link was taken for paced.

**No guess can work.** Take any run of a paced client, which wants `BUSY`. A loader whose generator yields the same commands at the same instants,
into a pipe that is large enough, puts the same bytes on the socket at the same times, and reads its replies alike. That holds however the node
pauses its reading, so a probe does not help. The node must treat both alike. Its own load does not part them either, since one bulk can saturate
a lane. Refusing loses a load that stock tools do not resend; holding back loses only time.

**Fix.** The guess and the refusal are gone. A connection is read no faster than it is served. `BUSY` from the store, for full pools or slow commits, stays.

**Cost.** Where CPU is the limit, a paced Redis client is never refused, and its waits grow without bound unless it limits its commands in flight.
Before, that depended on the guess. `weir_resp_refused_total{reason="flood"}` is gone.

**Tests.** `Connection.HoldsBackALoadThatComesSteadilyAndTooFast` replaces the test that demanded refusals of the same sender. The tester's script
then had 0 of 1,000,000 commands refused.
