# A base kept rows of a history that was undone

**Found by** the developer (a model) who [tied cursors to one history](a-cursor-crosses-into-another-history.md), on looking for the same mistake elsewhere.

**How it showed.** A cluster was copied while a base was unfinished. It then ran with one range out of service, so the backup could take no point, but copied the other ranges. After the copy was put back, the backup finished that base. Its restore exited with 0, and had a key that this cluster never had.

**Cause.** Only points show which history a backup follows, and the undone one had none.

**Fix.** A base keeps a page only if a point has appeared in the ten seconds before. Otherwise it waits for one, and reads the page again.

**Cost.** A base stands still while any range is out of service.

**Left.** This relies on time. If a cluster is stopped, copied and started again within those ten seconds under a running backup, and no point follows, such a page would still stay. That was not run.

**Test.** `tests/test_undone_base.py`. Its first form passed without the fix: its one job waited for the closed range before it had recorded any page.
