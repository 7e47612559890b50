# A restart in turn went on without etcd

**Found by** a developer (a model), who saw `weir status --wait --dir` exit with 0 while etcd was down.

**How it showed.** The documented restart stops the next node once that command succeeds. No node can start without etcd, so that node then stayed down.

**Cause.** `complete` looked only at ranges and nodes. Trouble with etcd was listed among the problems, under the verdict "Healthy, but see below".

**Fix.** The status is not `complete`, and says `DEGRADED`, while etcd is down, full or refuses, or while a running node is out of touch with it. An etcd that is only nearly full does not count.

**Cost.** `--wait` takes a few seconds longer after etcd has lost its leases.

**Test.** `test_a_restart_in_turn_halts_while_etcd_is_down` fails without the fix. `test_an_etcd_that_other_keys_have_filled_is_reported` demanded the old verdict, and now
demands `DEGRADED`. The test of a restart in turn now waits for its first `complete`, as a lease may lapse for a moment; a reviewer (a model) calls that slightly looser.
