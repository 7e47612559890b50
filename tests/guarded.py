"""A cluster with a guarded user, for tests of the programs that log in as one."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import WEIR, Cluster

USER, PASSWORD = "ledger", "of-ledger"
USERS = Path(__file__).parents[1] / "examples/users"


def start_guarded(cluster: Cluster) -> Cluster:
    """It gets the examples' users file."""
    folder = cluster.dir.parent
    for name, text in ("users", USERS.read_text()), ("password", PASSWORD):
        (folder / name).touch(0o600)
        (folder / name).write_text(text)
    cluster.up(tls=True, compute_args=f"--users-file={folder / 'users'}")
    return cluster


def environment(cluster: Cluster) -> dict[str, str]:
    """For the examples."""
    return {**os.environ, "EXAMPLE_USER": USER, "EXAMPLE_PASSWORD": PASSWORD,
            "EXAMPLE_CA_FILE": str(cluster.tls / "ca.crt")}


@contextlib.contextmanager
def plain_proxy(cluster: Cluster, knows_rules: bool) -> Iterator[str]:
    """Gives the URL of a port without TLS. If it knows no rules, only the owners apply them."""
    folder, address = cluster.dir.parent, f"127.0.0.1:{cluster.base_port + 50}"
    words = [str(WEIR), "proxy", f"--nodes={cluster.node('compute-0')['address']}", "--lanes=1",
             f"--cluster-id={cluster.status()['cluster_id']}", f"--resp={address}",
             "--metrics=127.0.0.1:0", f"--tls-ca-file={cluster.tls / 'ca.crt'}"]
    if knows_rules:
        words += [f"--users-file={folder / 'users'}", f"--password-file={cluster.tls / 'password'}"]
    else:
        words += [f"--user={USER}", f"--password-file={folder / 'password'}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as proxy:
        try:
            assert proxy.stderr and any("serves RESP" in line for line in proxy.stderr)
            yield f"redis://{USER if knows_rules else ''}:{PASSWORD}@{address}"
        finally:
            proxy.terminate()
            proxy.communicate()
