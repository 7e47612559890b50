"""A user's program, built against the library. Sanitizer builds have none."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from cluster import WEIR

TESTS = Path(__file__).parent


def put(folder: Path, addresses: Sequence[str], gap_ms: int = 1, password: str = "",
        ca_file: Path | str = "") -> str:
    """Writes "key", and returns "acknowledged" or the reason why not."""
    program = folder / "put"
    subprocess.run(["g++", "-std=c++20", TESTS / "put.cc", "-I", TESTS.parent / "include",
                    "-L", WEIR.parent, f"-Wl,-rpath,{WEIR.parent}", "-lweir", "-o", program],
                   check=True)
    return subprocess.check_output([program, str(gap_ms), password, ca_file, *addresses],
                                   text=True, timeout=60)
