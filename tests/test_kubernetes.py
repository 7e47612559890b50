"""The commands of packaging/kubernetes, as processes whose addresses change."""

import contextlib
import http.client
import itertools
import os
import random
import re
import ssl
import subprocess
from pathlib import Path

import pytest
import yaml

from cluster import CRASH, WEIR, reserve_ports
from patience import Patient
from test_package import UNSHARE
from waiting import wait_until

TOP = Path(__file__).parents[1]
OBJECTS = [one for path in sorted(TOP.glob("packaging/kubernetes/*.yaml"))
           for one in yaml.safe_load_all(path.read_text())]
SETS = {one["metadata"]["name"]: one["spec"] for one in OBJECTS if one["kind"] == "StatefulSet"}
PODS = [f"{name}-{index}" for name, spec in SETS.items() for index in range(spec["replicas"])]


def spec_of(pod):
    return SETS[pod.rpartition("-")[0]]["template"]["spec"]


def block(page, word):
    """The page's shell commands that have the word."""
    blocks = re.findall(r"```sh\n(.*?)```", (TOP / "docs" / page).read_text(), re.DOTALL)
    return next(text for text in blocks if word in text)


class Kubelet:
    """Gives each pod an address on loopback, a name in /etc/hosts, and its volumes' folders."""

    def __init__(self, folder, stack):
        self.folder, self.stack, self.processes, self.addresses = folder, stack, {}, {}
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.hosts, self.numbers = folder / "hosts", itertools.count(1)
        self.hosts.write_text("")
        self.secrets = folder / "etc/weir/secrets"

    def mount_secrets(self, files):
        """As links into a folder of their version, with the manifests' mode."""
        volume, = (one for one in spec_of(PODS[0])["volumes"] if one["name"] == "secrets")
        version = self.secrets / f"..{next(self.numbers)}"
        version.mkdir(parents=True)
        for name, text in files.items():
            (version / name).write_text(text)
            (version / name).chmod(volume["secret"]["defaultMode"])
            with contextlib.suppress(FileExistsError):
                (self.secrets / name).symlink_to(f"..data/{name}")
        (self.secrets / "..data_tmp").symlink_to(version.name)
        (self.secrets / "..data_tmp").rename(self.secrets / "..data")

    def placed(self, text, pod=""):
        return (text.replace("/etc/weir", f"{self.folder}/etc/weir")
                .replace("/var/lib/weir", f"{self.folder}/{pod}"))

    def command(self, words, pod=""):
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        return [*UNSHARE, "sh", "-c", script, self.hosts, WEIR,
                *(self.placed(word, pod) for word in words)]

    def start(self, pod):
        self.addresses[pod] = f"{self.network}.{next(self.numbers)}"
        container, = spec_of(pod)["containers"]
        fields = {"metadata.name": pod, "metadata.namespace": "trips",
                  "status.podIP": self.addresses[pod]}
        variables = {one["name"]: fields[one["valueFrom"]["fieldRef"]["fieldPath"]]
                     for one in container["env"]}
        words = [re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], word)
                 for word in container["args"]]
        (self.folder / pod).mkdir(exist_ok=True)
        with open(self.folder / f"{pod}.log", "a") as log:
            process = self.stack.enter_context(
                subprocess.Popen(self.command(words, pod), stderr=log))
        self.stack.callback(process.kill)
        self.processes[pod] = process

    def stop(self, pod):
        self.processes[pod].terminate()
        assert self.processes[pod].wait(spec_of(pod)["terminationGracePeriodSeconds"]) == 0

    def publish(self):
        lines = [f"{address} {pod}.{SETS[pod.rpartition('-')[0]]['serviceName']}.trips.svc\n"
                 for pod, address in self.addresses.items()]
        with open(self.hosts, "r+") as hosts:
            hosts.write("".join(lines).ljust(4096))

    def probe(self, pod):
        assert self.processes[pod].poll() is None, (self.folder / f"{pod}.log").read_text()
        container, = spec_of(pod)["containers"]
        get = container["readinessProbe"]["httpGet"]
        port, = (one["containerPort"] for one in container["ports"] if one["name"] == get["port"])
        assert get["scheme"] == "HTTPS"
        page = http.client.HTTPSConnection(self.addresses[pod], port, timeout=5,
                                           context=ssl._create_unverified_context())
        with contextlib.suppress(OSError), contextlib.closing(page):
            page.request("GET", get["path"])
            return page.getresponse().read().decode()
        return ""

    def run(self, *words):
        return subprocess.run(self.command([*words, "--config=/etc/weir/settings/cluster.conf"]),
                              timeout=300).returncode

    def redis(self, pod, password):
        return Patient(self.addresses[pod], 6379, password=password, ssl=True, socket_timeout=60,
                       ssl_ca_certs=str(self.secrets / "weir-ca.crt"))


@pytest.fixture
def kubelet(tmp_path):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this machine gives no mount namespace")
    port, reservation = reserve_ports()
    url = f"https://127.0.0.1:{port}"
    create = block("containers.md", "create secret")
    script = block("security.md", "authority()").replace("10.0.0.1", "127.0.0.1")
    subprocess.run(["bash", "-ec", script + create.partition("kubectl")[0]], cwd=tmp_path,
                   check=True, capture_output=True)
    (tmp_path / "secret").write_text(os.urandom(16).hex())
    (tmp_path / "password").write_text("first")
    with reservation, contextlib.ExitStack() as stack:
        etcd = stack.enter_context(subprocess.Popen(
            ["etcd", f"--listen-client-urls={url}", f"--advertise-client-urls={url}",
             f"--listen-peer-urls=http://127.0.0.1:{port + 1}", "--cert-file=etcd-0.crt",
             "--key-file=etcd-0.key", "--trusted-ca-file=etcd-ca.crt", "--client-cert-auth"],
            cwd=tmp_path, stderr=subprocess.DEVNULL))
        stack.callback(etcd.kill)
        made = Kubelet(tmp_path, stack)
        made.files = {name: (tmp_path / name).read_text()
                      for name in re.findall(r"--from-file=(\S+)", create)}
        made.mount_secrets(made.files)
        settings, = (one["data"]["cluster.conf"] for one in OBJECTS if one["kind"] == "ConfigMap")
        (tmp_path / "etc/weir/settings").mkdir()
        (tmp_path / "etc/weir/settings/cluster.conf").write_text(
            made.placed(settings).replace("https://etcd.example.com:2379", url))
        yield made
    for log in tmp_path.glob("*.log"):
        assert not CRASH.search(log.read_text()), log.read_text()


def test_a_rolling_restart_can_trust_the_probes(kubelet):
    # Kubernetes would start a node again that had given up on etcd.
    wait_until(lambda: kubelet.run("init") == 0, timeout=120)
    for pod in PODS:
        kubelet.start(pod)
    kubelet.publish()
    assert kubelet.run("status", "--wait=2min") == 0
    written = []
    for pod in reversed(PODS):
        kubelet.stop(pod)
        through = "weir-compute-1" if pod == "weir-compute-0" else "weir-compute-0"
        assert kubelet.redis(through, "first").set(pod, "while it was away")
        written.append(pod)
        kubelet.start(pod)
        # Its name still leads to the last address.
        wait_until(lambda: "not reached" in kubelet.probe(pod))
        kubelet.publish()
        wait_until(lambda: kubelet.probe(pod) == "Ready\n")

    kubelet.mount_secrets(kubelet.files | {"password": "first\nalso: second"})
    wait_until(lambda: "--password-file" in (kubelet.folder / "weir-compute-0.log").read_text())
    assert kubelet.redis("weir-compute-0", "second").exists(*written) == len(PODS)


def test_the_budgets_leave_room_and_the_image_is_of_this_release():
    version = subprocess.check_output([WEIR, "--version"], text=True).split()[1]
    for spec in SETS.values():
        container, = spec["template"]["spec"]["containers"]
        budget, = re.findall(r"--memory-budget=(\d+)GiB", " ".join(container["args"]))
        assert int(budget) <= int(container["resources"]["limits"]["memory"][:-2]) * 7 / 8
        assert container["image"] == f"weir:{version}"
