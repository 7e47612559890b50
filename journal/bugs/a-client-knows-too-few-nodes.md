# Clients and dumps knew too few nodes

**Found by** independent testers (models): on the C++ client, and on backups.

**How it showed.** A client that was given one address failed every call once that node died, although another had taken over. A dump failed
at 92% after all compute nodes had been replaced one by one.

**Cause.** The client heard of the other nodes four times a second, but made no link to those of the first answer, and so never asked them. A
dump's renewing thread knew only the addresses from its start, and heard nothing between two renewals. A restore had the same gap.

**Fix.** A client asks for the running nodes as soon as one answers, and keeps all of them for its searches. A dump or a restore follows the members in etcd, and
gives them to each of its threads.

**Cost.** One watch on etcd for each dump or restore.

**Tests.** `OneSeedAndOneWriteAreEnoughToFailOver` in `src/client/routing/locator_test.cc`, and `test_a_restore_and_a_dump_outlast_every_compute_node`
in `tests/test_backup.py`. Both fail without the fix.
