"""The archive of scripts/package, in a root folder that holds nothing else."""

import os
import subprocess
from pathlib import Path

import pytest

from cluster import WEIR

UNSHARE = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]


def test_the_archive_runs_a_cluster_with_nothing_installed(new_cluster):
    if b"san.so" in subprocess.check_output(["ldd", WEIR]):
        pytest.skip("sanitizer builds are not packaged")
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("mount namespaces are forbidden here")

    root = new_cluster.dir.parent
    subprocess.run([Path(__file__).parents[1] / "scripts/package"], check=True,
                   env={**os.environ, "BUILD_DIR": str(WEIR.parent), "DIST_DIR": str(root)})
    for folder in ("opt", "proc", "dev"):
        (root / folder).mkdir()
    [archive] = root.glob("weir-*.tar.gz")
    subprocess.run(["tar", "-xf", archive, "-C", root / "opt", "--strip-components=1"], check=True)
    archive.unlink()
    assert (root / "opt/licenses/etcd-server").is_file()

    inside = ("mount --rbind /proc proc && mount --rbind /dev dev && "
              'exec /usr/sbin/chroot . /opt/bin/weir "$@"')
    subprocess.run([*UNSHARE, "sh", "-c", inside, "sh", "local", "up", "--dir=/cluster",
                    f"--base-port={new_cluster.base_port}", "--pool-size=64MiB"],
                   cwd=root, check=True)
    assert new_cluster.redis(0).set("key", "value")
    assert new_cluster.redis(1).get("key") == b"value"
    for node, name in (("etcd-0", "etcd"), ("memory-0", "weir")):
        assert Path(f"/proc/{new_cluster.node(node)['pid']}/comm").read_text() == name + "\n"
    assert "Stopped" in new_cluster.run("local", "down").stdout
