"""`weir recover --accept-loss` when the best copy of a range has a damaged file."""

import shutil
import signal

import pytest
import redis

from admin import everything
from recorded.damage import flip
from test_damage import NODES, damage, load
from waiting import wait_until


def start_closed(cluster):
    for name in ("etcd-0", *NODES, "compute-0"):
        cluster.start(name)
    wait_until(lambda: "has a damaged file" in str(cluster.status()["problems"]))


def put_the_good_file_back(cluster, place):
    cluster.kill(NODES[0], signal.SIGTERM)
    flip(*place)
    cluster.start(NODES[0])


def test_a_recovery_ends_though_the_only_copy_is_damaged(new_cluster):
    cluster = new_cluster
    model = load(cluster, memory_args="--scrub-period=1s")
    cluster.down()
    place = damage(cluster, NODES[0], 1500, flip)
    for name in NODES[1:]:
        shutil.rmtree(cluster.dir / name)
    start_closed(cluster)

    cluster.run("recover", "--accept-loss")
    client = cluster.patient()
    others = [key for key in model if not b"row/01490" < key < b"row/01510"]
    assert client.mget(others) == [model[key] for key in others]
    wait_until(lambda: str(cluster.status()["problems"]).count("every copy is damaged at") == 3)
    with pytest.raises(redis.ResponseError, match="damaged"):
        client.get("row/01500")

    put_the_good_file_back(cluster, place)
    cluster.wait_healthy()
    assert everything(client) == model


def test_a_recovery_names_the_damage_rather_than_overwrite_an_older_copy(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, memory_args="--scrub-period=1s")
    cluster.down()
    shutil.copytree(cluster.dir / NODES[1], tmp_path / "old")
    model = load(cluster)
    cluster.down()
    place = damage(cluster, NODES[0], 1500, flip)
    for name in NODES[1:]:
        shutil.rmtree(cluster.dir / name)
    shutil.move(tmp_path / "old", cluster.dir / NODES[1])
    start_closed(cluster)

    done = cluster.run("recover", "--accept-loss", check=False)
    assert done.returncode == 1 and f"on {NODES[0]}, has a damaged file" in done.stderr, done.stderr
    assert cluster.metrics(NODES[1])["weir_replica_imports_total"] == 0

    put_the_good_file_back(cluster, place)
    cluster.run("recover", "--accept-loss")
    assert everything(cluster.patient()) == model
