"""Floods of large values: every node stays within its memory budget, and every answer is right."""

import selectors

import pytest

import greedy
from cluster import wait_until
from conftest import managed_cluster
from greedy import MIB, command, flood
from sanitizers import LONG_TURNS, SANITIZED
from test_limits import check_service
from test_storage import total

KEYS = [f"large:{number:02}" for number in range(48)]
# The least that these pools and lanes allow.
BUDGETS_MIB = {"memory": 260, "compute": 512}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """The files' share of each pool holds a third of the values."""
    with managed_cluster(tmp_path_factory.mktemp("budget") / "cluster") as cluster:
        cluster.up(pool_size="32MiB", memory_lanes=1, compute_lanes=1, memtable_size="2MiB",
                   memory_args=f"--poison --memory-budget={BUDGETS_MIB['memory']}MiB",
                   compute_args=f"--memory-budget={BUDGETS_MIB['compute']}MiB "
                   + LONG_TURNS.get("compute_args", ""))
        greedy.store_large_values(cluster, KEYS)
        yield cluster


def check_peaks(store):
    for role, budget in BUDGETS_MIB.items():
        for node in store.nodes(role):
            peak = greedy.resident_mib(store, node["name"], "VmHWM")
            assert SANITIZED or peak < budget, node["name"]


def bulk(value):
    return b"$%d\r\n%s\r\n" % (len(value), value)


class Asker:
    """Takes the replies to a pipeline. Each is the expected one, or BUSY."""

    def __init__(self, expected):
        self.expected, self.input, self.right_count = expected[::-1], bytearray(), 0

    def take(self, data):
        assert data, "the connection was closed"
        self.input += data
        while self.expected and b"\n" in self.input:
            if self.input.startswith(b"-"):
                assert self.input.startswith((b"-BUSY", b"-UNKNOWN")), self.input[:100]
                size = self.input.index(b"\n") + 1
            elif (size := len(self.expected[-1])) > len(self.input):
                assert self.expected[-1].startswith(self.input[:100])
                return
            else:
                assert self.input[:size] == self.expected[-1]
                self.right_count += 1
            del self.input[:size]
            self.expected.pop()


def ask_together(store, connection_count, exchanges):
    """Each connection sends all the commands at once. Returns how many were not refused."""
    with greedy.connections([store.node("compute-0")["resp"]], connection_count) as clients, \
            selectors.DefaultSelector() as selector:
        askers = [Asker([reply for _, reply in exchanges]) for _ in clients]
        for client, asker in zip(clients, askers):
            client.sendall(b"".join(request for request, _ in exchanges))
            selector.register(client, selectors.EVENT_READ, asker)
        check_service(store)
        while selector.get_map():
            ready = selector.select(120)
            assert ready
            for key, _ in ready:
                key.data.take(key.fileobj.recv(MIB))
                if not key.data.expected:
                    selector.unregister(key.fileobj)
    return sum(asker.right_count for asker in askers)


def value_of(key):
    return bulk(greedy.large_value(key))


FLOODS = {
    "exists": (32, lambda key: (command("EXISTS", key), b":1\r\n")),
    "set-nx": (32, lambda key: (command("SET", key, "v", "NX"), b"$-1\r\n")),
    "get": (4, lambda key: (command("GET", key), value_of(key))),
    "strlen": (8, lambda key: (command("STRLEN", key), b":%d\r\n" % MIB)),
    "set-nx-get": (2, lambda key: (command("SET", key, "v", "NX", "GET"), value_of(key))),
    "range": (4, lambda key: (command("RANGE", key, "large;", "LIMIT", "1"),
                              b"*2\r\n" + bulk(key.encode()) + value_of(key))),
}


@pytest.mark.parametrize("name", FLOODS)
def test_a_flood_of_reads_of_large_cold_values(store, name):
    connection_count, exchange = FLOODS[name]
    if SANITIZED:
        connection_count = max(connection_count // 8, 1)
    assert ask_together(store, connection_count, [exchange(key) for key in KEYS]) > 0
    check_peaks(store)
    assert total(store, "memory", "weir_store_cold_read_bytes_total") > 0


def test_large_answers_that_are_never_read(store):
    def lookups():
        return total(store, "memory", "weir_replica_lookups_total")

    before, count = lookups(), 3 if SANITIZED else 24
    with flood(store.node("compute-0")["resp"], command("MGET", *KEYS), count, reads=False):
        wait_until(lambda: lookups() > before + count * 2 // 3 * len(KEYS), 300)
        check_service(store)
    check_peaks(store)
    client = store.patient()
    # Under a sanitizer, the whole answer takes longer than a read may.
    for keys in zip(KEYS[::2], KEYS[1::2]) if SANITIZED else [KEYS]:
        assert client.mget(keys) == [greedy.large_value(key) for key in keys]


def test_each_node_states_its_budget(store):
    for role, budget in BUDGETS_MIB.items():
        assert store.metrics(f"{role}-0")["weir_memory_budget_bytes"] == budget * MIB
        assert f"memory budget {budget} MiB" in (store.dir / f"logs/{role}-0.log").read_text()
