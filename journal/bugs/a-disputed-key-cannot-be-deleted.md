# The advice for a disputed key named a command that fails

**Found by** an independent tester (a model), who tried to break [the fix for copies that differ](a-copy-known-to-differ-answers.md).

**How it showed.** The status and the manual said to write or delete disputed keys. Every `DEL` and `UNLINK` of one gave `ERR the keys could not be read`.

**Cause.** Another fix had just made `DEL` read its key before it is logged, and no copy answers a read of a disputed key.

**Fix.** Only the advice changed: the manual names `SET` and `DELRANGE`, which read nothing. `DEL` still fails. Its reply says whether the key was there, which may be the very thing in dispute.

**Test.** None is new. `AWrongCopyAndItsCloneDoNotOutvoteTheRightOne` in `comparisons_test.cc` ends a dispute with a put.
