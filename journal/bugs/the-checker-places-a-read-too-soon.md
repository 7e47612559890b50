# The recorded check placed a read too soon

## What happened

`test_absences` once failed under ASan with "no order explains the replies". A transaction that watched `x` and set `z` had lost its connection, and its node was fenced.
Sixteen seconds later four `GET z` returned its value, and a `MGET x` beside them returned nil. That is legal: the transaction, and then the reads.

## The cause

The search takes a read that fits as its only next step, since that rules out no order. But a lookup that was sent after a fence also shuts out every fenced write of its keys that has not been placed.
The `MGET x` fitted with or without the transaction, so it was placed first, and the transaction never could be.

## The fix

The shortcut applies only to a read that shuts nothing out. The search then tries more orders, and each must still meet every rule, so it accepts no history that was illegal before.
The case "lands before a lookup that cannot tell" in `test_promise_checks.py` fails without the fix. The failed run's whole history was not saved, so it was judged from the calls that the failure printed.
