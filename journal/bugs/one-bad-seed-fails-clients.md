# One node that refused a client failed it for good

**Found by** an independent tester (a model), on deployment.

**How it showed.** The certificate of one compute node, which owned nothing, expired. A third of new clients got `kInvalid`, and most dumps failed at once.

**Cause.** While a key had no route, the denial of whichever node was asked first counted for the key.

**Fix.** A denial is final only when every other known node has refused the client or is down. Until then that node counts as unreachable.

**Cost.** A wrong password is reported after all addresses have been tried. If one of them is silent, a call may get `kBusy` first.

**Test.** `ADenialIsFinalOnlyIfNoNodeAdmitsTheClient` in `src/client/routing/locator_test.cc`, which fails without the fix.
