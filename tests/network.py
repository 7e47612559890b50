"""A private loopback network on which packets between a local cluster's nodes can be dropped.

A packet's ends are told by the port that was connected to, and by the address that was connected
from: source_address.cc gives each node its own.
"""

import ctypes
import os
import re
import subprocess
import tempfile
import time
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any, Iterable, Mapping

from preload import preload

# An entry of `nodes` in cluster.json.
Node = Mapping[str, Any]

# Stands for every process that is not a node: clients, `weir bench` and the admin commands.
CLIENTS: Node = {"name": "clients", "role": "client"}

_CLONE_NEWUSER, _CLONE_NEWNET = 0x10000000, 0x40000000

# On the way in, because the sender would be told of a packet dropped on the way out.
_RULES = """
table ip weir {
  set requests { type ipv4_addr . inet_service; }
  set replies { type ipv4_addr . inet_service; }
  set mute_callers { type inet_service; }
  set deaf_callers { type inet_service; }
  counter dropped {}
  chain input {
    type filter hook input priority 0;
    ip saddr . tcp dport @requests counter name dropped drop
    ip daddr . tcp sport @replies counter name dropped drop
    tcp sport @mute_callers counter name dropped drop
    tcp dport @deaf_callers counter name dropped drop
  }
}
"""


class NamespaceRefused(Exception):
    """This machine does not let this user have a filtered network."""


class Network:
    """Making one moves this process, for good, to a new network with nothing but loopback.

    Make it before starting any thread, and before the cluster and its clients.
    """

    def __init__(self) -> None:
        self._nft = ctypes.CDLL("libnftables.so.1")
        self._folder = tempfile.TemporaryDirectory()
        _unshare()
        self._nft.nft_ctx_new.restype = ctypes.c_void_p
        self._context = ctypes.c_void_p(self._nft.nft_ctx_new(0))
        self._nft.nft_ctx_buffer_output(self._context)
        self._nft.nft_ctx_get_output_buffer.restype = ctypes.c_char_p
        try:
            subprocess.run(["/bin/ip", "link", "set", "lo", "up"], check=True)
            self._run(_RULES)
        except (subprocess.CalledProcessError, RuntimeError) as error:
            raise NamespaceRefused(f"cannot set up a network namespace: {error}") from None
        preload("source_address", Path(self._folder.name))

    def drop(self, senders: Iterable[Node], receivers: Iterable[Node]) -> float:
        """Loses all that the senders send to the receivers, from just before the time returned."""
        return self._run(_additions(list(senders), list(receivers)))

    def cut(self, side: Iterable[Node], other_side: Iterable[Node]) -> float:
        """As `drop`, in both directions at once. A node on both sides still reaches itself."""
        one, other = list(side), list(other_side)
        return self._run(_additions(one, other) + _additions(other, one))

    def throttle(self, node: Node, rate: str) -> None:
        """Limits what the node's native port sends, for good. It works for one node only."""
        port = node["address"].split(":")[1]
        for line in ["ip link set lo mtu 9000",
                     "tc qdisc add dev lo root handle 1: htb",
                     f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 9000",
                     "tc filter add dev lo parent 1: protocol ip u32 "
                     f"match ip sport {port} 0xffff flowid 1:1"]:
            if subprocess.run(f"/sbin/{line}".split()).returncode:
                raise NamespaceRefused(f"this machine refuses `{line}`")

    def drop_large(self, sender: Node) -> float:
        """Loses, for good, its packets of over 1,500 bytes on the connections that it has made."""
        return self._run(
            f"add rule ip weir input ip saddr {_sources(sender)[0]} meta length > 1500 drop")

    def hold(self, node: Node) -> float:
        """Loses the packets of the clients' busy connections to a node, and of no others."""
        return self.hold_ports(self.busy_ports(CLIENTS, node))

    def busy_ports(self, caller: Node, node: Node) -> list[int]:
        """The caller's ends of its connections to a node that have sent in the last 100 ms."""
        listing = subprocess.check_output(
            ["/bin/ss", "-HOtni", "src", str(_sources(caller)[0]), "dst", node["address"]],
            text=True)
        return [int(line.split()[3].split(":")[1]) for line in listing.splitlines()
                if not re.search(r"lastsnd:\d{3}", line)]

    def hold_ports(self, ports: list[int], ways: Iterable[str] = ("mute", "deaf")) -> float:
        """Loses what these ends of connections send, what is sent to them, or both."""
        elements = ", ".join(map(str, ports))
        return self._run("".join(f"add element ip weir {way}_callers {{ {elements} }}\n"
                                 for way in ways))

    def hold_only(self, ports: list[int]) -> float:
        """As `hold_ports`, and ends every other partition."""
        self.hold_ports(ports)
        return self._run("flush set ip weir requests; flush set ip weir replies")

    def resend_after(self, milliseconds: int) -> None:
        """Sets TCP's least retransmission time, for connections that are made from now on."""
        for route in ("127.0.0.0/8", "127.0.0.1"):
            subprocess.run(["/bin/ip", "route", "change", "local", route, "dev", "lo", "table",
                            "local", "rto_min", f"{milliseconds}ms"], check=True)

    def heal(self) -> float:
        """Ends every partition. TCP resends what was lost when its own timers say so."""
        return self._run("; ".join(f"flush set ip weir {name}" for name in [
            "requests", "replies", "mute_callers", "deaf_callers"]))

    def dropped(self) -> int:
        """How many packets have been lost so far."""
        self._run("list counter ip weir dropped")
        listing = self._nft.nft_ctx_get_output_buffer(self._context)
        return int(re.findall(rb"packets (\d+)", listing)[-1])

    def _run(self, commands: str) -> float:
        if self._nft.nft_run_cmd_from_buffer(self._context, commands.encode()) != 0:
            raise RuntimeError(f"nftables refused: {commands}")
        return time.monotonic()


def _unshare() -> None:
    """Without the right to make a network, becomes root of a new user namespace first."""
    libc = ctypes.CDLL(None, use_errno=True)
    maps = {"setgroups": "deny", "uid_map": f"0 {os.geteuid()} 1", "gid_map": f"0 {os.getegid()} 1"}
    if libc.unshare(_CLONE_NEWNET) == 0:
        return
    try:
        if libc.unshare(_CLONE_NEWUSER | _CLONE_NEWNET) != 0:
            raise OSError(os.strerror(ctypes.get_errno()))
        for name, text in maps.items():
            Path("/proc/self", name).write_text(text)
    except OSError as error:
        raise NamespaceRefused(f"cannot make a network namespace: {error}") from None


def _additions(senders: list[Node], receivers: list[Node]) -> str:
    commands = ""
    for name, callers, listeners in [("requests", senders, receivers),
                                     ("replies", receivers, senders)]:
        pairs = [f"{source} . {port}" for caller in callers for source in _sources(caller)
                 for listener in listeners if listener["name"] != caller["name"]
                 for port in _ports(listener)]
        if pairs:
            commands += f"add element ip weir {name} {{ {', '.join(pairs)} }}\n"
    return commands


def _ports(node: Node) -> list[int]:
    """Metrics stay in reach, so that a test can watch a node that is cut off."""
    return [int(node[field].rsplit(":", 1)[1]) for field in ("address", "resp") if field in node]


def _sources(node: Node) -> list[IPv4Address]:
    """etcd connects to no node."""
    if node["role"] == "etcd":
        return []
    if node["role"] == "client":
        return [IPv4Address("127.0.0.1")]
    return [IPv4Address("127.1.0.0") + _ports(node)[0]]
