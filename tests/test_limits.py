"""Greedy clients and very many connections: nodes keep their bounds, and others get answers."""

import contextlib
import resource
import time
from functools import partial

import pytest

import greedy
from cluster import wait_until, weir
from conftest import managed_cluster
from greedy import LARGE_GETS, LARGE_KEYS, MIB, ask, command, flood
from patience import pipelined
from sanitizers import LONG_TURNS, SANITIZED
from test_storage import total

FILE_LIMIT = resource.getrlimit(resource.RLIMIT_NOFILE)[1]


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with managed_cluster(tmp_path_factory.mktemp("limits") / "cluster") as cluster:
        cluster.up(**LONG_TURNS)
        greedy.store_large_values(cluster)
        yield cluster


@contextlib.contextmanager
def growth_under(store, mib):
    """Neither compute node's memory may peak at more than that above what it is now."""
    before = {}
    for node in store.nodes("compute"):
        with open(f"/proc/{node['pid']}/clear_refs", "w") as peak:
            peak.write("5")
        before[node["name"]] = greedy.resident_mib(store, node["name"])
    yield
    for name, size in before.items():
        assert SANITIZED or greedy.resident_mib(store, name, "VmHWM") - size < mib


def address(store):
    return store.node("compute-0")["resp"]


def welcomed(store):
    with greedy.connections([address(store)], 1) as [client], contextlib.suppress(ConnectionError):
        return ask(client, b"PING\r\n") == b"+PONG\r\n"


def is_stored(reply):
    """A busy machine may make any write wait too long, so BUSY is tried again."""
    assert reply == b"+OK\r\n" or reply.startswith((b"-BUSY", b"-UNKNOWN")), reply
    return reply == b"+OK\r\n"


def stored(client, key, value):
    return is_stored(ask(client, command("SET", key, value)))


def check_service(store):
    """On connections to each of the node's lanes."""
    with greedy.connections([address(store)], 4) as clients:
        for number, client in enumerate(clients):
            wait_until(lambda: stored(client, "modest", str(number)))
            assert store.patient().get("modest") == b"%d" % number


@pytest.mark.skipif(FILE_LIMIT < 14_000, reason="the limit on open files is too low")
def test_ten_thousand_connections_are_cheap_and_all_served(store):
    def send(numbers):
        for number in numbers:
            clients[number].sendall(command("SET", f"crowd:{number:05}", str(number)))

    def all_stored(waiting):
        """One fence refuses a write on every connection, too many to send again one at a time."""
        waiting[:] = [one for one in waiting if not is_stored(greedy.read_line(clients[one]))]
        send(waiting)
        return not waiting

    with growth_under(store, 100), greedy.connections([address(store)], 10_000) as clients:
        send(range(10_000))
        for first in range(0, 10_000, 100):
            wait_until(partial(all_stored, list(range(first, first + 100))))
        check_service(store)
    values = store.patient().execute_command("RANGE", "crowd:", "crowd;")[1::2]
    assert values == [b"%d" % number for number in range(10_000)]


def test_a_frozen_library_client_does_not_fill_its_owners(store):
    def unsent_values():
        return (total(store, "compute", "weir_owner_lookups_total")
                - total(store, "compute", "weir_net_owner_sent_bytes_total") / MIB)

    before = unsent_values()
    with growth_under(store, 400), greedy.frozen_library_client(store):
        time.sleep(1.5)  # A read that is not begun within a second is refused.
        assert unsent_values() - before < 1000
        check_service(store)


def test_a_million_large_gets_that_are_never_read(store):
    size = len(LARGE_GETS) // len(LARGE_KEYS) * 1_000_000
    with growth_under(store, 200), \
            flood(address(store), LARGE_GETS, reads=False, size_max=size) as client:
        wait_until(client.finished, 300)
        check_service(store)
        assert client.closed == 0


def test_a_long_pipeline_that_is_read_late_gets_every_reply(store):
    keys = LARGE_KEYS[:40]
    commands = [words for key in keys for words in [("GET", key), ("ECHO", key * 100_000)]]
    replies = pipelined(store.redis(), commands, never="replies are waiting")
    assert all(reply == greedy.large_value(key) for reply, key in zip(replies[::2], keys))
    assert all(reply == key.encode() * 100_000 for reply, key in zip(replies[1::2], keys))


@pytest.mark.parametrize("requests", [
    LARGE_GETS, command("RANGE", "large:0", "large:1"), b"PING\r\n",
    b"".join(command("SET", f"small:{number}", "v" * 100) for number in range(1000))],
    ids=["gets", "ranges", "pings", "sets"])
def test_others_are_served_beside_an_endless_pipeline(store, requests):
    with growth_under(store, 300), flood(address(store), requests, count=2) as client:
        wait_until(lambda: client.received > 0)
        check_service(store)
        assert client.closed == 0


@pytest.mark.skipif(SANITIZED, reason="needs gigabytes under a sanitizer; resp_test covers it")
def test_many_unfinished_commands_stay_within_the_lanes_bound(store):
    request = command("MSET", *["{g}", b"v" * MIB] * 7)
    with growth_under(store, 2 * 768), \
            flood(address(store), request, 400, reads=False, size_max=len(request) - 1) as client:
        wait_until(client.finished, 300)
        check_service(store)
        assert client.closed == 0
        refusals = {}

        def refused():
            """What a client has sent may still wait in the kernel, unread by the node."""
            for connection in client.sent.keys() - refusals.keys():
                with contextlib.suppress(BlockingIOError):
                    refusals[connection] = connection.recv(5)
            return len(refusals)

        wait_until(lambda: refused() > 200)
        assert set(refusals.values()) == {b"-BUSY"}


def test_a_connection_past_the_maximum_is_told_so(cluster):
    """The maximum is three quarters of the hard limit on open files."""
    cluster.kill("compute-0")
    weir("local", "start", "compute-0", "--dir", cluster.dir,
         preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 800)))
    with greedy.connections([address(cluster)], 600) as clients:
        assert all(ask(client, b"PING\r\n") == b"+PONG\r\n" for client in clients)
        for _ in range(100):
            with greedy.connections([address(cluster)], 1) as [surplus]:
                assert greedy.read_line(surplus) == b"-ERR max number of clients reached\r\n"
                assert surplus.recv(1) == b""
        wait_until(lambda: stored(clients[0], "modest", "still"))
    wait_until(lambda: welcomed(cluster))
