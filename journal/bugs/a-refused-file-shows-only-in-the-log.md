# A refused users file showed only in the log

**Found by** an independent tester (a model), on what the docs admit.

**How it showed.** One edit removed a user, and gave another a rule that Weir lacks. The removed user went on logging in, and `weir status --wait` succeeded. The first node that was restarted on that word did not start.

**Cause.** A node logged one warning and kept no state. It did the same for the secret, the password and certificates.

**Fix.** All four note their latest outcome in one place. Nodes report it to the status, which names the fault and is not complete. A metric and an alert cover proxies too. The old rules still stay in force, since half a file may grant more than the whole.

The status does not notice a machine whose file was never changed.

**Cost.** `weir status --wait` fails until the file is mended.

**Test.** `test_the_status_names_each_node_that_refuses_a_changed_file`.
