"""A user's program, built against the library."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

import pytest

from cluster import WEIR
from sanitizers import SANITIZED

TESTS = Path(__file__).parent


def build(name: str, folder: Path, sources: Path = TESTS) -> Path:
    """Builds NAME.cc in the folder."""
    if SANITIZED:
        pytest.skip("sanitizer builds have no library")
    program = folder / name
    subprocess.run(["g++", "-std=c++20", sources / f"{name}.cc", "-I", TESTS.parent / "include",
                    "-L", WEIR.parent, f"-Wl,-rpath,{WEIR.parent}", "-lweir", "-o", program],
                   check=True)
    return program


def put(folder: Path, addresses: Sequence[str], cluster_id: str, gap_ms: int = 1,
        password: str = "", ca_file: Path | str = "") -> str:
    """Writes "key", and returns "acknowledged" or the reason why not."""
    program = build("put", folder)
    return subprocess.check_output(
        [program, str(gap_ms), cluster_id, password, ca_file, *addresses], text=True, timeout=60)
