"""Known issues of the marks that memory nodes leave in etcd."""

from conftest import managed_cluster
from network import Network
from open_bugs import open_bug, promise
from test_copies_without_etcd import lose_etcd_and_a_peer, takes_a_write
from test_promises import in_own_process


def write_meanwhile(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        lose_etcd_and_a_peer(network, cluster)
        promise(any(takes_a_write(cluster) for _ in range(3)), "the range takes no writes")


@open_bug("only a copy itself can write its mark")
def test_a_range_that_lacks_a_copy_takes_writes_while_one_node_cannot_reach_etcd(tmp_path):
    in_own_process(write_meanwhile, tmp_path)
