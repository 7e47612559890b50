# A replaced node took its name back

**Found by** an independent tester (a model), on field faults.

**How it showed.** A memory node was paused, and replaced under its name. It woke, ran on, and took the name when its successor was
stopped for a moment. In 0.1.0 it then voted with its old log, and 200 of 200 acknowledged writes were lost. Since logs name their
voters' incarnations the writes survived, but the successor was still locked out.

**Cause.** A process that had lost its lease registered again without asking whether the member's record was still its own.

**Fix.** The record has a `start` that only rises. A process of either role that finds a higher one stops, and leaves the journal
mark alone. It exits with 0, or systemd would start it every 2 s until the name is free.

**Rejected.** Stopping on any other `start` would let a restored etcd stop healthy nodes. A plain count would begin again in a wiped etcd.

**Cost.** One more field in two records, which earlier readers ignore.

**Tests.** `tests/test_newcomers.py`, which fails without the fix, `src/control/membership/membership_test.cc` and `src/memory/node/etcd_recorder_test.cc`.
