#!/usr/bin/env python3
"""Removes each rule of rules.toml in turn, and shows whether the simulator notices.

It edits and builds a temporary copy of the source. It fails if a rule goes unnoticed.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib

ROOT = pathlib.Path(__file__).resolve().parent.parent
FIRST_BATCH = 64
LAST_BATCH = 2048
# Only wrong states and wrong answers count. A stall is not evidence, as a changed build makes
# different runs of the same seeds, and any of those may be an unlucky one.
KINDS = {
    "stall": re.compile(r"stuck: |too many events|Alarm clock|.*must not fail so"),
    "audit": re.compile(r"audit: "),
    "crash": re.compile(r"Aborted|Segmentation fault"),
    "answer": re.compile(r""),
}


@dataclasses.dataclass
class Rule:
    name: str
    rule: str
    edits: list[list[str]]
    redundant: bool = False
    out_of_reach: bool = False
    scenario: str = ""

    def edited_files(self, root: pathlib.Path) -> dict[pathlib.Path, str]:
        texts = {root / file: (root / file).read_text() for file, _, _ in self.edits}
        for file, old, new in self.edits:
            if (count := texts[root / file].count(old)) != 1:
                sys.exit(f"rules.toml: [{self.name}] expects {old!r} once in {file}, not {count}")
            texts[root / file] = texts[root / file].replace(old, new)
        return texts


class Copy:
    """A copy of the source, with its build."""

    def __init__(self, folder: pathlib.Path, jobs: int) -> None:
        self.folder = folder
        self.jobs = jobs
        for name in "src", "include", "cmake", "packaging":
            shutil.copytree(ROOT / name, folder / name)
        shutil.copy(ROOT / "CMakeLists.txt", folder)
        launcher = "ccache" if shutil.which("ccache") else ""
        self._cmake("-B", "build", "-G", "Ninja", f"-DCMAKE_CXX_COMPILER_LAUNCHER={launcher}")

    def build_without(self, rule: Rule) -> pathlib.Path:
        edited = rule.edited_files(self.folder)
        originals = {path: path.read_text() for path in edited}
        for path, text in edited.items():
            path.write_text(text)
        target = "sim_test" if rule.scenario else "weir-sim"
        self._cmake("--build", "build", "--target", target, "--parallel", str(self.jobs))
        for path, text in originals.items():
            path.write_text(text)
        return (self.folder / "build" / target).rename(self.folder / f"{target}-{rule.name}")

    def _cmake(self, *arguments: str) -> None:
        cache = {"CCACHE_BASEDIR": str(self.folder), "CCACHE_NOHASHDIR": "1"}
        done = subprocess.run(["cmake", *arguments], cwd=self.folder, env=os.environ | cache,
                              capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stdout + done.stderr)


def kind_of(failure: str) -> str:
    # A run that stalled may have given a wrong answer too.
    last = failure.split("\n  and ")[-1]
    return next(kind for kind, pattern in KINDS.items() if pattern.match(last))


@dataclasses.dataclass
class Sweep:
    run_count: int
    failures: dict[int, str]
    digest: str  # Of all that was sent.


def sweep(program: pathlib.Path, first: int, count: int, jobs: int) -> Sweep:
    command = [str(program), f"--seed={first}", f"--seeds={count}", f"--jobs={jobs}"]
    output = subprocess.run(command, capture_output=True, text=True, errors="replace").stdout
    failures = re.findall(r"^seed (\d+) failed: (.*?)\n  replay: ", output, re.M | re.S)
    summary = re.search(r"^(\d+) seeds run, .* digest (\w+)", output, re.M)
    if summary is None:
        sys.exit(f"{' '.join(command)} did not finish:\n{output}")
    return Sweep(int(summary[1]), {int(seed): why for seed, why in failures}, summary[2])


def passes(program: pathlib.Path, seed: int) -> bool:
    return subprocess.run([program, f"--seed={seed}"], capture_output=True).returncode == 0


def try_scenario(rule: Rule, without: pathlib.Path) -> bool:
    command = [str(without), f"--gtest_filter=*.{rule.scenario}"]
    noticed = subprocess.run(command, capture_output=True).returncode != 0
    print(f"| `{rule.name}` | {rule.rule} | | scenario | {'fails' if noticed else '**missed**'} |",
          flush=True)
    return noticed


def try_rule(rule: Rule, without: pathlib.Path, intact: pathlib.Path,
             options: argparse.Namespace) -> bool:
    """Prints the rule's row of the table, and returns whether the result is as it should be."""
    if rule.scenario:
        return try_scenario(rule, without)
    kinds = collections.Counter[str]()
    noticed: list[int] = []
    unchanged = rule.redundant
    total, batch = 0, FIRST_BATCH
    while total < options.seeds and len(noticed) < options.failures:
        seeds = options.seed + total, max(2, min(batch, options.seeds - total))
        result = sweep(without, *seeds, options.jobs)
        unchanged = unchanged and sweep(intact, *seeds, options.jobs).digest == result.digest
        for seed, failure in sorted(result.failures.items()):
            if not passes(intact, seed):
                continue
            kinds[kind_of(failure)] += 1
            if kind_of(failure) != "stall":
                noticed.append(seed)
            if options.verbose:
                print(f"{rule.name}, seed {seed}: {failure.splitlines()[0]}", file=sys.stderr)
        total += result.run_count
        batch = min(2 * batch, LAST_BATCH)
    how = ", ".join(f"{count} {kind}" for kind, count in sorted(kinds.items()))
    first = noticed[0] if noticed else "no run changed" if unchanged else "**missed**"
    print(f"| `{rule.name}` | {rule.rule} | {len(noticed)} of {total:,} | {how} | {first} |",
          flush=True)
    return bool(noticed) or unchanged or rule.out_of_reach


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="RULE", help="default: all of them")
    parser.add_argument("--check", action="store_true", help="only check that the edits apply")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=10_000, help="at most so many for a rule")
    parser.add_argument("--failures", type=int, default=3, help="enough failures for a rule")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep", type=pathlib.Path, metavar="FOLDER",
                        help="copy the programs there, to replay their failures")
    parser.add_argument("--verbose", action="store_true", help="print each failure")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    table = tomllib.loads((ROOT / "scripts/rules.toml").read_text())
    if unknown := set(options.names) - set(table):
        sys.exit(f"rules.toml has no {', '.join(sorted(unknown))}")
    rules = [Rule(name, **table[name]) for name in options.names or table]
    for rule in rules:
        rule.edited_files(ROOT)
    if options.check:
        return 0

    missed = False
    with tempfile.TemporaryDirectory(prefix="weir-rules-") as folder:
        copy = Copy(pathlib.Path(folder), options.jobs)
        intact = copy.build_without(Rule("intact", "", []))
        print("| Name | Rule removed | Failing seeds | By kind | First |\n" + "| --- " * 5 + "|")
        # One rule's build overlaps with the sweeps of those before it.
        with concurrent.futures.ThreadPoolExecutor(1) as builder:
            for rule, without in zip(rules, builder.map(copy.build_without, rules)):
                if options.keep:
                    options.keep.mkdir(parents=True, exist_ok=True)
                    shutil.copy(without, options.keep)
                missed |= not try_rule(rule, without, intact, options)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
