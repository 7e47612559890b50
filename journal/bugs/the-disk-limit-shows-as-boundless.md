# The disk limit showed as boundless for a node's first second

**Found by** the test suite, once.

**How it showed.** `test_full_disks_refuse_only_puts_until_keys_are_deleted` read 2^53 from `weir_replica_disk_limit_bytes` on a node with a limit of 32 MiB.

**Cause,** by reading. Gauges are sampled once a second, on another thread than the one that first measures the disk. A sample taken before that had the starting value, infinity.

**Fix.** The value starts at `--disk-limit`.

**Cost.** None.

**Test.** That test, unchanged. It meets the race only now and then.
