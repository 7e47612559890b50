"""Puts a small library of this folder into the programs that this process starts from now on."""

import os
import subprocess
from pathlib import Path


def preload(name: str, folder: Path) -> None:
    """Builds NAME.cc in the folder."""
    source, library = Path(__file__).with_name(f"{name}.cc"), folder / f"{name}.so"
    subprocess.run(["g++", "-shared", "-fPIC", "-o", library, source], check=True)
    for variable, entry in [("LD_PRELOAD", library), ("ASAN_OPTIONS", "verify_asan_link_order=0")]:
        os.environ[variable] = f"{os.environ.get(variable, '')}:{entry}".lstrip(":")
