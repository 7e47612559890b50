"""A C++ client that is polled seldom."""

import pytest

from cpp_program import put


@pytest.mark.parametrize("flags", [{}, {"tls": True}], ids=["plain", "tls"])
def test_a_client_connects_however_seldom_it_is_polled(new_cluster, tmp_path, flags):
    cluster = new_cluster
    cluster.up(compute=1, compute_lanes=1, **flags)
    access = [cluster.credential("password"), cluster.tls / "ca.crt"] if flags else []
    assert put(tmp_path, [cluster.node("compute-0")["address"]], cluster.status()["cluster_id"],
               2100, *access) == "acknowledged"
