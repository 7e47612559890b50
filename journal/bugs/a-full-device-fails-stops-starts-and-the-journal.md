# A full device failed stops, starts and the journal

**Found by** the simulator, which then kept the first and the third from happening, and an independent tester (a model), on storage.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under `--ack memory` a stop on a full device counted as a crash. On two nodes that lost acknowledged writes. | The stop gave up on entries that waited for room, and the record of a clean stop needed a block. | The stop waits for room. Without room for the record it leaves an empty one. |
| A node could not restart while another program was filling the device. | Each start freed its reserve, which the other program took, and then had to save the extent. | A start with a whole journal can do without that save. The reserve is freed only after a start has failed for lack of room. |
| A journal file that was cut short, on a device that then filled, failed the journal until a restart. | A write into reserved space was never tried again. | It waits for room like any other. |

**What is left.** A stop that is killed while it waits is a crash. A start that must save something, as after a crash under
`--ack memory`, can still lose the freed reserve to a program that goes on filling the device; it then starts once there is room.
`tests/test_open_folders.py` shows that.

**Cost.** A stop under `--ack memory` can last until someone frees space.

**Tests.** The simulator now lets these faults meet. `tests/test_full_devices.py`, a test of the waiting stop in
`tests/test_disk_errors.py`, two in `src/memory/journal/journal_test.cc` and one in `src/memory/replica/restart/recovery_test.cc` fail without the fixes.
