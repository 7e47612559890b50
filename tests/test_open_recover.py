"""Open bugs of `weir recover --accept-loss`."""

import signal

from interrupted_recovery import FIRST_SET, SECOND_SET, give_up
from open_bugs import open_bug, promise
from test_etcd import replace_etcd
from test_last_copies import split_over_six_nodes
from test_promises import in_own_process
from test_recovery import FIXED, read, recover_during_a_partition
from test_retired_nodes import back_up_etcd
from test_rival_histories import reopen
from waiting import wait_until


def with_most_memory_nodes_cut_off(folder):
    promise(b"old" not in recover_during_a_partition(folder, spare_is_known=False),
            "the old side answered with an overwritten value")


@open_bug("a running owner that is declared lost serves on, if it reaches most memory nodes")
def test_given_up_nodes_stop_serving_although_they_were_the_majority(tmp_path):
    in_own_process(with_most_memory_nodes_cut_off, tmp_path)


@open_bug("an old etcd that lists no survivor cannot be told from a power cut")
def test_retired_nodes_are_not_served_from_an_etcd_from_before_the_survivors(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.up(compute_args=FIXED)
    cluster.patient().set("z", "old")
    back_up_etcd(cluster, tmp_path / "backup")
    give_up(cluster, FIRST_SET)
    for _ in SECOND_SET:
        cluster.run("local", "add", "memory")
    reopen(cluster)
    cluster.patient().set("z", "new")
    cluster.down()
    replace_etcd(cluster, tmp_path / "backup")
    for name in ("etcd-0", *FIRST_SET, "compute-0"):
        cluster.start(name)

    def answer():
        cluster.run("recover", "--trust-disks")
        return read(cluster.redis())

    promise(wait_until(answer) != b"old", "the retired nodes answered")


@open_bug("no range keeps the transactions that have ended")
def test_a_recovery_names_a_transfer_that_it_leaves_in_half(new_cluster):
    cluster = new_cluster
    _, upper = split_over_six_nodes(cluster)
    client = cluster.patient()
    client.mset({"alice": 10, "zoe": 0})
    cluster.kill(upper[0], signal.SIGTERM)
    client.mset({"alice": 5, "zoe": 5})
    assert client.mget("alice", "zoe") == [b"5", b"5"]
    give_up(cluster, tuple(upper[1:]))
    for name in ("compute-0", "compute-1"):
        cluster.kill(name)
    for name in (upper[0], "compute-0", "compute-1"):
        cluster.start(name)
    done = cluster.run("recover", "--accept-loss")
    assert client.mget("alice", "zoe") == [b"5", b"0"]
    promise("alice" in done.stdout + done.stderr, "it gave only a time")
