# A change of `--ack` hid a crash

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** All nodes crashed under `--ack memory`. The operator emptied etcd, which is the only way to change `--ack`, and started them under
`--ack disk`. The status was healthy, no loss was accepted, and acknowledged keys read as nil.

**Cause.** A start judged the last run by its own `--ack`. Under `disk` a crash loses nothing, so none was noticed.

**Fix.** A run under `--ack memory` leaves the empty file `node-acks-from-memory`. A start under `disk` that finds it after a crash records the loss as it
does for an old disk. Folders that last ran under an earlier release lack the file: see [the sequel](an-upgrade-and-a-change-of-ack-hide-a-crash.md).

**Failed attempts.** First the start only marked its copies as forgetful, as one under `--ack memory` does. That mark is not stored, since there every crash
renews it. The test cuts the power at each step of the start, and found the loss forgotten after the thirteenth.

**Cost.** One empty file.

**Test.** `RecoveryTest.ACrashUnderAckMemoryIsNoticedByAStartUnderAckDisk` fails without the fix.
