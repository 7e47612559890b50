# Scans kept going to a copy whose disk hung

**Found by** an independent tester (a model), on storage.

**How it showed.** One node's device hung under cold scans and lookups of keys in memtables. Up to half the scans took 1 s, and some got `BUSY`, for as long as it lasted. Without writes the status stayed
healthy. With cold lookups the node stopped answering, and the status blamed the network.

**Cause.** The node answered from memory, so the owner did not take it for quiet, and may hedge only one read in twenty. Only writes and syncs were timed. Cold lookups went on being handed to the kernel
until `io_submit` blocked the loop.

**Fix.** Reads are timed too, also those that the kernel has. While a call to the data disk has lasted 100 ms, a replica that is asked first declines cold scans and lookups, and the owner asks the next.
One that must take a lookup gives it to a thread. `ReadRows` got the field `declinable`, in wire version 8.

**Failed attempts.** Declining alone kept reads fast, but in one run the node still stopped answering after about 25 s of cold lookups, probably as some of them may not be declined.

**What is left.** The kernel can still block the loop with a read from those first 100 ms. The node is then treated as one that does not answer.

**Cost.** A few locks and two small allocations for each cold lookup; not measured. A scan makes one more round trip while its favoured disk is stuck.

**Test.** `test_reads_avoid_a_disk_on_which_only_reads_hang` fails without the fix, for lookups and for scans. It does not cover the blocked loop, which takes a real device that hangs.
