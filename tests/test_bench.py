"""`weir bench` on a real cluster, at low rates. Nothing here asserts on speed."""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import WEIR, wait_until, weir
from patience import pipelined

pytestmark = pytest.mark.long_lease

SHAPES = {
    "ledger": [],
    "time-ordered": [],
    "scan-heavy": ["--ungrouped"],
    "cold-reads": [],
    "absent-reads": [],
    "mixed-sizes": ["--keys", 60, "--rate", 50, "--scans", 0.1],
    "surge": [],
}


def bench(cluster, *flags):
    """Later flags replace the small defaults."""
    small = {"--keys": 2000, "--rate": 1000, "--duration": "1s"}
    defaults = [word for flag in small.items() if flag[0] not in flags for word in flag]
    done = cluster.run("bench", "--json", "--read-back", "--clean-up", *defaults, *flags)
    result = json.loads(done.stdout.splitlines()[-1])
    assert result["wrong"] == 0
    assert result["keys_read_back"] == result["live_keys"]
    for kind in ["writes", "deletes", "lookups", "scans"]:
        assert result[kind]["count"] > 0, result["first_failure"]
    return result


def offered(outcomes):
    return sum(outcomes[fate] for fate in ["count", "refused", "unknown", "unissued"])


def ledger_keys(cluster):
    return cluster.patient().execute_command("RANGE", "ledger/", "ledger0")[::2]


def start_long_run(cluster, rate=500):
    """Returns once the timed run is under way."""
    words = [WEIR, "bench", "--dir", cluster.dir, "--json", "--keys=200", f"--rate={rate}"]
    process = subprocess.Popen(
        [*words, "--duration=5m"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    assert any("writes, worst" in line for line in process.stderr)
    return process


def interrupt(process):
    process.send_signal(signal.SIGINT)
    return json.loads(process.communicate(timeout=60)[0].splitlines()[-1])


@pytest.mark.parametrize("interface", ["client", "resp"])
@pytest.mark.parametrize("shape", SHAPES)
def test_every_answer_is_right(shared_cluster, shape, interface):
    result = bench(shared_cluster, "--shape", shape, "--interface", interface, *SHAPES[shape])
    assert offered(result["writes"]) == offered(result["lookups"]) == result["settings"]["rate"]
    assert ledger_keys(shared_cluster) == []


@pytest.mark.parametrize("interface", ["client", "resp"])
@pytest.mark.parametrize("shape", ["transfers", "transfers-to-one", "transfers-from-one"])
def test_the_books_balance(shared_cluster, shape, interface):
    shared_cluster.run("split", "books/{8")
    done = shared_cluster.run("bench", "--json", "--clean-up", "--keys=200", "--rate=1000",
                              "--duration=1s", "--lookups=0.1", "--scans=0.01", "--shape", shape,
                              "--interface", interface)
    result = json.loads(done.stdout.splitlines()[-1])
    assert (result["wrong"], result["keys_read_back"]) == (0, 200)
    for kind in ["writes", "lookups", "scans"]:
        assert result[kind]["count"] > 0, result["first_failure"]
    assert shared_cluster.patient().execute_command("RANGE", "books/", "books0") == []


def test_many_unpipelined_connections(shared_cluster):
    address = shared_cluster.node("compute-1")["resp"]
    bench(shared_cluster, "--shape", "connections", "--connections", 500, "--resp", address)


def test_closed_loop_claims_no_rate(shared_cluster):
    result = bench(shared_cluster, "--closed-loop", "--window", 32, "--threads", 2)
    assert result["settings"]["loop"] == "closed"
    assert not result["held"]


def test_parts_run_side_by_side(shared_cluster, tmp_path):
    start_at = int(time.time()) + 6
    flags = ["--keys", 200, "--start-at", start_at, "--part"]
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda part: bench(shared_cluster, *flags, part), ["1/2", "2/2"]))
    for result in results:
        assert offered(result["writes"]) == 500
        assert result["started_at"] == pytest.approx(start_at, abs=0.5)

    files = [tmp_path / "1", tmp_path / "2"]
    for file, result in zip(files, results):
        file.write_text(json.dumps(result))
    whole = json.loads(weir("bench", "--merge", *files, "--json").stdout.splitlines()[-1])
    assert offered(whole["writes"]) == 1000
    assert "part 2/2 is missing" in weir("bench", "--merge", files[0], check=False).stderr


def test_costs_come_from_the_nodes(shared_cluster):
    def run_with_a_merge():  # A slow disk makes fewer runs, which need one less often.
        result = bench(shared_cluster, "--value-size", "4KiB", "--duration", "3s")
        return result["merges"] > 0 and result

    result = wait_until(run_with_a_merge, 180)
    cpu = result["cpu_s_per_million"]
    assert cpu["by_role"].keys() == {"compute", "memory"}
    assert 0 < cpu["nodes"] == pytest.approx(sum(cpu["by_role"].values()))
    assert result["flushes"] > 0
    assert result["disk_bytes_per_user_byte"] > 2
    assert result["unread_nodes"] == []


def test_interrupt_prints_the_result_so_far(cluster):
    process = start_long_run(cluster)
    result = interrupt(process)
    assert process.returncode == 0
    assert result["interrupted"] and not result["held"]
    assert result["writes"]["count"] > 0


def test_value_changed_behind_its_back_fails_the_run(cluster):
    process = start_long_run(cluster)

    def noticed():
        # At once, as a key lives for under a second and a line comes each second.
        pipelined(cluster.redis(), [("SET", key, "forged", "XX") for key in ledger_keys(cluster)])
        return not process.stderr.readline().endswith(" 0 wrong\n")

    try:
        wait_until(noticed)
    finally:
        result = interrupt(process)
    assert process.returncode == 1
    assert "corrupt" in result["wrong_examples"][0]


@pytest.mark.parametrize(
    "flags, cause",
    [
        (["--rate", 0], "--rate"),
        (["--keys", 3], "--keys must be at least"),
        (["--part", "3/2"], "--part"),
        (["--value-size", "2MiB"], "value sizes"),
        (["--duration", 0], "--duration"),
        (["--shape", "connections"], "--interface resp"),
        (["--start-at", 5], "--start-at"),
    ],
)
def test_bad_flags_name_their_cause(shared_cluster, flags, cause):
    done = shared_cluster.run("bench", *flags, check=False)
    assert done.returncode == 1 and cause in done.stderr


def test_absent_server_is_named(new_cluster):
    address = f"127.0.0.1:{new_cluster.base_port}"
    done = weir("bench", "--resp", address, "--patience", "1s", check=False)
    assert done.returncode == 1 and address in done.stderr


@pytest.mark.parametrize("interface", ["client", "resp"])
def test_the_expiring_shape_deletes_only_the_loaded_keys(cluster, interface):
    result = bench(cluster, "--shape", "expiring", "--interface", interface, "--keys", 500,
                   "--duration", "3s")
    assert result["deletes"]["count"] <= 500
    wait_until(lambda: not ledger_keys(cluster))
