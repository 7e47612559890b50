"""What waits in the kernel for a process that is not reading."""

from pathlib import Path


def unread_bytes(address: str) -> dict[int, int]:
    """For the connections to a local IPv4 HOST:PORT that hold any, by the caller's port."""
    port, unread = int(address.split(":")[1]), {}
    for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]:
        _, local, remote, state, queues = line.split()[:5]
        listening = state == "0A"
        if _second(local) == port and not listening and _second(queues) > 0:
            unread[_second(remote)] = _second(queues)
    return unread


def _second(pair: str) -> int:
    return int(pair.split(":")[1], 16)
