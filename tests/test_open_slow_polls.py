"""A C++ client that is polled seldom."""

import subprocess
from pathlib import Path

from cluster import WEIR
from open_bugs import open_bug, promise

PROGRAM = r"""
#include <weir/client.h>

#include <iostream>
#include <thread>

int main(int, char** argv) {
  const auto client = weir::Client::Create({.addresses = {argv[1]}});
  bool done = false;
  client->Put("key", "value", [&](weir::Status status) { done = status.ok(); });
  for (int poll = 0; poll < 8 && !done; ++poll) {
    client->Poll({});
    std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(argv[2])));
  }
  std::cout << done;
}
"""


@open_bug("a client that is polled less often than every 2 s never gets a connection")
def test_a_client_connects_however_seldom_it_is_polled(new_cluster, tmp_path):
    new_cluster.up(compute=1, compute_lanes=1)
    program = tmp_path / "program"
    subprocess.run(["g++", "-std=c++20", "-xc++", "-", "-I", Path(__file__).parents[1] / "include",
                    "-L", WEIR.parent, f"-Wl,-rpath,{WEIR.parent}", "-lweir", "-o", program],
                   input=PROGRAM, text=True, check=True)
    written = subprocess.check_output([program, new_cluster.node("compute-0")["address"], "2100"])
    promise(written == b"1", "the write was not acknowledged within eight polls")
