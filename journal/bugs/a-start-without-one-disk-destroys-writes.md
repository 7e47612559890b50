# A start without one of two disks destroyed writes

**Found by** two independent testers (models), on the operator's tools and on storage.

**How it showed.** Memory nodes started once without their data disk, without their journal disk, or with `--journal-dir` added.
With every disk back, acknowledged writes were gone: some hundreds in silence, or 1,000 of 1,000 after `weir recover`.

**Cause.** A node took an empty folder beside a used one for its own. Without checkpoints it trimmed the real journal. Without the
journal it saved checkpoints that pointed past the real one.

**Fix.** `files/` and `journal/` carry one random id, in `node-pair`. A node whose two do not match, or of which one is empty, refuses
to start and changes no file. The empty file `disk-replaced` says once that a disk is gone for good.

**Rejected.** Comparing only `node-identity` passes two mount points that were once started on together, and a dropped
`--journal-dir`. Taking a checkpoint below the journal's start for a loss would close idle ranges at each restart.

**Cost.** One more step after replacing one of a node's two disks. Folders of 0.1.0 get their id at the first start, so that start
goes by [their contents](../superblock.md#old-folders).

**Tests.** `tests/test_folders.py`, whose refusals fail without the fix, and `src/memory/node/folders_test.cc`.
