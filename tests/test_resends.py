"""What docs/clients.md says of stock clients, and that no resend harms a guarded user."""

import itertools
import signal
import subprocess
from urllib.parse import urlsplit

import pytest
import redis

from conftest import managed_cluster
from greedy import ask, command, connections
from guarded import plain_proxy, start_guarded
from lost_reply import losing_one_reply
from patience import Patient, patiently
from test_halved_postings import NODE, post_in_halves
from test_payments import EXAMPLE
from waiting import wait_until

GROUPS = (f"wallets/{{{number}}}" for number in itertools.count())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with managed_cluster(tmp_path_factory.mktemp("resends") / "cluster") as made:
        yield start_guarded(made)


@pytest.fixture(scope="module", params=[True, False], ids=["at the port", "at the owner"])
def url(cluster, request):
    with plain_proxy(cluster, knows_rules=request.param) as made:
        yield made


@pytest.fixture
def group():
    return next(GROUPS)


def node(script, *words):
    """What it prints in its first run that is not refused."""
    def run():
        printed = subprocess.check_output(["node", NODE / script, *words], text=True, timeout=120)
        return "BUSY" not in printed and "EXECABORT" not in printed and printed

    return wait_until(run)


def refusal():
    return pytest.raises(redis.exceptions.NoPermissionError, match="is guarded")


def test_a_posting_in_separate_calls_counts_once_if_its_replies_are_cut_in_two(cluster, url, group):
    assert "INCRBY failed" in post_in_halves(url, "replies", group)
    assert cluster.patient().get(f"{group}cash") == b"1"


def test_ioredis_writes_no_stale_balance_through_a_lost_connection(cluster, url, group):
    assert node("unwatched.js", url, group).count("NOPERM user ledger is guarded") == 2
    assert cluster.patient().get(group) == b"0"


def test_a_transaction_that_is_sent_on_another_connection_keeps_its_guard(cluster, url, group):
    first, second = (redis.Redis.from_url(url) for _ in range(2))
    assert cluster.patient().set(group, 100)
    with refusal():
        patiently(lambda: first.execute_command("WATCH", group))
    assert cluster.patient().set(group, 0)
    with refusal():
        patiently(lambda: EXAMPLE["transact"](second, [["SET", group, 70]], []))
    guard = ["IFEQ", group, 100]
    assert not patiently(lambda: EXAMPLE["transact"](second, [["SET", group, 70]], guard))
    assert cluster.patient().get(group) == b"0"


def test_a_transaction_whose_reply_is_lost_counts_once(cluster, url, group):
    rider = group.removeprefix("wallets/").strip("{}")
    with refusal():
        patiently(lambda: redis.Redis.from_url(url).transaction(print, f"{group}cash"))
    with losing_one_reply(url, b"EXEC") as lossy:
        assert not EXAMPLE["credit"](redis.Redis.from_url(lossy), rider, "p1", 1)
    assert cluster.patient().get(f"{group}cash") == b"1"


@pytest.mark.parametrize("condition", [[], ["XX"], ["IFEQ", "new"]], ids=str)
def test_a_write_that_the_network_delays_never_lands_on_a_later_one(cluster, url, group, condition):
    parts, client = urlsplit(url), Patient.from_url(url)
    assert client.set(group, "new", nx=True)
    delayed = command("SET", group, "open", *condition)
    assert client.execute_command("SET", group, "paid", "IFEQ", "new")

    def deliver():
        with connections([f"{parts.hostname}:{parts.port}"], 1) as [upstream]:
            login = command("AUTH", parts.username or "default", parts.password)
            assert ask(upstream, login) == b"+OK\r\n"
            return not (reply := ask(upstream, delayed)).startswith(b"-BUSY") and reply

    assert wait_until(deliver).startswith(b"$-1" if "IFEQ" in condition else b"-NOPERM")
    assert cluster.patient().get(group) == b"paid"


@pytest.mark.parametrize("case", ["ioredis exec", "node-redis exec"])
def test_a_call_that_drops_its_condition_writes_nothing(cluster, url, group, case):
    assert "is guarded" in node("resent.js", case, url, group)
    assert cluster.patient().exists(group, f"{group}receipt") == 0


def test_node_redis_gives_exec_a_condition_in_a_pipeline(cluster, url, group):
    for _ in range(2):
        printed = node("resent.js", "node-redis pipeline", url, group)
    assert printed.endswith(",null]\n") and cluster.patient().get(group) == b"1"


@pytest.mark.parametrize("case, count", [("ioredis", 2), ("safe ioredis", 1), ("node-redis", 1)])
def test_each_copy_of_an_unguarded_write_that_a_client_sends_counts_once(
        shared_cluster, group, case, count):
    with losing_one_reply(f"redis://{shared_cluster.node('compute-0')['resp']}", b"INCR") as lossy:
        node("resent.js", case, lossy, group)
    assert int(shared_cluster.patient().get(group)) == count


def test_a_client_that_pauses_through_a_stop_is_never_told_that_its_write_lost(new_cluster):
    new_cluster.up()
    words = ["node", NODE / "paused.js", new_cluster.node("compute-0")["resp"]]
    with subprocess.Popen(words, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as client:
        assert client.stdout.readline() == "sent\n"
        new_cluster.kill("compute-0", signal.SIGTERM)
        new_cluster.start("compute-0")
        assert new_cluster.patient().set("other", "v")
        result = client.communicate(timeout=60)[0]
    assert result.startswith(("OK", "BUSY", "Command aborted"))
