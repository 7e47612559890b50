# Client::Create aborted a process that was out of descriptors

**Found by** an independent tester (a model), on the C++ client.

**How it showed.** Under a limit of 64 descriptors, creating one client too many ended the program with "broken invariant".

**Cause.** The event loop's constructor treated a failed `epoll_create1` as impossible. That suits a starting node, but not a library.

**Fix.** `EventLoop::Open` returns the error. The client's calls then fail with `kInvalid` and the cause, as with an unusable TLS file.

**Test.** `Client.WithoutDescriptorsItsCallsFailWithTheCause`, which aborts without the fix.
