# A dump to a block device was neither synced nor readable

**Found by** an independent tester (a model), on deployment.

**How it showed.** A dump to a failing device exited with 0. One to a sound device was refused as damaged: "more follows its end".

**Cause.** All but regular files were treated as pipes.

**Fix.** A block device is synced and read like a file, except that anything may follow the dump's end there. The chained checksums keep
the remains of an older dump from passing as the rest of a newer one.

**Cost.** None.

**Test.** `test_a_block_device_is_synced_and_can_be_read_back` in `tests/test_dump_files.py`, which fails without the fix.
