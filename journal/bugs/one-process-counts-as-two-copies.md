# One process counted as two copies

**Found by** two independent testers (models), on field faults and on the operator's tools.

**How it showed.** A new memory node took a dead one's address, spelled another way. Both names showed as up, ranges got two copies in
the one process, and it acknowledged writes alone.

**Cause.** The only guard compared addresses as text when a node joined.

**Fix.** Owners, leases, the planner, commands and copying replicas name the node that they want in the handshake. Any other counts as unreachable.

**Cost.** None measured. A range that already has two copies in one process is left with fewer, which the status now shows.

**Tests.** `test_one_process_is_not_two_copies`, which fails without the fix, and `Handshake.ANodeOfAnotherNameIsUnreachable`.
