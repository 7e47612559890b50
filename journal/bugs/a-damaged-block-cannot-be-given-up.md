# A block that is damaged in every copy cannot be given up (open)

**Found by** a tester (a model). Two lost disks, 16 bad bytes on the third and a recovery suffice.

**How it shows.** After the keys are written again, as the manual advised, lookups work. But scans over them, dumps and purges still fail, and so they do after a `DELRANGE` of all keys and after restarts.

**Cause.** A scan stops at a damaged block, since it cannot know its keys, and a rebuild never passes a block that all copies doubt. Neither heeds a later clear that covers the block. No file is dropped while any is damaged.

**A fix to try.** In `Salvager::Moved`, record no doubt if a clear covers the block's span, is newer than the file, and no allowed read lies before it. The rebuild then ends by itself, and scans need no change.
That sees only flushed clears, so a clear over damage must also cause a flush, and the status must print the span to delete. It has not been built. The manual no longer says that writing the keys mends scans.

**Test.** `test_keys_that_are_damaged_in_every_copy_can_be_given_up` is expected to fail.
