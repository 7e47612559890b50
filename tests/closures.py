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
