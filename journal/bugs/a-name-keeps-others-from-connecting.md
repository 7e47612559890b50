# One address or name kept others from being tried

**Found by** independent testers (models): on deployment, and on field faults.

**How it showed.** A client failed every write if the first address of its host name was silent. And while lookups of two dead nodes' names timed out,
the status showed a serving cluster as down, and a fail-over took 3 s.

**Cause.** One timer of 2 s covered all of a name's addresses, and the next was tried only after an error. Each loop had two threads for lookups,
and every new connection queued a blocking one there.

**Fix.** The next address is tried after 250 ms, beside the first, and the first finished handshake wins. So a frozen node, or a stranger, at the first
address is passed over too. Each name has at most one lookup under way, on a thread of its own that nothing waits for.

**What stays.** Answers are not kept, so a node whose own name cannot be looked up cannot be dialled.

**Cost.** A short-lived thread for each lookup. Numeric addresses need none.

**Tests.** `src/common/io/net/dialer_test.cc`. They need the new resolver, so they were seen to fail with the head start removed and with two lookups at a time, and not on the old code.
