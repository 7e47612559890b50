"""A copy whose rows differ from its peers' is replaced, and its values reach nobody."""

import contextlib
import os
import re
import signal
from pathlib import Path

from admin import everything, write
from journal_folders import freeze
from waiting import wait_until

RIGHT, WRONG = b"1000777333", b"9000777333"
MAPPING_SIZE_MAX = 1 << 29  # Beyond it lies only what allocators and sanitizers reserve.


def flip_bits(pid):
    """As bad RAM would."""
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(edge, 16) for edge in span.split("-"))
            if rights.startswith("rw") and end - start <= MAPPING_SIZE_MAX:
                with contextlib.suppress(OSError):
                    for found in re.finditer(RIGHT, os.pread(memory.fileno(), end - start, start)):
                        os.pwrite(memory.fileno(), WRONG, start + found.start())


def test_a_copy_with_a_flipped_bit_is_replaced_and_its_node_is_named(new_cluster):
    def is_outvoted():
        # The scrub's flush may take a row out of memory before its bit flips.
        row = {b"cash%d" % len(rows): RIGHT}
        write(cluster.patient(), row)
        rows.update(row)
        freeze(cluster, "memory-0")
        flip_bits(cluster.node("memory-0")["pid"])
        cluster.kill("memory-0", signal.SIGCONT)
        passed = count("weir_owner_comparisons_total") + 2
        wait_until(lambda: count("weir_owner_comparisons_total") >= passed)
        return count("weir_owner_differences_total") > 0

    def count(metric):
        return cluster.metrics("compute-0")[metric]

    cluster, rows = new_cluster, {}
    cluster.up(compute=1, memory_args="--scrub-period=2s")
    wait_until(lambda: count("weir_owner_comparisons_total") > 0)  # Each copy is now a witness.
    wait_until(is_outvoted)
    cluster.wait_healthy()
    assert "memory-0 has had wrong rows" in str(cluster.status()["problems"])
    for name in "memory-1", "memory-2":
        cluster.kill(name, signal.SIGTERM)
        assert everything(cluster.patient()) == rows
        cluster.start(name)
        cluster.wait_healthy()
