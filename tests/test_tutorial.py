"""docs/tutorial.md, typed as it is written, except for its ports and the size of its clusters."""

import os
import re
import subprocess
from pathlib import Path

from cluster import LONG_LEASE, WEIR, wait_until
from conftest import managed_cluster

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
        assert done.returncode == 0, f"{script}\n{done.stdout}"
        return [] if "(error) BUSY" in done.stdout else [done.stdout]

    with managed_cluster(tmp_path / "ledger") as ledger, \
            managed_cluster(tmp_path / "restored") as restored:
        for block in blocks("console"):
            script = adapted("\n".join(re.findall(r"^\$ (.*)", block, re.MULTILINE)),
                             ledger, restored)
            shown = re.sub(r"^\$ .*\n", "", block, flags=re.MULTILINE)
            [printed] = wait_until(lambda: typed(script))
            assert re.fullmatch(".*".join(map(re.escape, shown.split("…"))), printed, re.DOTALL)
