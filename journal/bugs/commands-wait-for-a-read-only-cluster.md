# Commands waited for a read-only cluster, or were vague about it

**Found by** a tester (a model).

| What showed | Cause | Fix |
| --- | --- | --- |
| `weir bench` made no progress for 30 s, and then gave half a reason. | It sent denied writes again, and cut the message as if it were a key. | It fails at once, with the whole message. |
| `weir restore` waited in silence on a secondary without a point. | Its look for keys got `BUSY`. | It refuses a read-only cluster first. |
| `weir demote` on the secondary, by mistake, said only that the cluster was read-only. | That was true already. | It fails, and says that the primary has not been demoted. |

The same tester found that a dump printed its time in a form that `--until` refuses, and that `HTTPS://` was no URL. Both are mended.

**Tests.** Those of tests/test_promotion.py, and `test_a_dump_takes_a_url_in_capitals_and_gives_its_time_as_until_takes_it`.
