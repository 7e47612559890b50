# A drain took silence for success

**Found by** an independent tester (a model), on upgrades.

**How it showed.** Three draining memory nodes were paused for 3 s while they handed over the feed's log. Each drain said "is empty" and exited with 0. Once they were removed, a cursor under a minute old got `EXPIRED`, with 0 of 50,000 changes.

**Cause.** The command took a node that missed one survey for one that had failed and had nothing to give.

**Fix.** A drain ends only on the node's own answer, from every lane if it is a compute node. After 20 s of silence it fails.

**The same mistake elsewhere.**

- `weir upgrade finish` counted only the folders and logs that answered, so it succeeded if none did. Now it must see every memory node that is not declared lost, and an owner for all keys.
- `weir node lost` said that no node had room if the spare missed one survey. Now it concludes nothing while a memory node is silent that has its lease and refuses no connection. It also [follows the feed's log](disks-replaced-in-turn-lose-the-feeds-log.md).
- `split`, `move` and `purge` were read, and each succeeds only on answers. `undrain` needs only etcd.

**Cost.** `upgrade finish` fails while a memory node is down or a range is closed. `node lost` waits up to 12 s beside a frozen node, and fails beside one that reaches etcd but does not answer the command.

**Tests.** `test_a_drain_does_not_take_a_silent_node_for_empty` and `test_a_silent_spare_is_not_taken_for_a_lack_of_room` in `tests/test_feed_copies.py`, and `test_an_upgrade_is_not_called_finished_for_data_that_was_not_seen` in `tests/test_upgrades.py`.
