"""docs/tutorial.md, typed as it is written, except for its ports and the size of its clusters."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from cluster import LONG_LEASE, WEIR, wait_until
from conftest import managed_cluster
from lost_reply import cutting_one_connection

PAGE = (Path(__file__).parents[1] / "docs/tutorial.md").read_text()
SMALL = ("--pool-size=64MiB --compute-lanes=1 --memory-lanes=1 "
         f"--compute-args={LONG_LEASE['compute_args']}")


def blocks(language):
    return re.findall(f"```{language}\n(.*?)```", PAGE, re.DOTALL)


def adapted(script, ledger, restored):
    script = script.replace(" --base-port 8000", "")
    script = script.replace("redis-cli", "redis-cli --no-raw")  # As on a terminal.
    for cluster in (ledger, restored):
        up = f"local up --dir {cluster.dir.name}"
        script = script.replace(up, f"{up} --base-port={cluster.base_port} {SMALL}")
    bases = {"7": ledger.base_port, "8": restored.base_port}
    return re.sub(r"-p ([78])00(\d)", lambda port: f"-p {bases[port[1]] + int(port[2])}", script)


def test_the_tutorial_prints_what_it_shows(tmp_path):
    programs = tmp_path / "bin"
    programs.mkdir()
    (programs / "weir").symlink_to(WEIR)
    [payment] = blocks("text")
    (tmp_path / "payment.txt").write_text(payment)

    def typed(script):
        """Nothing if it was refused."""
        done = subprocess.run(
            ["bash", "-ec", script], cwd=tmp_path, text=True, timeout=600, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, env=os.environ | {"PATH": f"{programs}:{os.environ['PATH']}"})
        if re.search(r"^(\(error\) )?BUSY", done.stdout, re.MULTILINE):
            return []
        assert done.returncode == ("GUARD" in done.stdout), f"{script}\n{done.stdout}"
        return [done.stdout]

    with managed_cluster(tmp_path / "ledger") as ledger, \
            managed_cluster(tmp_path / "restored") as restored:
        for block in blocks("console"):
            script = adapted("\n".join(re.findall(r"^\$ (.*)", block, re.MULTILINE)),
                             ledger, restored)
            shown = re.sub(r"^\$ .*\n", "", block, flags=re.MULTILINE)
            [printed] = wait_until(lambda: typed(script))
            assert re.fullmatch(".*".join(map(re.escape, shown.split("…"))), printed, re.DOTALL)


def pay(port, mark=""):
    """What the tutorial's command prints, if it is not refused."""
    command = re.search(r"^\$ (redis-cli .*) < payment.txt", PAGE, re.MULTILINE)[1]
    printed = subprocess.run(command.replace("7000", str(port)).split(), text=True, timeout=600,
                             input=mark + blocks("text")[0], stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT).stdout
    return "" if "BUSY" in printed else printed


@pytest.mark.long_lease
def test_the_payment_moves_the_fare_once_or_says_why_not(cluster):
    client, address = cluster.patient(), cluster.node("compute-0")["resp"]
    port, balances = address.split(":")[1], ["{rider:ana}balance", "{driver:kim}balance"]
    client.set(balances[0], 1000)
    assert "GUARD 2 MIN" in wait_until(lambda: pay(port, mark="\ufeff"))
    assert client.mget(balances) == [b"1000", None]

    client.set(balances[0], 5000)
    with cutting_one_connection(f"redis://{address}", at=b"-1850") as url:
        pay(url.rpartition(":")[2])
    assert "errors: 0" in wait_until(lambda: pay(port))
    assert "GUARD 1 NX" in wait_until(lambda: pay(port))
    assert client.mget(balances) == [b"3150", b"1850"]
