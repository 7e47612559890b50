# A compute node that woke carried out an old recovery

**Found by** an independent tester (a model), on the disaster procedures.

**How it showed.** A compute node was frozen with the order of a `weir recover --accept-loss` in its socket. The old memory nodes came back, or another lane or run
reopened the range, and clients wrote. When the node woke, it carried out the order, and acknowledged writes were gone.

**Cause.** A decree was valid for ever, and outbid any epoch. Until it was carried out, nothing but its lane knew of it.

**Fix.** Two rules, and neither needs a clock.

- A decree expires once any copy of its keys has logged a higher epoch, and it never outbids a later leap. The lane asks all memory nodes before its first fence, and
  checks each fence's reply. The command then waits for an owner, or plans anew.
- Old nodes that come back serve in their old epochs, so the first rule does not see them. The command therefore
  [notes the decree in etcd](a-half-founded-range-replaces-later-writes.md) first, and they take no write that it could drop.

**Failed attempts.** An earlier fix made a decree valid for 4 s. With disk syncs of 1 s, `weir recover` then failed twice with "has promised a later epoch". A decree that outbids
nothing was not tried: ordinary take-overs of the closed range, and its own earlier attempts, raise the promises all the time.

With 1 s syncs this fix at first failed in the same way, in 6 runs of 6, where 0.1.2 passed 5 of 5. The cause was older: a decree began again 10 ms after an empty spare had answered, so it needed
all syncs to end together, and 0.1.2 got there only at its fourth attempt. A decree now waits for every answer.

**Cost.** One round of inventories for each reopened range. That takes 0.5 s if a memory node is silent and not declared lost.

**Tests.** `test_a_compute_node_that_wakes_with_an_old_order_drops_no_later_write` in `tests/test_stale_recoveries.py`, and `src/testing/sim/scenarios/recovery_orders_test.cc`.
