"""A silent node lets no old write land on a later one, and refuses none that is harmless."""

import contextlib
import select
import signal
import socket
import ssl
import struct
import time
from pathlib import Path

import pytest

from cluster import LONG_LEASE
from conftest import managed_cluster
from network import CLIENTS, Network
from recorded.history import FENCE_S
from recorded.recorder import encode
from sanitizers import SANITIZED
from test_promises import in_own_process
from waiting import wait_until

KEY_COUNT = 5
RESEND_S = 5  # TCP has sent again by then what a brief partition dropped.


def connect(cluster, name="compute-0"):
    host, port = cluster.node(name)["resp"].split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def reply_to(client):
    with client.makefile("rb", buffering=0) as replies:
        return replies.readline().strip().decode()


def ask(client, *words):
    client.sendall(encode(words))
    return reply_to(client)


def write(client, key, value):
    wait_until(lambda: ask(client, b"SET", key, value) == "+OK")


def reset(client):
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()


@contextlib.contextmanager
def frozen(cluster, name="compute-0"):
    threads = Path(f"/proc/{cluster.node(name)['pid']}/task")
    cluster.kill(name, signal.SIGSTOP)
    try:
        wait_until(lambda: all("T (stopped)" in status.read_text()
                               for status in threads.glob("*/status")), pause=0.001)
        yield
    finally:
        cluster.kill(name, signal.SIGCONT)


def open_connections(cluster):
    return cluster.metrics("compute-0")["weir_resp_open_connections"]


class Riders:
    """Clients of compute-0 that start a trip. Others then complete it through compute-1."""

    ENDINGS = {"closes": socket.socket.close, "resets": reset, "waits": lambda client: None}

    def __init__(self, cluster, owner):
        self._cluster, self._clients = cluster, {}
        cluster.run("move", "trip", owner)
        self.join("early")
        for key, client in self._clients.items():
            write(client, key, b"requested")
        self.ports = [client.getsockname()[1] for client in self._clients.values()]

    def join(self, group):
        for ending in self.ENDINGS:
            for number in range(KEY_COUNT):
                self._clients[f"trip/{group}/{number}/{ending}".encode()] = connect(self._cluster)

    def start_and_give_up(self):
        for key, client in self._clients.items():
            client.sendall(encode((b"SET", key, b"started")))
        time.sleep(FENCE_S)
        for key, client in self._clients.items():
            self.ENDINGS[key.decode().rpartition("/")[2]](client)
        other = self._cluster.patient(1)
        for key in self._clients:
            other.set(key, "completed")
            assert other.get(key) == b"completed"

    def check(self, unheard_of=0):
        """Those who wait are refused, and keep their connections."""
        waiting = {key: client for key, client in self._clients.items() if key.endswith(b"waits")}
        replies = [reply_to(client).split()[0] for client in waiting.values()]
        for key, client in waiting.items():
            write(client, key + b"/next", b"requested")
            client.close()
        wait_until(lambda: open_connections(self._cluster) == unheard_of)
        values = self._cluster.patient(1).mget(list(self._clients))
        assert dict(zip(self._clients, values)) == dict.fromkeys(self._clients, b"completed")
        assert set(replies) == {"-BUSY"}


@pytest.mark.parametrize("owner, idle_s, frozen_s", [
    ("compute-0", 0, 0),
    ("compute-1", 1.5, 0),  # It owns nothing, and beats rarely.
    ("compute-0", 0, 8),  # Its peers have dropped their connections.
])
def test_writes_sent_to_a_frozen_node_never_land(cluster, owner, idle_s, frozen_s):
    riders = Riders(cluster, owner)
    time.sleep(idle_s)
    with frozen(cluster):
        riders.join("late")
        riders.start_and_give_up()
        time.sleep(frozen_s)
    riders.check()


def partition(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up()
        node, others = cluster.node("compute-0"), [*cluster.nodes(), CLIENTS]
        riders = Riders(cluster, "compute-0")
        network.cut([node], others)
        time.sleep(FENCE_S)
        riders.start_and_give_up()
        # The riders' bytes come only when the node has long been writing again.
        network.hold_only(riders.ports)
        with connect(cluster) as client:
            write(client, b"trip/healed", b"requested")
        network.heal()
        riders.check(unheard_of=KEY_COUNT)  # A reset is not sent again.


def test_writes_that_tcp_resends_after_a_partition_never_land(tmp_path):
    in_own_process(partition, tmp_path)


def freeze_while_forwarding(cluster, network, client):
    """Whether it was the owner that stopped the write. The outcome is checked in any case.

    If the machine stalls first, the node refuses the write itself, or takes the range and logs it.
    """
    def stopped_count():
        return cluster.metrics("compute-1").get("weir_owner_writes_past_deadline_total", 0)

    cluster.run("move", "trip", "compute-1")
    write(client, b"trip", b"requested")
    dropped, stopped, other = network.dropped(), stopped_count(), cluster.patient(1)
    network.drop([cluster.node("compute-0")], [cluster.node("compute-1")])
    client.sendall(encode((b"SET", b"trip", b"started")))
    wait_until(lambda: network.dropped() > dropped)
    with frozen(cluster):
        time.sleep(FENCE_S)
        had_landed = other.set("trip", "completed", get=True) == b"started"
        resent_by = network.heal() + RESEND_S
        # The frozen node's kernel delivers the write, so only the owner can stop it.
        wait_until(lambda: stopped_count() > stopped or time.monotonic() > resent_by)
        was_stopped = stopped_count() > stopped and not had_landed
    assert reply_to(client).startswith("+OK" if had_landed else "-BUSY")
    assert other.get("trip") == b"completed"
    return was_stopped


def forward_into_partition(folder):
    network = Network()
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up()
        with connect(cluster) as client:
            wait_until(lambda: freeze_while_forwarding(cluster, network, client), timeout=180)


def test_the_owner_refuses_what_a_node_had_forwarded_before_it_froze(tmp_path):
    in_own_process(forward_into_partition, tmp_path)


class SlowTls:
    """A TLS client that chooses when its records' bytes leave."""

    def __init__(self, cluster, client):
        self._client, self._in, self._out = client, ssl.MemoryBIO(), ssl.MemoryBIO()
        context = ssl.create_default_context(cafile=cluster.tls / "ca.crt")
        self._tls = context.wrap_bio(self._in, self._out, server_hostname="127.0.0.1")
        self._complete(self._tls.do_handshake)

    def _complete(self, step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                self._client.sendall(self._out.read())
                data = self._client.recv(1 << 16)
                assert data
                self._in.write(data)

    def seal(self, *words):
        self._tls.write(encode(words))
        return self._out.read()

    def reply(self):
        line = b""
        while not line.endswith(b"\n"):
            line += self._complete(lambda: self._tls.read(1))
        return line.split()[0].decode()

    def ask(self, *words):
        self._client.sendall(self.seal(*words))
        return self.reply()


def test_a_tls_record_that_is_still_arriving_is_no_pause(new_cluster):
    cluster = new_cluster
    cluster.up(tls=True)
    with connect(cluster) as client:
        tls = SlowTls(cluster, client)
        assert tls.ask(b"AUTH", cluster.credential("password").encode()) == "+OK"
        for arrived in 2, 5, 20:  # A part of the record's header, all of it, and more.
            wait_until(lambda: tls.ask(b"SET", b"trip", b"requested") == "+OK")
            with frozen(cluster):
                ping, record = tls.seal(b"PING"), tls.seal(b"SET", b"trip", b"started")
                time.sleep(FENCE_S)
                assert cluster.patient(1).set("trip", "completed")
            assert cluster.patient().set("other", "v")
            client.sendall(ping + record[:arrived])
            time.sleep(0.3)  # Longer than any pause that ends old input.
            client.sendall(record[arrived:])
            assert [tls.reply(), tls.reply()] == ["+PONG", "-BUSY"]
            assert cluster.patient(1).get("trip") == b"completed"


def test_a_pause_shorter_than_the_lease_refuses_nothing(new_cluster):
    new_cluster.up(compute_args="--lease-timeout=60s")
    with connect(new_cluster) as old:
        write(old, b"old", b"requested")
        with frozen(new_cluster):
            new = connect(new_cluster)
            for client in (old, new):
                client.sendall(encode((b"SET", b"trip", b"started")))
            new.shutdown(socket.SHUT_WR)
            time.sleep(2 * FENCE_S)
        with new:
            assert [reply_to(old), reply_to(new)] == ["+OK", "+OK"]


def test_false_alarms_cause_no_unknown_and_cost_no_connection(cluster):
    cluster.run("move", "trip", "compute-0")
    with connect(cluster) as client, client.makefile("rb") as replies:
        last = None
        for turn, pause_s in enumerate([0.02, 0.04, 0.06, 0.08, 0.1, 0.15] * 2):
            values = [b"%d/%d" % (turn, number) for number in range(200)]
            commands = [encode((b"SET", b"trip", value)) for value in values]
            client.sendall(b"".join(commands[:100]))
            with frozen(cluster):
                client.sendall(b"".join(commands[100:]))
                time.sleep(pause_s)
            for value in values:
                reply = replies.readline().split()[0]
                assert reply in (b"+OK", b"-BUSY")
                last = value if reply == b"+OK" else last
            assert cluster.patient(1).get("trip") == last
            cluster.run("move", "trip", "compute-0")
            write(client, b"trip", last := b"moved")


def delete_across_a_pause(cluster, keys):
    """Whether the DELRANGE was under way at the pause, and still ended well."""
    def command_count():
        return cluster.metrics("proxy-0")["weir_resp_commands_total"]

    other = cluster.patient(1)
    with connect(cluster, "proxy-0") as client:
        for key in keys:
            write(client, key, b"v")
        count_before = command_count()
        client.sendall(encode((b"DELRANGE", b"key", b"kez")))
        wait_until(lambda: command_count() > count_before, pause=0.001)
        with frozen(cluster, "proxy-0"):
            was_under_way = not select.select([client], [], [], 0)[0]
            time.sleep(FENCE_S)
        reply = reply_to(client)
    if reply.startswith("-BUSY"):
        assert other.exists(*keys) == len(keys)
        return False
    assert reply == "+OK" and other.exists(*keys) == 0
    return was_under_way


def test_a_pause_leaves_no_delrange_half_done_whose_keys_nobody_else_uses(new_cluster):
    """No range changes owner, since a new owner may not know who used it last."""
    keys = [b"key%02d" % number for number in range(30)]
    new_cluster.up(proxies=1, verb_latency="20ms", **LONG_LEASE)
    new_cluster.run("split", keys[0].decode(), *(f"--and={key.decode()}" for key in keys[1:]))
    wait_until(lambda: delete_across_a_pause(new_cluster, keys))


def unless_stalled(trial):
    """The replies of the first trial in which no write was refused for a lost lease.

    A machine that stalls too may keep the lease from coming back in time.
    """
    excused = []

    def judged():
        replies = trial()
        if not any(reply.startswith("-BUSY the node lost its lease") for reply in replies):
            return replies
        excused.append(replies)
        assert SANITIZED or len(excused) < 5, excused
        return None

    return wait_until(judged)


def write_across_a_pause(cluster):
    with connect(cluster) as busy, connect(cluster) as idle:
        write(busy, b"trip/1", b"requested")
        write(idle, b"trip/2", b"requested")
        with frozen(cluster):
            busy.sendall(encode((b"SET", b"trip/1", b"started")))
            time.sleep(FENCE_S)
        return [reply_to(busy), ask(idle, b"SET", b"trip/2", b"started")]


def test_a_pause_refuses_no_write_whose_key_nobody_else_uses(cluster):
    cluster.run("move", "trip", "compute-1")
    assert unless_stalled(lambda: write_across_a_pause(cluster)) == ["+OK", "+OK"]


def test_a_large_delete_succeeds_although_its_node_stalls(new_cluster):
    """It has so many keys that any other command at the same time would count as using them."""
    new_cluster.up(compute_lanes=1, proxies=1, **LONG_LEASE)
    command = encode((b"DEL", *(b"{g}%x" % (i * 2654435761 % 2**32) for i in range(131_000))))

    def delete_across_a_stall():
        with connect(new_cluster, "proxy-0") as client:
            write(client, b"trip", b"requested")
            client.sendall(command[:-1])
            with frozen(new_cluster, "proxy-0"):
                client.sendall(command[-1:])
                time.sleep(FENCE_S)
            return [reply_to(client)]

    assert unless_stalled(delete_across_a_stall) == [":0"]


def write_after_large_reads(folder):
    network, keys, size = Network(), [b"large%d" % number for number in range(4)], 1_000_000

    def trial():
        with connect(cluster, "proxy-0") as writer, connect(cluster, "proxy-0") as reader:
            write(writer, b"trip", b"requested")
            reader.sendall(b"".join(encode((b"GET", key)) for key in keys))
            reader.shutdown(socket.SHUT_WR)
            while reader.recv(size):
                pass
            return [ask(writer, b"SET", b"trip", b"started")]

    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=1, compute_lanes=1, proxies=1)
        assert all(cluster.patient().set(key, bytes(size)) for key in keys)
        network.throttle(cluster.node("compute-0"), "16mbit")
        assert unless_stalled(trial) == ["+OK"]


def test_a_proxy_takes_a_write_after_large_replies_have_filled_its_link(tmp_path):
    in_own_process(write_after_large_reads, tmp_path)
