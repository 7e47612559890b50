# The HAProxy example passed an abandoned write to another node

**Found by** an independent tester (a model), on clients.

**How it showed.** A compute node's machine went silent. A client connected, sent `SET k old`, and hung up after 300 ms. `SET k new` was acknowledged elsewhere, and 3 s later the key was `old`.

**Cause.** HAProxy kept the client's bytes while it tried to connect. After a second it tried a healthy node, and delivered them. No fence helps, as that node had never been silent.

**Fix.** The example has `option abortonclose`.

**Not taken.** Dropping the retries. Each new connection to a node that has just died would then fail.

**Cost.** By HAProxy's rules, a client that shuts its sending side before the connection to a node is made gets no reply. That was not tried.

**Test.** `test_haproxy_passes_no_abandoned_write_to_another_node` in `tests/test_readiness.py`.
