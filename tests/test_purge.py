"""`weir purge`, judged by searching the nodes' folders. The simulator runs it through faults."""

import random
import re
from contextlib import suppress

from admin import differences, everything, write, writer
from waiting import wait_until


def secret(name):
    """Repeated, as the journal cuts its bytes into pieces."""
    return f"<secret:{name}>".encode() * 4


def secrets_on_disk(cluster):
    found = set()
    for path in cluster.dir.rglob("*"):
        with suppress(FileNotFoundError):
            if path.is_file():
                found.update(re.findall(rb"<secret:(\w+)>", path.read_bytes()))
    return {name.decode() for name in found}


def filler(chance):
    return {b"%c-filler-%d" % (chance.choice(b"amz"), index): chance.randbytes(1000)
            for index in range(1500)}


def test_no_folder_holds_a_dead_value_afterwards_and_all_live_ones_stay(cluster):
    client, chance = cluster.patient(), random.Random(1)
    dead = {"deleted", "overwritten", "expired", "cleared", "returned", "unflushed"}
    for name in [*dead - {"unflushed"}, "live"]:
        client.set(f"rider:{name}", secret(name))
    write(client, filler(chance))
    # The ranges on both sides share those files, and copy the retry table.
    assert cluster.patient(1).getdel("rider:returned") == secret("returned")
    cluster.run("split", "q", "--and", "t")
    client.set("rider:unflushed", secret("unflushed"))
    client.delete("rider:deleted")
    client.delete("rider:unflushed")
    client.set("rider:overwritten", "anonymous")
    client.execute_command("DELRANGE", "rider:c", "rider:d")
    rows = everything(client)
    client.pexpire("rider:expired", 1)
    del rows[b"rider:expired"]
    wait_until(lambda: secrets_on_disk(cluster) == dead | {"live"})

    with writer(client) as written:
        assert "Purged the keys" in cluster.run("purge", "rider:", "rider;").stdout
        assert secrets_on_disk(cluster) <= {"live"}
    log = cluster.dir / "logs/memory-0.log"
    wait_until(lambda: 'asks to purge the keys from "rider:" to "rider;"' in log.read_text())
    for node in cluster.nodes("memory"):
        cluster.kill(node["name"])
    assert secrets_on_disk(cluster) == {"live"}
    cluster.up()
    assert differences(everything(client), {**rows, **written}) == []


def test_a_snapshot_or_a_node_that_is_down_makes_it_fail_and_is_named(cluster):
    def complaint():
        done = cluster.run("purge", "", "", "--timeout=2s", check=False)
        assert done.returncode == 1 and "Purged" not in done.stdout
        return done.stderr

    client = cluster.patient()
    client.execute_command("FEED", "OPEN", "", "")
    client.set("key", secret("phone"))
    client.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
    client.delete("key")
    advice = wait_until(lambda: re.search(r"SNAPSHOT CLOSE \S+", complaint()))
    client.execute_command(*advice[0].split())

    client.set("key", secret("address"))
    cluster.kill("memory-2")
    client.delete("key")
    wait_until(lambda: "memory-2 does not answer" in complaint())
    cluster.start("memory-2")
    cluster.run("purge", "", "")
    assert secrets_on_disk(cluster) == set()  # Nor in the log that was kept for the feed.
    assert "END must be above START" in cluster.run("purge", "b", "a", check=False).stderr
