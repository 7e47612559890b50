# As process 1, a node that waited for etcd dropped SIGTERM

**Found by** an independent tester (a model).

**How it showed.** In a container, a node that waited for `weir init` ignored the signal, and joined later.

**Cause.** It unblocked the signal and relied on the default action, which Linux discards for a namespace's first process.

**Fix.** It sleeps in `sigtimedwait`, and exits with 0.

**Test.** `ANodeThatWaitsForAClusterTakesAStopSignalItself`.
