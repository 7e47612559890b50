# The feed's recipe dropped changes in silence

**Found by** a tester (a model), who used only the manual.

**How it showed.** With a redis-py client that returns text, `step` of docs/feed.md copied no row, raised no error, and moved its cursor on. With an unbounded interval it would have kept deleted and expired keys.

**Cause.** Its chain of `if`s compared with bytes and had no `else`, and `key < ''` matches nothing.

**Fix.** An unknown kind raises an error, which rolls the step back. An empty end is unbounded, and further fields are ignored.

**Tests.** `test_the_recipe_skips_nothing_for_a_client_that_returns_text` and `test_the_recipe_takes_an_empty_end_for_unbounded`, which run the page's own code.
