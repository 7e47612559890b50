# A cursor that reached beyond a user's keys still gave a page

**Found by** an independent tester (a model), on clients.

**How it showed.** Through a proxy with `--user`, `FEED READ` gave changes to the user's own keys, where the manual promises `NOPERM`. Nothing forbidden was shown.

**Cause.** The client took the denial of its poll for a lane's failure, and went on to read range by range.

**Fix.** A denied poll ends the read. A C++ read with `until` makes no poll, so it is denied only once it reaches a forbidden range that has changes.

**Cost.** None.

**Test.** `test_a_feed_cursor_beyond_the_users_keys_gives_no_page` in `tests/test_users.py`.
