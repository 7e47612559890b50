# A cursor that reached beyond a user's keys still gave a page

**Found by** an independent tester (a model), on clients.

**How it showed.** Through a proxy with `--user`, `FEED READ` gave changes to the user's own keys, where the manual promises `NOPERM`. Nothing forbidden was shown.

**Cause.** The client took the denial of its poll for a lane's failure, and went on to read range by range.

**Fix.** A denied poll ends the read. A developer (a model) then reproduced the same for a C++ read with `until`, which made no poll. It now polls one owner for the whole interval, beside its other calls, and gives its page only after the answer.

**Cost.** One more call for each page with `until`, as a backup reads them. If that owner is silent, the page waits for up to 3 s, and is then given as without `until`: each range still checks its own keys.

**Tests.** `test_a_feed_cursor_beyond_the_users_keys_gives_no_page` and `test_nor_does_it_with_until` in `tests/test_users.py`.
