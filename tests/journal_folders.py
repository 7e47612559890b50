"""Gives one memory node of a local cluster a --journal-dir, which `weir local` cannot."""

import json
from pathlib import Path

from cluster import Cluster


def journal_folder(cluster: Cluster, name: str) -> Path:
    return cluster.dir / f"{name}-journal"


def start_with_journal_folder(cluster: Cluster, name: str) -> None:
    def swap_flags(flags: str | None) -> str:
        path = cluster.dir / "cluster.json"
        layout = json.loads(path.read_text())
        old = str(layout["settings"]["memory-args"])
        layout["settings"]["memory-args"] = (
            flags or f"{old} --journal-dir={journal_folder(cluster, name).name}")
        path.write_text(json.dumps(layout))
        return old

    usual = swap_flags(None)
    try:
        cluster.start(name)
    finally:
        swap_flags(usual)
