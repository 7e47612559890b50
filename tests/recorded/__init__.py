"""The recorded check of the promises, which test_promises.py and record_cluster.py run.

Clients record every call and its answer while faults strike. The checkers then judge that history
by the docs alone: nothing here looks inside a node to learn what a right answer is.

    clients   traffic runs them, over recorder's connections, with the commands of workloads and
              pagers, or of the bank; load adds writes that are not recorded; dumps adds runs of
              `weir dump`
    history   history holds the calls; reference says what each command does
    checkers  check_groups, check_snapshots, check_lasting and check_books
    faults    faults is the base of backups, crashes, damage, overloads, partitions, rebalances,
              replacements, tides, transfers and witnesses
    census    the clients and the check of KEYS and DBSIZE
"""
