"""Open bugs of copies that missed a split."""

import signal

from open_bugs import open_bug, promise
from recorded.damage import flip
from test_damage import damage, holding, load, value_of
from test_missed_splits import await_verdict_on_old_copy, miss_splits
from waiting import wait_until


@open_bug("an old copy drops a key whose damage in all later ones is not yet found", race=True)
def test_the_last_good_copy_of_an_upper_key_is_kept_though_no_node_knows_of_the_damage(new_cluster):
    cluster, names = new_cluster, ("memory-1", "memory-2")
    load(cluster)
    miss_splits(cluster, "row/")
    wait_until(lambda: all(len(holding(cluster, name, value_of(1500))) == 1 for name in names))
    for name in names:
        cluster.kill(name, signal.SIGTERM)
        damage(cluster, name, 1500, flip)
    for name in (*names, "memory-0"):
        cluster.start(name)
    await_verdict_on_old_copy(cluster)
    promise("memory-0" not in cluster.status()["ranges"][0]["caught_up"], "it was refilled")
