"""What scripts/package and `cmake --install` make, used as docs/install.md says."""

import os
import re
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster import WEIR, wait_until
from conftest import managed_cluster
from links import dead_links
from patience import Patient
from sanitizers import SANITIZED

TOP = Path(__file__).parents[1]
UNSHARE = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]


def run(*words, **options):
    return subprocess.check_output(words, text=True, timeout=600, **options)


def blocks(page, language):
    return re.findall(f"```{language}\n(.*?)```", page.read_text(), re.DOTALL)


[LEDGER] = blocks(TOP / "examples/README.md", "text")


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    """Weir three times over: in deb/usr, in archive/opt and in prefix."""
    if SANITIZED:
        pytest.skip("sanitizer builds are not packaged")
    home = tmp_path_factory.mktemp("package") / "with space"
    run(TOP / "scripts/package",
        env={**os.environ, "BUILD_DIR": str(WEIR.parent), "DIST_DIR": str(home)})
    [deb], [archive] = home.glob("weir_*.deb"), home.glob("weir-*.tar.gz")
    run("dpkg-deb", "--raw-extract", deb, home / "deb")
    (home / "archive/opt").mkdir(parents=True)
    run("tar", "-xf", archive, "-C", home / "archive/opt", "--strip-components=1")
    run("cmake", "--install", WEIR.parent, "--component", "Unspecified",
        "--prefix", home / "prefix")
    yield home
    run("rm", "-r", home)


@pytest.fixture(scope="module")
def served(home):
    """A cluster of the .deb's program, with what its checked load leaves behind."""
    weir = home / "deb/usr/bin/weir"
    with managed_cluster(home.parent / "cluster") as cluster:
        run(weir, "local", "up", "--dir", cluster.dir, "--pool-size=64MiB",
            f"--base-port={cluster.base_port}", "--compute-lanes=1", "--memory-lanes=1")
        run(weir, "bench", "--dir", cluster.dir, "--keys=10000", "--rate=500", "--duration=1s",
            "--settle=0s")
        yield cluster


def arguments_for(cluster):
    """Of the C++ programs."""
    return [cluster.node("compute-0")["address"], cluster.status()["cluster_id"]]


def build_example(prefix):
    source = next(prefix.glob("**/examples/cpp"))
    folder = prefix / "example-build"
    run("cmake", "-G", "Ninja", "-S", source, "-B", folder, f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", folder)
    assert f"{prefix}/lib/libweir.so" in run("ldd", folder / "trip_ledger")
    return folder / "trip_ledger"


def test_the_archive_runs_a_cluster_with_nothing_installed(home, new_cluster):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("mount namespaces are forbidden here")

    root = new_cluster.dir.parent
    for folder in ("opt", "proc", "dev"):
        (root / folder).mkdir()
    assert (home / "archive/opt/licenses/etcd-server").is_file()

    inside = ('mount --bind "$0" opt && mount --rbind /proc proc && mount --rbind /dev dev && '
              'exec /usr/sbin/chroot . /opt/bin/weir "$@"')
    run(*UNSHARE, "sh", "-c", inside, home / "archive/opt", "local", "up", "--dir=/cluster",
        f"--base-port={new_cluster.base_port}", "--pool-size=64MiB", cwd=root)
    assert new_cluster.patient(0).set("key", "value")
    assert new_cluster.patient(1).get("key") == b"value"
    for node, name in (("etcd-0", "etcd"), ("memory-0", "weir")):
        assert Path(f"/proc/{new_cluster.node(node)['pid']}/comm").read_text() == name + "\n"
    assert "Stopped" in new_cluster.run("local", "down").stdout


def test_the_archive_lends_a_program_every_library_but_the_runtime(home, served):
    program = build_example(home / "archive/opt")
    loaded = dict(re.findall(r"(\S+)\.so\S* => (.*) \(", run("ldd", program)))
    foreign = {name for name, path in loaded.items() if not path.startswith(str(home))}
    assert foreign == {"libc", "libm", "libgcc_s", "libstdc++"}
    assert run(program, *arguments_for(served)) == LEDGER


def test_the_examples_outlast_a_lost_quorum(home, served):
    node = served.node("compute-0")
    script = home / "deb/usr/share/doc/weir/examples/python/trip_ledger.py"
    for words in ([build_example(home / "deb/usr"), *arguments_for(served)],
                  [sys.executable, script, node["resp"]]):
        with ExitStack() as thaw:
            for name in ("memory-0", "memory-1"):
                served.kill(name, signal.SIGSTOP)
                thaw.callback(served.kill, name, signal.SIGCONT)
            example = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                       text=True)
            complaint = example.stderr.readline()
        assert complaint.startswith("trying again")
        assert example.communicate(timeout=300)[0] == LEDGER
        assert example.returncode == 0


def test_an_installed_prefix_builds_the_manuals_program(home, served):
    [program] = blocks(TOP / "docs/cpp-client.md", "cpp")
    [project] = blocks(TOP / "docs/cpp-client.md", "cmake")
    (home / "main.cc").write_text(program)
    (home / "CMakeLists.txt").write_text(project)
    run("cmake", "-G", "Ninja", "-B", "build", f"-DCMAKE_PREFIX_PATH={home}/prefix", cwd=home)
    run("cmake", "--build", "build", cwd=home)
    # It gives up if its write is refused.
    output = wait_until(lambda: run(home / "build/app", *arguments_for(served)))
    assert "ledger/{trip:42}fare 18.50\n" in output
    assert run(home / "prefix/bin/weir", "--version") == run(WEIR, "--version")

    exported = run("nm", "-DC", "--defined-only", home / "prefix/lib/libweir.so").splitlines()
    assert all(" weir::Client::" in line for line in exported)


def test_dpkg_owns_no_data_and_keeps_edited_settings(home):
    control = home / "deb/DEBIAN"
    assert not (home / "deb/var").exists()
    assert set((control / "conffiles").read_text().split()) == {
        f"/etc/weir/{file.name}" for file in (home / "deb/etc/weir").iterdir()}


def test_every_install_has_the_alert_rules(home):
    rules = (TOP / "monitoring/alerts.yml").read_text()
    for prefix in ("deb/usr", "archive/opt", "prefix"):
        assert (home / prefix / "share/weir/alerts.yml").read_text() == rules


def start_unit(home, role, stack, **settings):
    """Sets lines of the shipped settings, and does as systemd would with the unit."""
    root = home / "deb"
    config = root / f"etc/weir/{role}.conf"
    text = config.read_text()
    flags = run(WEIR, role, "--help")
    for name in re.findall(r"^#?([a-z-]+) = ", text, re.MULTILINE):
        assert f"--{name} " in flags
    for name, value in settings.items():
        name = name.replace("_", "-")
        text, count = re.subn(f"^#?{name} = .*", f"{name} = {value}", text, flags=re.MULTILINE)
        assert count == 1
    config.write_text(text)

    unit = root / f"lib/systemd/system/weir-{role}.service"
    words = re.search("ExecStart=(.*)", unit.read_text())[1].split()
    words = [f"{root}{word}" if word.startswith("/") else word for word in words]
    unit.write_text(unit.read_text().replace("=/usr/bin/weir", f'="{words[0]}"'))
    assert unit.name not in run("systemd-analyze", "verify", unit, stderr=subprocess.STDOUT)

    notices = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    notices.bind("")
    notices.settimeout(120)
    env = {**os.environ, "NOTIFY_SOCKET": "@" + notices.getsockname()[1:].decode()}
    node = stack.enter_context(subprocess.Popen(words, env=env))
    stack.callback(node.terminate)
    assert notices.recv(100) == b"READY=1"
    return node


def test_the_units_join_a_cluster(home, served):
    common = {"etcd_endpoints": served.node("etcd-0")["address"], "listen": "127.0.0.1:0",
              "metrics": "127.0.0.1:0"}
    port = served.base_port + 50
    with ExitStack() as stack:
        nodes = [
            start_unit(home, "memory", stack, name="m", data_dir=home / "var/lib/weir/memory",
                       pool_size="64MiB", **common),
            start_unit(home, "compute", stack, name="c", resp=f"127.0.0.1:{port}", **common),
            start_unit(home, "proxy", stack, nodes=served.node("compute-0")["address"],
                       cluster_id=served.status()["cluster_id"], resp=f"127.0.0.1:{port + 1}",
                       metrics="127.0.0.1:0")]
        assert Patient("127.0.0.1", port).set("unit", "works")
        assert served.patient().get("unit") == b"works"
        assert Patient("127.0.0.1", port + 1).get("unit") == b"works"
        wait_until(lambda: {"m", "c"} <= {n["name"] for n in served.status()["nodes"] if n["up"]})
    assert [node.returncode for node in nodes] == [0, 0, 0]


def test_an_upgrade_keeps_the_library_of_older_programs_until_weir_is_removed(home, tmp_path):
    old, root, stubs = tmp_path / "old", tmp_path / "root", tmp_path / "stubs"
    for folder in (old / "DEBIAN", old / "usr/lib", root / "var/lib/dpkg", stubs):
        folder.mkdir(parents=True, mode=0o755)
    (old / "DEBIAN/control").write_text(
        "Package: weir\nVersion: 0.3.0\nArchitecture: all\nMaintainer: x\nDescription: x\n")
    (old / "usr/lib/libweir.so.0.3").write_text("old")
    run("dpkg-deb", "--build", old)
    # The package's scripts must leave this machine alone.
    for program in ("adduser", "systemctl", "deb-systemd-invoke"):
        (stubs / program).symlink_to("/bin/true")

    def dpkg(*words):
        run("dpkg", f"--root={root}", f"--log={tmp_path}/log",
            "--force-depends,not-root,script-chrootless", *words,
            env={"PATH": f"{stubs}:/usr/sbin:/usr/bin:/sbin:/bin"})

    [new], library = home.glob("weir_*.deb"), root / "usr/lib/libweir.so.0.3"
    install_old = ("--install", tmp_path / "old.deb")
    for step in (install_old, ("--unpack", new), ("--configure", "weir"), install_old,
                 ("--install", new), ("--install", new)):
        dpkg(*step)
        assert library.read_text() == "old"
    assert (root / "var/lib/dpkg/diversions").read_text() == ""
    dpkg("--remove", "weir")
    assert not list(root.glob("usr/lib/libweir*"))


def test_no_link_in_an_installed_manual_is_dead(home):
    for top in (home / "deb/usr/share/doc/weir", home / "archive/opt"):
        assert not dead_links([top / "README.md", *top.glob("docs/**/*.md")])
