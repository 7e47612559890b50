# A planned stop cut off a long DELRANGE without a reply

**Found by** an independent tester (a model), on clients. **Open.**

**How it showed.** A proxy was stopped amid a `DELRANGE` over 1,500 slow ranges. The connection closed unanswered after 8 s, with over half of the keys gone. A stop promises that an unanswered write was never begun.

**Cause.** The command is one write for each range in turn, and the stop allowed for one write.

A stop now waits for 16 s, and the fault still shows then.

**A possible fix.** Begin no further range once the stop refuses commands, and reply `UNKNOWN`. I wrote that, but had no time to build and test it. No test shows the fault yet.
