"""A known issue of large reads."""

import subprocess

from cpp_program import build
from greedy import MIB
from open_bugs import open_bug, promise


@open_bug("a large MGET on a slow link overflows its own queue at the owner", race=True)
def test_a_lone_large_multi_get_is_served_however_slowly_it_is_taken(shared_cluster, tmp_path):
    shared_cluster.patient().set("large", bytes(MIB))
    words = [build("slow_multi_get", tmp_path), shared_cluster.node("compute-0")["address"],
             shared_cluster.status()["cluster_id"]]
    ending = subprocess.check_output(words, text=True, timeout=120)
    promise(ending == "OK", ending)
