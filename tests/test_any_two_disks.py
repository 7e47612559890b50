"""Any two of five disks go back or are emptied, amid other faults at random.

Each key must then read as its last acknowledged write, or be refused.
"""

import contextlib
import itertools
import shutil
import signal
import time
from collections import Counter
from random import Random

import pytest
import redis

from journal_folders import freeze
from recorded.faults import Faults
from test_promises import BOUNDS
from waiting import wait_until

AREAS = "abcdef"
KEYS = [f"{area}{number}" for area in AREAS for number in (1, 8)]


class Ledger:
    """Values rise, so a key may hold its last acknowledged value or a higher one."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._values = itertools.count(1)
        self.acknowledged = dict.fromkeys(KEYS, 0)

    def _call(self, commands, node):
        pipeline = self._cluster.redis(node, socket_timeout=5).pipeline(transaction=False)
        for words in commands:
            pipeline.execute_command(*words)
        with contextlib.suppress(redis.ConnectionError, redis.TimeoutError):
            return pipeline.execute(raise_on_error=False)
        return []

    def write(self):
        value = next(self._values)
        replies = self._call([("SET", key, value) for key in KEYS], value % 2)
        written = [key for key, reply in zip(KEYS, replies) if reply is True]
        self.acknowledged |= dict.fromkeys(written, value)
        return len(written)

    def check(self, node):
        """Returns how many keys could be read."""
        replies = zip(KEYS, self._call([("GET", key) for key in KEYS], node))
        read = {key: int(reply or 0) for key, reply in replies if not isinstance(reply, Exception)}
        assert all(value >= self.acknowledged[key] for key, value in read.items()), (
            read, self.acknowledged, self._cluster.run("status", check=False).stdout)
        return len(read)


@pytest.mark.skipif(not Faults.THOROUGH, reason="only with WEIR_PROMISE_SEEDS")
@pytest.mark.parametrize("seed", range(BOUNDS[0], BOUNDS[-1] + 1))
def test_no_write_is_lost_in_silence(new_cluster, tmp_path, seed):
    cluster, chance, ledger = new_cluster, Random(seed), Ledger(new_cluster)
    cluster.up(memory=5)
    for area in AREAS[1:]:
        cluster.run("split", area)
    wait_until(lambda: all(len(part["witnesses"]) == 2 for part in cluster.status()["ranges"]))
    wait_until(lambda: ledger.write() == len(KEYS))
    memory, compute = ([node["name"] for node in cluster.nodes(role)]
                       for role in ("memory", "compute"))
    # Most often the three are a range's copies, so that only the two get its writes.
    members = chance.choice(cluster.status()["ranges"])["replicas"]
    *two, laggard = chance.sample(members if chance.random() < 0.7 else memory, 3)
    done = Counter()

    def save_disks():
        for name in two:
            freeze(cluster, name)
            shutil.copytree(cluster.dir / name, tmp_path / name)
            cluster.kill(name, signal.SIGCONT)
            if chance.random() < 0.3:
                ledger.write()

    def lose_etcd():
        cluster.kill("etcd-0")

    def restart_an_owner():
        name = chance.choice(compute)
        cluster.kill(name)
        cluster.run("local", "start", name, check=False)

    def restart_a_bystander():
        name = chance.choice(sorted(set(memory) - {*two, laggard}))
        cluster.kill(name, chance.choice([signal.SIGKILL, signal.SIGTERM]))
        cluster.run("local", "start", name, check=False)

    def reshape():
        area = chance.choice(AREAS)
        cluster.run("split", f"{area}5", check=False)
        cluster.run("move", area, chance.choice(compute), check=False)

    def rest():
        time.sleep(3)  # Witnesses are replaced, and spent notes freed.

    cluster.kill(laggard, chance.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP]))
    steps = chance.sample([restart_an_owner, restart_a_bystander, reshape, rest], 2)
    steps += [lose_etcd] * (chance.random() < 0.5)
    steps.insert(chance.choice([len(steps), chance.randrange(len(steps))]), save_disks)
    for step in steps:
        step()
        done[step.__name__] += sum(ledger.write() for _ in range(3))

    victims = [laggard, *two, *(name for name in compute + memory if chance.random() < 0.7)]
    for name in victims:
        if cluster.running(name):
            cluster.kill(name)
    for name in two:
        shutil.rmtree(cluster.dir / name)
        if chance.random() < 0.85:
            shutil.move(tmp_path / name, cluster.dir / name)
    for name in ("etcd-0", *compute, *chance.sample(memory, len(memory))):
        if not cluster.running(name):
            cluster.run("local", "start", name, check=False)
            if name in memory:
                time.sleep(chance.choice([0, 0, 1.5]))
    print(seed, dict(done), "read", [ledger.check(turn % 2) for turn in range(4)],
          str(cluster.status()["problems"])[:150])
