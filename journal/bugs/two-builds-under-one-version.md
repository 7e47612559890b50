# Two builds speak differently under one version

**Found by** a model tester that upgraded a cluster of a231a187, which is 0.5.0, to b088940c.

**How it showed.** The old proxies and backups could no longer read across ranges, under a healthy status. A rolling upgrade halted at its first node, since neither build could read the other's inventory. One `MSET` through a new compute node took all three old copies of a range out of service.

**Cause.** Both builds called themselves 0.5.0, with wire version 14 and level 3. The later one had added 19 fields to version 14, whose fields are one untagged list, and had removed one. It also stored two kinds of record, two flags and packed chunks at level 3. `golden_wire.txt` had simply been recorded anew each time.

**Fix.** The later build is 0.6.0. Its fields and the backdated verb are of version 15, the removed field is back, and transactions across groups, the secondary and compression need level 4.

**Tests.** `Releases` and `FrozenStorage` in `src/testing/fuzz`: see [the releases' records](../records-of-releases.md). `tests/test_upgrade.py` starts today's program on folders that 0.5.0 wrote, and checks that the new features wait for `weir upgrade finish`.
