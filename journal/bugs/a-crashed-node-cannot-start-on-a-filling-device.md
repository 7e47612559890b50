# A crashed node could not start on a device that was still being filled

**Found by** an independent tester (a model), on storage. It was a known issue.

**How it showed.** After a crash under `--ack memory` a start must save a new life. It freed its reserve for that, a program that was filling the device took the room first, and the node exited.

**Cause.** A small file is saved by making a new one.

**Fix.** `node-life` and the journal's `extent` each have two copies, so without room they are overwritten in place, one at a time. The second copy goes first: it may be out of date, and so must not
be all that a power cut leaves. If the first is damaged, or one is missing, nothing is overwritten.

**What is left.** A start that must make a file, as the first after release 0.1.0 does, still needs the reserve. `tests/test_open_folders.py` shows that.

**Cost.** A power cut during such a save can leave one copy damaged, which the next start mends.

**Tests.** `test_a_crashed_node_starts_on_a_device_that_is_still_being_filled` fails without the fix. The `TwinFile` tests cut the power at each step.
