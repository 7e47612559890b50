# A storm of TLS handshakes never ended

**Found by** a tester (a model). Of 3,000 clients that each gave up after 2 s and tried again, about 500 got in, and then none.

**Cause.** Handshakes queued in order. By its turn each caller had left, and the node signed for nobody.

**Options, on paper.** Dropping only those that have hung up leaves the head of the queue just short of its time-out. Serving the newest first does not reach into the kernel's backlog,
which stays in order. A fixed limit on the wait would fail clients that are willing to wait.

**Fix.** A caller that has hung up shows how long callers wait. For the next 2 s the node drops those that have waited half as long. All 3,000 then got in within 9 s, in one run.

**Tests.** `NoHandshakeIsBegunForACallerThatHasGivenUp` in `src/common/io/security/tls_test.cc`, which fails without the fix, and the test of the rule beside it.
