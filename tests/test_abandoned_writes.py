"""A client gives a write up, and writes through another node. The first write must not land."""

import contextlib
import itertools
import threading
import time

import pytest

from background import in_background
from cluster import LONG_LEASE
from conftest import managed_cluster
from network import CLIENTS, Network
from recorded.history import FENCE_S
from recorded.recorder import encode
from test_fencing import ask, connect, frozen, reply_to, write
from test_promises import in_own_process
from stalled_threads import TracingRefused, stalled
from waiting import wait_until


def abandon(cluster, first, second, fault):
    """The first connection stays open, as its reply shows when the write has been decided."""
    with connect(cluster, first) as client, connect(cluster, second) as other:
        write(client, b"trip", b"requested")
        with fault:
            client.sendall(encode((b"SET", b"trip", b"started")))
            time.sleep(FENCE_S)
            write(other, b"trip", b"completed")
        assert reply_to(client).startswith("-BUSY")
        write(client, b"trip/next", b"requested")
    assert cluster.patient(1).get("trip") == b"completed"


@contextlib.contextmanager
def cut_off(cluster, network, *names):
    network.cut([cluster.node(name) for name in names],
                [CLIENTS, *(node for node in cluster.nodes() if node["name"] not in names)])
    yield
    network.heal()


def miss_only_the_owner(cluster, network, port, turn):
    """Whether the port's cut held all writes up. Those that it did are checked in any case."""
    keys = {use: f"trip/{turn}/{use}".encode() for use in ("written", "read", "bulk", "unused")}
    cluster.run("move", "trip", "compute-1")
    with contextlib.ExitStack() as stack:
        clients = {use: stack.enter_context(connect(cluster, port)) for use in keys}
        for use, key in keys.items():
            write(clients[use], key, b"requested")
        assert ask(clients["bulk"], b"CLIENT", b"BULK", b"ON") == "+OK"
        network.cut([cluster.node(port)], [cluster.node("compute-1")])
        for use, key in keys.items():
            clients[use].sendall(encode((b"SET", key, b"started")))
        time.sleep(FENCE_S)
        other = cluster.patient(1)
        other.set(keys["written"], "completed")
        other.get(keys["bulk"])
        seen = other.get(keys["read"])
        network.heal()
        replies = {use: reply_to(client) for use, client in clients.items()}
    assert other.mget(list(keys.values())[:2]) == [b"completed", seen]
    return (all("another connection" in replies[use] for use in ("written", "read"))
            and replies["unused"] == replies["bulk"] == "+OK")


def miss_only_the_owner_at_each_port(folder):
    network, turns = Network(), itertools.count()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=3, proxies=1)
        for port in "compute-0", "proxy-0":
            wait_until(lambda: miss_only_the_owner(cluster, network, port, next(turns)),
                       timeout=180)


def test_a_port_that_misses_only_the_owner(tmp_path):
    in_own_process(miss_only_the_owner_at_each_port, tmp_path)


def hold_a_write_back(cluster, network, turn, port_pause_s):
    """Whether the cut held the write up. Without TCP_NODELAY, its client's kernel keeps it until
    the command before it is acknowledged."""
    key = f"trip/{turn}".encode()
    cluster.run("move", "trip", "compute-1")
    other = cluster.patient(1)
    other.get(key)
    with connect(cluster, "proxy-0") as client:
        for _ in range(20):  # Prompt replies make the port's kernel delay its acknowledgments.
            write(client, key, b"requested")
        network.cut([cluster.node("proxy-0")], [cluster.node("compute-1")])
        assert ask(client, b"PING") == "+PONG"
        with frozen(cluster, "proxy-0") if port_pause_s else contextlib.nullcontext():
            client.sendall(encode((b"SET", key + b"/before", b"started")))
            client.sendall(encode((b"SET", key, b"started")))
            time.sleep(port_pause_s)
        time.sleep(FENCE_S - port_pause_s)
        other.set(key, "completed")
        network.heal()
        replies = [reply_to(client), reply_to(client)]
    assert other.get(key) == b"completed"
    return "another connection" in replies[1]


def hold_writes_back(folder):
    network, turns = Network(), itertools.count()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=2, proxies=1)
        for port_pause_s in [0, 0.03] * 2:
            wait_until(lambda: hold_a_write_back(cluster, network, next(turns), port_pause_s),
                       timeout=180)


def test_a_write_that_its_clients_kernel_holds_back(tmp_path):
    in_own_process(hold_writes_back, tmp_path)


def cut_off_with_memory_nodes(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=2, memory=5, compute_args="--fixed-replicas")
        cluster.run("move", "trip", "compute-1")
        replicas = cluster.status()["ranges"][0]["replicas"]
        most = [f"memory-{n}" for n in range(5) if f"memory-{n}" not in replicas[:2]]
        abandon(cluster, "compute-0", "compute-1", cut_off(cluster, network, "compute-0", *most))


def test_a_node_that_is_cut_off_with_most_memory_nodes(tmp_path):
    in_own_process(cut_off_with_memory_nodes, tmp_path)


def cut_off_with_a_compute_node(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=2, proxies=1, compute_args="--lease-timeout=60s")
        cluster.run("move", "trip", "compute-1")
        abandon(cluster, "proxy-0", "compute-1", cut_off(cluster, network, "proxy-0", "compute-0"))


def test_a_proxy_that_is_cut_off_with_a_compute_node(tmp_path):
    in_own_process(cut_off_with_a_compute_node, tmp_path)


def stall_one_thread(cluster, name):
    pid = cluster.node(name)["pid"]
    abandon(cluster, name, "compute-1", stalled(pid, "lane"))
    with contextlib.ExitStack() as stack:
        with stalled(pid, "accept"):
            client = stack.enter_context(connect(cluster, name))
            client.sendall(encode((b"SET", b"trip", b"started")))
            time.sleep(FENCE_S)
        assert reply_to(client).startswith("-BUSY")


def test_a_node_of_which_one_thread_stands_still(new_cluster):
    new_cluster.up(compute=2, proxies=1, compute_lanes=1, proxy_lanes=1)
    new_cluster.run("move", "trip", "compute-1")
    try:
        for name in "compute-0", "proxy-0":
            stall_one_thread(new_cluster, name)
    except TracingRefused as refusal:
        pytest.skip(str(refusal))


def test_the_rest_of_a_load_whose_owner_answers_but_is_slow_to_commit(new_cluster):
    keys = [b"row/%d" % number for number in range(3000)]
    new_cluster.up(compute=1, compute_lanes=1, proxies=1, verb_latency="150ms", **LONG_LEASE)
    with connect(new_cluster, "proxy-0") as client:
        write(client, b"trip", b"requested")
        client.sendall(b"".join(encode((b"SET", key, b"started" * 20)) for key in keys))
        time.sleep(FENCE_S)
        new_cluster.patient().set(keys[-1], "completed")
        with client.makefile("rb") as replies:
            assert {replies.readline()[:3] for _ in keys} <= {b"+OK", b"-BU"}
    assert new_cluster.patient().get(keys[-1]) == b"completed"


def test_the_later_ranges_of_a_delrange(new_cluster):
    keys = [b"key%02d" % number for number in range(30)]
    new_cluster.up(compute=1, compute_lanes=1, proxies=1, verb_latency="15ms", **LONG_LEASE)
    new_cluster.run("split", keys[1].decode(), *(f"--and={key.decode()}" for key in keys[2:]))
    with connect(new_cluster, "proxy-0") as client:
        write(client, keys[0], b"requested")
        client.sendall(encode((b"DELRANGE", b"key", b"kez")))
        time.sleep(FENCE_S)
        new_cluster.patient().set(keys[-1], "completed")
        reply_to(client)
    assert new_cluster.patient().get(keys[-1]) == b"completed"


@pytest.mark.parametrize("busy_key", ["key39/beyond", "key38/within"])
def test_a_delrange_of_more_ranges_than_fit_a_lease_ends_beside_a_reader(new_cluster, busy_key):
    """A reader of its own keys may stop it until its port has come to know the ranges."""
    keys, stop = [b"key%02d" % number for number in range(40)], threading.Event()
    new_cluster.up(compute=2, compute_lanes=1, verb_latency="60ms",
                   compute_args="--lease-timeout=2s")
    reader = new_cluster.patient(1)
    reader.set(keys[-1], "old")
    new_cluster.run("split", keys[1].decode(), *(f"--and={key.decode()}" for key in keys[2:]))
    with connect(new_cluster) as client:
        write(client, keys[0], b"old")

        def read():
            while not stop.is_set():
                reader.get(busy_key)

        def delete():
            reply = ask(client, b"DELRANGE", b"key", b"key39/")
            assert "within" in busy_key or not reply.startswith("-UNKNOWN")
            return reply == "+OK"

        with in_background([read], stop):
            wait_until(delete)
    assert reader.get(keys[-1]) is None


def lose_the_replies(folder, held_by):
    """The write waits behind its key's commands, or for its owner, while earlier replies leave."""
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=3)
        cluster.run("split", "t")
        cluster.run("move", "a", "compute-0")
        cluster.run("move", "trip", "compute-1")
        other = cluster.patient(1)
        with connect(cluster, "compute-0") as client:
            write(client, b"trip", b"requested")
            for _ in range(20):  # Until it has seen small values, it sends few lookups at once.
                write(client, b"a", b"1")
                ask(client, b"GET", b"absent")
            network.hold_ports([client.getsockname()[1]], ["deaf"])
            late = (b"SET", b"trip", b"started")
            if held_by == "commands":
                commands = [(b"APPEND", b"trip", b"x"), (b"GET", b"trip")] * 500 + [late]
            else:
                network.cut([cluster.node("compute-0")], [cluster.node("compute-1")])
                reads = [(b"GET", b"a%d" % number) for number in range(230)]
                commands = [*reads[:30], late, *reads[30:]]
            client.sendall(b"".join(map(encode, [*commands, (b"PING",)])))
            time.sleep(FENCE_S)
            other.set("trip", "completed")
            if held_by == "commands":
                wait_until(lambda: cluster.metrics("compute-0")["weir_resp_refused_total"] > 0
                           or other.get("trip") != b"completed")
            network.heal()
            replies = b""
            while not replies.endswith(b"+PONG\r\n"):
                received = client.recv(1 << 20)
                assert received
                replies += received
        assert other.get("trip") == b"completed"


@pytest.mark.parametrize("held_by", ["commands", "owner"])
def test_a_long_pipeline_whose_replies_are_lost(tmp_path, held_by):
    in_own_process(lose_the_replies, tmp_path, held_by)
