"""Writes that must read, sent faster than the disks can serve their reads."""

import contextlib
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random
from unittest import mock

import pytest

from conftest import managed_cluster
from network import Network
from patience import pipelined
from preload import preload
from recorded.check_groups import check_groups
from recorded.faults import Faults, server_of
from recorded.history import Call, check_outcomes
from recorded.recorder import CLOSED, Connection
from recorded.stuck import sticking
from test_promises import BOUNDS, in_own_process
from test_storage import total

KEYS = [b"%05d" % number for number in range(60_000)]
CLIENT_COUNT = 24


def flood(server, history, keys, chance):
    """Any of these would change its key. A key gets a second one, or a blind write, at times."""
    def commands(key):
        for _ in range(chance.choice([1, 1, 1, 2, 3])):
            value = b"v%d" % chance.getrandbits(60)
            yield chance.choice([(b"DEL", key), (b"SET", key, value, b"XX"),
                                 (b"SET", key, value, b"GET"), (b"SET", key, value, b"XX")])
        if chance.random() < 0.05:
            yield b"SET", key, b"v%d" % chance.getrandbits(60)

    with contextlib.suppress(*CLOSED), contextlib.closing(Connection(server, history)) as client:
        client.call([words for key in keys for words in commands(key)])


def record(folder, seed):
    chance, network = Random(seed), Network()
    rows = {key: chance.randbytes(400) for key in KEYS}
    history = [Call(0, (b"SET", *row), 0, 0, b"OK") for row in rows.items()]
    with managed_cluster(folder / "cluster") as cluster:
        cluster.up(compute=3, pool_size="16MiB", memory_lanes=1)
        pipelined(cluster.redis(), [("SET", *row) for row in rows.items()])
        cluster.down()
        with mock.patch.dict(os.environ, WEIR_TEST_READ_RATE=str(chance.choice([50, 500, 2000]))):
            preload("slow_disk", folder)
            cluster.up()
        servers = [server_of(cluster, node["name"]) for node in cluster.nodes("compute")]
        network.resend_after(chance.choice([10, 200]))
        with sticking(cluster, network, chance), ThreadPoolExecutor(CLIENT_COUNT) as pool:
            for turn in range(4):
                floods = [pool.submit(flood, servers[index % 3], history, KEYS[index::CLIENT_COUNT],
                                      Random(chance.random())) for index in range(CLIENT_COUNT)]
                time.sleep(chance.uniform(0.5, 2))
                if turn == 2:
                    cluster.run("move", "30000", f"compute-{chance.randrange(3)}", check=False)
                if turn == 3:
                    cluster.kill(cluster.status()["ranges"][0]["owner"] or "compute-0")
                for each in floods:
                    each.result()
                if turn == 2:
                    print({name: total(cluster, "compute", f"weir_{name}_total") for name in [
                        "owner_reads_refused", "owner_refusals_logged", "client_stuck_connections",
                        "owner_write_retries_matched"]})
        cluster.down()
        cluster.up()
        outcomes = Counter(str(call.reply) if call.outcome != "OK" else "OK"
                           for call in history[len(KEYS):])
        print(outcomes)
        began = time.monotonic()
        values = pipelined(cluster.redis(), [("GET", key) for key in KEYS])
        history += [Call(-1, (b"GET", key), began, time.monotonic(), value)
                    for key, value in zip(KEYS, values)]
    check_outcomes(history)
    check_groups(history)
    assert outcomes["OK"] and any("read" in outcome for outcome in outcomes)


@pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")
@pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))
def test_a_write_whose_read_was_refused_never_lands(tmp_path, seed):
    in_own_process(record, tmp_path, seed)
