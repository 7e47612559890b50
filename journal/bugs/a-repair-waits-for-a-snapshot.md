# A repair waited for snapshots, and for the floor

**Found by** the [simulator](../simulator.md), in 4% of its seeds. It was then changed to keep snapshots short in runs with damage.

**How it showed.** A damaged copy stayed damaged while any older snapshot was open, for up to 24 h, and could fill no peer. With one node away that could
keep a range closed. The same happened while a range changed owner more often than every 3 s, as each new owner holds the floor at 0 for that long.

**Cause.** A rebuild kept only the newest version of each key, so it could not take effect until nobody might read below its sources' positions.

**Fix.** The asker names its floor and pins, and the source sends every version that those can see. The rebuild takes effect as soon as the flushes
have reached its sources. A source's files may know a higher floor than the asker does; the asker adopts it, as a copied checkpoint would.

A source sends only what its own files still allow too. Otherwise a value that it keeps for an ended pin, under a tombstone that it has dropped, could come back to life.

**What is left.** A reply must fit a frame. Past 4 MiB of versions of one key the source sends only the pinned ones, and past 8 MiB no more. Such a rebuild waits as all did before.

**Cost.** `FetchRows` has changed, so the wire has version 8. A rebuilt run is larger by what snapshots keep.

**Tests.** `test_a_copy_is_repaired_under_an_open_snapshot_and_then_serves_it` and `test_a_copy_is_repaired_while_its_range_keeps_moving` in `tests/test_damage.py`, and
`src/memory/store/repair/rebuild_test.cc`, which reads a rebuilt tree at every position that it allows. The simulator has long snapshots in runs with damage again.
`test_a_read_finds_damage_and_another_replica_answers` had used a snapshot to hold a repair up, and now uses a key that is damaged in every copy.
