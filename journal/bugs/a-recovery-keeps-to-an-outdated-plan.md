# A recovery kept to an outdated plan, and could lose a range unnamed

**Found by** an independent tester (a model), on the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node with all the writes came back while `weir recover` worked through 60 ranges. The command went on giving up its copies. | It planned all ranges from one look, and never checked that look again. | Before each range it checks that no further memory node answers, and that none to be given up has a lease. Otherwise it plans the rest anew. |
| After Ctrl-C a range reopened and lost writes, but neither that run nor the next named it. | The owner finishes a reopening by itself, and the command named a range only afterwards. | It also names each range, and what it gives up, on standard error before it begins. |

**Failed attempts.** Moving the report to before the work would have changed the lines that scripts read, so standard output stays as it was.

**Cost.** Planning anew repeats the check of some seconds that the silent nodes do not run.

**Test.** `test_a_recovery_names_each_range_first_and_spares_a_node_that_comes_back` in `tests/test_recovery.py` fails without either fix.
