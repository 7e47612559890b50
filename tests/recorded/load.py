"""Load beside the recorded clients."""

import contextlib
import json
import signal
import subprocess
from typing import Iterator

from cluster import CRASH, WEIR, Cluster


@contextlib.contextmanager
def background_load(cluster: Cluster, flags: list[str], name: str = "bench") -> Iterator[None]:
    """`weir bench`, which uses the C++ client and checks its own answers."""
    log = cluster.dir / f"logs/{name}.log"
    words = [str(WEIR), "bench", f"--dir={cluster.dir}", *flags, "--duration=1h", "--json"]
    with open(log, "w") as errors, subprocess.Popen(
            words, stdout=subprocess.PIPE, stderr=errors, text=True) as bench:
        try:
            yield
        finally:
            bench.send_signal(signal.SIGINT)
            report = bench.communicate()[0]
    assert bench.returncode == 0 and not CRASH.search(log.read_text()), report + log.read_text()
    assert json.loads(report.splitlines()[-1])["wrong"] == 0, report
