"""Stops single threads of a node, as a scheduler that starves them would."""

import contextlib
import ctypes
import os
from pathlib import Path
from typing import Iterator

_DETACH, _SEIZE, _INTERRUPT, _WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000


class TracingRefused(Exception):
    """This machine does not let this user stop another process's thread."""


@contextlib.contextmanager
def stalled(pid: int, prefix: str) -> Iterator[None]:
    """The threads whose names start so stand still throughout the block."""
    threads = [int(path.parent.name) for path in Path(f"/proc/{pid}/task").glob("*/comm")
               if path.read_text().startswith(prefix)]
    assert threads
    ptrace = ctypes.CDLL(None, use_errno=True).ptrace
    with contextlib.ExitStack() as stack:
        for thread in threads:
            if ptrace(_SEIZE, thread, None, None) != 0:
                raise TracingRefused(f"cannot stop a thread: {os.strerror(ctypes.get_errno())}")
            stack.callback(ptrace, _DETACH, thread, None, None)
            assert ptrace(_INTERRUPT, thread, None, None) == 0
            os.waitpid(thread, _WAIT_FOR_THREADS)
        yield
