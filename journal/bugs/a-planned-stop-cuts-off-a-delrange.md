# A planned stop cut off a long DELRANGE without a reply

**Found by** an independent tester (a model), on clients.

**How it showed.** A proxy was stopped amid a `DELRANGE` over 1,500 slow ranges. The connection closed unanswered after 8 s, with over half of the keys gone. A stop promises that an unanswered write was never begun.

**Cause.** The command is one write for each range in turn, and the stop allowed for one write.

**Fix.** Ten seconds into a stop, it begins no further range, and replies `UNKNOWN`. The cost is that some which would have ended in time must be repeated.
The first version did so after two seconds, which would have cut off many more of those.

**Test.** `StopTest.EndsADelRangeOverVeryManyRangesAsUnknown`.
