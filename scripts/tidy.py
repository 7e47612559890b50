#!/usr/bin/python3
"""tidy.py BUILD_FOLDER JOBS FILE...

Runs clang-tidy on those source files, and for a header on the source file of its name. A pass is
remembered under a hash of all that it depends on, in a cache that the user's checkouts share.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TOP = Path(__file__).resolve().parents[1]
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "weir-tidy"
# The analyzer's deep mode would double the time. Debian's std::stable_sort calls a deprecated
# function, which clang blames on every user.
TIDY = ["clang-tidy-22", "--quiet", *(f"--extra-arg={word}" for word in (
    "-Wno-deprecated-declarations", "-Xclang", "-analyzer-config", "-Xclang", "mode=shallow"))]


@functools.cache
def digest(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def inputs(database: Path, jobs: int) -> dict[str, list[str]]:
    """The files that each source file includes, after itself."""
    scan = subprocess.check_output(["clang-scan-deps-22", f"--compilation-database={database}",
                                    "--format=experimental-full", "-j", str(jobs)])
    return {command["input-file"]: command["file-deps"]
            for unit in json.loads(scan)["translation-units"] for command in unit["commands"]}


def main(folder: Path, jobs: int, files: list[Path]) -> int:
    database = folder / "compile_commands.json"
    wanted = {str(file.resolve().with_suffix(".cc")) for file in files}
    read = inputs(database, jobs)
    settings = [*TIDY, digest(f"/usr/bin/{TIDY[0]}"), digest(str(TOP / ".clang-tidy"))]
    unchecked = {}
    for entry in json.loads(database.read_text()):
        if (source := entry["file"]) in wanted:
            words = [*settings, entry["command"], *(path + digest(path) for path in read[source])]
            name = hashlib.sha256("\n".join(words).replace(str(TOP), "").encode()).hexdigest()
            if not (PASSES / name).exists():
                unchecked[PASSES / name] = source

    def check(mark: Path) -> bool:
        done = subprocess.run([*TIDY, "-p", folder, unchecked[mark]], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if done.returncode == 0:
            mark.touch()
        else:
            print(f"FAILED {unchecked[mark]}\n{done.stdout}", flush=True)
        return done.returncode == 0

    print(f"{len(unchecked)} files have not passed before", flush=True)
    PASSES.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(jobs) as pool:
        passes = list(pool.map(check, unchecked))
    return 0 if all(passes) else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]), [*map(Path, sys.argv[3:])]))
