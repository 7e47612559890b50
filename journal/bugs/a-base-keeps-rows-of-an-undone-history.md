# A base kept rows of a history that was undone

**Found by** the developer (a model) who [tied cursors to one history](a-cursor-crosses-into-another-history.md), on looking for the same mistake elsewhere.

**How it showed.** A cluster was copied while a base was unfinished. It then ran with one range out of service, so the backup could take no point, but copied the other ranges. After the copy was put back, the backup finished that base. Its restore exited with 0, and had a key that this cluster never had.

**Cause.** Only points show which history a backup follows, and the undone one had none.

**First fix.** A base kept a page only if a point had appeared in the ten seconds before. That relied on time. A point of the history before the copy that shows late, as on a shared file system, let the same page in again.

**Fix.** [A page counts once the feed has led from it to a saved point](../pages-of-a-base.md).

**Test.** `tests/test_undone_base.py`. Its first form passed without the first fix: its one job waited for the closed range before it had recorded any page.
