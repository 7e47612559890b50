"""A known issue of a proxy whose link to the nodes is full."""

import socket

from conftest import managed_cluster
from network import Network
from open_bugs import open_bug, promise
from recorded.recorder import encode
from test_fencing import ask, connect, write
from test_promises import in_own_process


def write_after_large_reads(folder):
    network, keys, size = Network(), [b"large%d" % number for number in range(4)], 1_000_000
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=1, compute_lanes=1, proxies=1)
        assert all(cluster.patient().set(key, bytes(size)) for key in keys)
        network.throttle(cluster.node("compute-0"), "16mbit")
        with connect(cluster, "proxy-0") as writer, connect(cluster, "proxy-0") as reader:
            write(writer, b"trip", b"requested")
            reader.sendall(b"".join(encode((b"GET", key)) for key in keys))
            reader.shutdown(socket.SHUT_WR)
            while reader.recv(size):
                pass
            (folder / "reply").write_text(ask(writer, b"SET", b"trip", b"started"))


@open_bug("large replies on a slow link cost a proxy its lease", race=True)
def test_a_proxy_keeps_its_lease_while_large_replies_fill_its_link(tmp_path):
    in_own_process(write_after_large_reads, tmp_path)
    reply = (tmp_path / "reply").read_text()
    promise(reply == "+OK", reply)
