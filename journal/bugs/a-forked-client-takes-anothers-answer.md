# After fork, the C++ client returned another key's value

**Found by** an independent tester (a model), on deployment.

**How it showed.** A program used a client and forked two workers. In 75 of 300 runs, one got the other's value with `kOk`. Under TLS, a child
that only returned from `main` hung.

**Cause.** The processes shared a socket, an epoll and the next call's id. The destructor waited for handshake threads that a child does not have.

**Fix.** `pthread_atfork` counts forks. A client that finds another count than at its creation fails each call with `kInvalid`. Its destructor
then leaves the loop alone, because removing a socket from the shared epoll would deafen the parent.

**Cost.** A child keeps the inherited client's memory and descriptors until it exits or calls `exec`. A program that turns into a daemon
must create its client afterwards.

**Test.** `ClientTest.AForkedChildIsRefusedAndLeavesTheParentsConnectionsAlone`. The tester's script then saw 0 wrong values in 80 runs, and no hang.
