"""Ranges that `weir status` calls closed for fear of lost writes."""

from cluster import Cluster
from waiting import wait_until


def wait_until_closed(cluster: Cluster, cause: str, command: str = "recover --accept-loss") -> None:
    """All of four ranges. The status has a line for each set of suspects, and they may differ."""
    def count_ranges(line: str) -> int:
        return 1 if line.startswith("the range ") else int(line.split()[0])

    def closed() -> bool:
        status = cluster.status()
        return all(entry["owner"] is None for entry in status["ranges"]) and 4 == sum(
            count_ranges(problem["cause"]) for problem in status["problems"]
            if cause in problem["cause"]
            and problem["remedy"].endswith(f"weir {command} --dir {cluster.dir}"))

    wait_until(closed)


def trust_disks(cluster: Cluster) -> None:
    """Once the status asks for it, after nodes have started beside an etcd without their marks."""
    wait_until(lambda: "recover --trust-disks" in str(cluster.status()["problems"]))
    cluster.run("recover", "--trust-disks")


def up_on_trust(cluster: Cluster) -> bool:
    """Like Cluster.up(), but vouches for the disks if the status asks. Returns whether it did."""
    def asks() -> bool:
        return "recover --trust-disks" in str(cluster.status()["problems"])

    def all_run() -> bool:
        cluster.up(check=False, timeout="3s")
        return all(cluster.running(node["name"]) for node in cluster.nodes())

    wait_until(all_run)
    wait_until(lambda: cluster.status()["healthy"] or asks(), timeout=120)
    was_asked = asks()
    if was_asked:
        cluster.run("recover", "--trust-disks")
    cluster.up()
    return was_asked
