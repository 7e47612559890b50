"""`weir spread`, with real processes."""

import signal
from collections import Counter

import pytest

from admin import everything, write
from waiting import wait_until

ROWS = {b"order/%04d" % number: b"value" for number in range(0, 10_000, 37)}


def parts(cluster, prefix=b"order/"):
    return [part for part in cluster.status()["ranges"]
            if bytes.fromhex(part["start_hex"]).startswith(prefix)]


def owners(cluster, prefix=b"order/"):
    return Counter((part["owner"], part["lane"]) for part in parts(cluster, prefix))


@pytest.mark.long_lease
def test_a_prefix_is_divided_evenly_and_further_when_the_cluster_grows(cluster):
    write(cluster.patient(), ROWS)
    assert "in 8 ranges, on 2 compute and 3 memory" in cluster.run(
        "spread", "order/", "--alphabet=0-9").stdout
    starts = [bytes.fromhex(part["start_hex"]) for part in parts(cluster)]
    assert starts == [b"order/" + digits for digits in b",125,25,375,5,625,75,875".split(b",")]
    wait_until(lambda: sorted(owners(cluster).values()) == [2] * 4)

    for role in ("compute", "compute", "memory"):
        cluster.run("local", "add", role)
    wait_until(lambda: sorted(owners(cluster).values()) == [2] * 8)
    wait_until(lambda: sum("memory-3" in part["replicas"] for part in parts(cluster)) >= 10)
    assert everything(cluster.patient()) == ROWS


def test_its_empty_ranges_are_joined_only_once_it_is_undone(cluster):
    cluster.run("spread", "order/")
    planner = cluster.status()["planner"]
    cluster.kill(planner, signal.SIGTERM)
    cluster.start(planner)
    # A range that comes later is joined, so the others have had their turn.
    cluster.run("spread", "other/")
    assert "no longer" in cluster.run("spread", "other/", "--undo").stdout
    wait_until(lambda: not parts(cluster, b"other/"))
    assert len(parts(cluster)) == 8
    cluster.run("spread", "order/", "--undo")
    wait_until(lambda: len(cluster.status()["ranges"]) == 1)
    assert "nothing was changed" in cluster.run("spread", "order/", "--undo").stdout


def test_a_prefix_that_cannot_be_divided_is_refused(cluster):
    for words, cause in [(["trip{7}/"], "one group"), (["a", "--alphabet=z-a"], "backwards"),
                         (["a", "--alphabet=7"], "two characters")]:
        refusal = cluster.run("spread", *words, check=False)
        assert refusal.returncode == 1 and cause in refusal.stderr
    assert len(cluster.status()["ranges"]) == 1
