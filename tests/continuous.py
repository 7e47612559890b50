"""Runs `weir backup`, and looks into its folder."""

import contextlib
import re
import subprocess
import time
import urllib.request
from datetime import datetime, timezone
from pathlib import Path
from typing import Iterator

from cluster import CRASH, WEIR, Cluster, weir
from waiting import wait_until

TIME = r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z"


def rfc3339(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


def time_after(words: str, message: str) -> float:
    """The last time in the message that follows those words, or 0."""
    found = re.findall(f"{words} ({TIME})", message)
    return datetime.fromisoformat(found[-1]).timestamp() if found else 0


def last_point(folder: Path, *flags: str) -> float:
    """0 if none can be restored."""
    return time_after("is whole as of",
                      weir("restore", "--verify", folder, *flags, check=False).stderr)


class Backup:
    """One process, which may be started again."""

    def __init__(self, cluster: Cluster, folder: Path, *flags: str, name: str = "backup",
                 by_etcd: bool = False) -> None:
        self.folder = folder
        self.log = cluster.dir / f"logs/{name}.log"
        way = (f"--etcd-endpoints={cluster.node('etcd-0')['address']}" if by_etcd
               else f"--dir={cluster.dir}")
        self._words = [str(WEIR), "backup", str(folder), way, *flags]
        self._process: subprocess.Popen[bytes]
        self.log.write_text("")

    @contextlib.contextmanager
    def running(self, *flags: str, may_lag: bool = False,
                outlasts: bool = False) -> Iterator["Backup"]:
        """If it `may_lag`, it may report that its stop came before its last point.

        If it `outlasts` another share, it must report that this one lacks its last point.
        """
        self.start(*flags)
        try:
            yield self
            code, log = self.stop(), self.log.read_text()
            gave_up = code == 1 and "stopped without the last changes" in log.splitlines()[-1]
            is_ahead = code == 1 and "stopped with the last changes saved" in log.splitlines()[-1]
            assert (is_ahead if outlasts else code == 0) or (may_lag and (gave_up or is_ahead)), log
        finally:
            self.kill()
        assert not CRASH.search(self.log.read_text()), self.log.read_text()

    def start(self, *flags: str) -> None:
        with open(self.log, "a") as log:
            self._process = subprocess.Popen([*self._words, *flags], stderr=log)

    def interrupt(self) -> None:
        self._process.terminate()

    def send_signal(self, number: int) -> None:
        self._process.send_signal(number)

    def stop(self) -> int:
        self.interrupt()
        return self._process.wait(120)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def said(self, pattern: str) -> list[str]:
        assert self._process.poll() is None, self.log.read_text()
        return re.findall(pattern, self.log.read_text())

    def metrics(self) -> dict[str, float]:
        """It must have been started with --metrics=127.0.0.1:0."""
        port = wait_until(lambda: self.said(r"metrics are on port (\d+)"))[-1]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://127.0.0.1:{port}/metrics", timeout=30) as page:
            samples = re.findall(r"^(\w+) (\S+)$", page.read().decode(), re.MULTILINE)
        return {name: float(value) for name, value in samples}

    def next_point(self, *interval: str) -> float:
        """Waits until a point can be restored whose time is after the call."""
        began = time.time()

        def later_point() -> float:
            assert self._process.poll() is None, self.log.read_text()
            point = last_point(self.folder, *interval)
            return point if point > began else 0

        return wait_until(later_point, timeout=120, pause=0.3)
