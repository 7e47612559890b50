"""Real local clusters for the tests, driven through the weir program."""

import contextlib
import json
import multiprocessing
import os
import random
import re
import select
import signal
import socket
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import redis

from patience import Patient
from waiting import wait_until as wait_until

WEIR = Path(os.environ.get("WEIR", Path(__file__).parents[1] / "build/weir")).resolve()

# So small that a few megabytes go through flushes and merges.
TINY = {
    "compute": 2,
    "memory": 3,
    "compute_lanes": 2,
    "memory_lanes": 2,
    "pool_size": "64MiB",
    "memtable_size": "256KiB",
    "memory_args": "--poison",
}
# No stall of the machine then fences a node or moves a range. A kill is still noticed at once.
LONG_LEASE = {"compute_args": "--lease-timeout=60s"}

PORT_COUNT = 500
EPHEMERAL_PORTS = [*map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())]
# Outside a new network namespace's, and above the ports of a cluster started by hand.
BLOCKS = [*range(10000, 32500, PORT_COUNT), *range(61000, 65500, PORT_COUNT)]
# Outside this machine's too, if it leaves any.
BASE_PORTS = [base for base in BLOCKS
              if base + PORT_COUNT <= EPHEMERAL_PORTS[0] or base > EPHEMERAL_PORTS[1]] or BLOCKS
CRASH = re.compile(r"\w+Sanitizer|runtime error:|broken invariant|terminate called", re.IGNORECASE)
# Of the nodes that this process and its forks have stopped or killed.
NODES_CPU_S: Any = multiprocessing.Value("d", lock=False)


def weir(*args: object, check: bool = True, **options: Any) -> "subprocess.CompletedProcess[str]":
    """Runs the program. It must not crash, and with `check` it must succeed."""
    words = [str(word) for word in (WEIR, *args)]
    done = subprocess.run(words, capture_output=True, text=True, timeout=600, **options)
    report = f"{' '.join(words)} exited with {done.returncode}:\n{done.stdout}{done.stderr}"
    assert done.returncode >= 0 and not CRASH.search(done.stderr), report
    assert done.returncode == 0 or not check, report
    return done


def reserve_ports() -> tuple[int, socket.socket]:
    """A block of ports, and the socket that keeps other tests off it, those of other runs too.

    The socket holds the block's last port, which only a hundredth memory node would use.
    """
    def free_block() -> tuple[int, socket.socket] | None:
        for base in random.sample(BASE_PORTS, len(BASE_PORTS)):
            with contextlib.suppress(OSError), contextlib.ExitStack() as held:
                # First, as a probe of another test's block could take a port from a starting node.
                keeper = socket.create_server(("127.0.0.1", base + PORT_COUNT - 1))
                held.enter_context(keeper)
                for port in range(base, base + PORT_COUNT - 1):
                    socket.create_server(("127.0.0.1", port)).close()
                held.pop_all()
                return base, keeper
        return None

    block = wait_until(free_block, timeout=600, pause=1)
    assert block
    return block


class Cluster:
    """One folder and one block of ports. Nothing runs until `up()`."""

    def __init__(self, folder: Path, long_lease: bool = False) -> None:
        self.dir = folder
        self._long_lease = long_lease
        self.tls = folder / "tls"  # Made by `up(tls=True)`.
        self.base_port, self._reservation = reserve_ports()

    def run(self, *args: object, check: bool = True) -> "subprocess.CompletedProcess[str]":
        """Runs a weir command on this cluster, such as `run("split", "m")`."""
        # Linux shares a core out by session, and a test's clients would leave it too little.
        return weir(*args, "--dir", self.dir, check=check, start_new_session=True)

    def up(self, check: bool = True, **flags: object) -> "subprocess.CompletedProcess[str]":
        """`pool_size="1GiB"` stands for `--pool-size=1GiB`. A new cluster also gets TINY."""
        if not (self.dir / "cluster.json").exists():
            flags = {"base_port": self.base_port, **TINY, **flags}
            if self._long_lease:
                args = [LONG_LEASE["compute_args"], str(flags.get("compute_args", ""))]
                flags["compute_args"] = " ".join(args).strip()
        words = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        return self.run("local", "up", *words, check=check)

    def down(self) -> None:
        self._count_cpu()
        self.run("local", "down")

    def _count_cpu(self, name: str = "") -> None:
        """A node is no child of the test, so the kernel does not add its time to the test's."""
        for node in self.nodes():
            if name in ("", node["name"]) and self.running(node["name"]):
                with contextlib.suppress(OSError):
                    stat = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
                    NODES_CPU_S.value += sum(map(int, stat[11:13])) / os.sysconf("SC_CLK_TCK")

    def start(self, name: str) -> None:
        self.run("local", "start", name)

    def kill(self, name: str, number: int = signal.SIGKILL) -> None:
        """Signals a running node. After SIGKILL or SIGTERM, waits until it has ended."""
        handle = os.pidfd_open(self.node(name)["pid"])
        try:
            assert self.running(name), f"{name} is not running"
            if ends := number in (signal.SIGKILL, signal.SIGTERM):
                self._count_cpu(name)
            signal.pidfd_send_signal(handle, number)
            if ends:
                assert select.select([handle], [], [], 60)[0], f"{name} did not end"
        finally:
            os.close(handle)

    def nodes(self, role: str = "") -> list[dict[str, Any]]:
        """Entries of cluster.json."""
        nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role in ("", node["role"])]

    def node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.nodes() if node["name"] == name)

    def running(self, name: str) -> bool:
        try:
            return self.dir.samefile(f"/proc/{self.node(name)['pid']}/cwd")
        except (OSError, KeyError):  # A node that never ran has no pid.
            return False

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", check=False).stdout)

    def wait_healthy(self) -> None:
        wait_until(lambda: bool(self.status()["healthy"]))

    def credential(self, name: str) -> str:
        return (self.tls / name).read_text().strip()

    def redis(self, index: int = 0, **options: Any) -> Any:
        """A stock client of compute node `index`."""
        host, port = self.node(f"compute-{index}")["resp"].split(":")
        options.setdefault("socket_timeout", 60)
        if self.tls.exists():
            options = {"ssl": True, "ssl_ca_certs": str(self.tls / "ca.crt"),
                       "password": self.credential("password"), **options}
        return redis.Redis(host, int(port), **options)

    def patient(self, index: int = 0, **options: Any) -> Any:
        """The same, but it sends again what a stalled machine has refused."""
        return Patient(connection_pool=self.redis(index, **options).connection_pool)

    def metrics_page(self, name: str) -> str:
        url, headers, context = f"http://{self.node(name)['metrics']}/metrics", {}, None
        if self.tls.exists():
            url = url.replace("http", "https")
            token = self.credential("metrics-token")
            if self.node(name)["role"] == "proxy":
                token = weir("metrics-token", "--password-file", self.tls / "password").stdout
            headers = {"Authorization": "Bearer " + token.strip()}
            context = ssl.create_default_context(cafile=self.tls / "ca.crt")
            context.load_cert_chain(self.tls / "client.crt", self.tls / "client.key")
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=context))
        with direct.open(urllib.request.Request(url, headers=headers), timeout=30) as page:
            return str(page.read().decode())

    def metrics(self, name: str) -> dict[str, float]:
        """The node's metrics page, by name with labels. A bare name has the sum over them."""
        lines = self.metrics_page(name).splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        values: dict[str, float] = {}
        for series, value in samples:
            for key in {series, series.partition("{")[0]}:
                values[key] = values.get(key, 0) + float(value)
        return values

    def close(self) -> None:
        """Stops the nodes. Fails if one would not stop, or has ever crashed."""
        with self._reservation:
            if (self.dir / "cluster.json").exists():
                self.down()
        for log in sorted(self.dir.glob("logs/*.log")):
            text = log.read_text(errors="replace")
            if crash := CRASH.search(text):
                start = max(crash.start() - 1000, 0)
                raise AssertionError(f"{log.name} reports a crash:\n{text[start:start + 10000]}")
