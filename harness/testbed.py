"""Many small machines on one large one, with links that can be made to fail. It needs root.

Each worker has a network namespace, a share of a core and a bandwidth of its own. Without the caps
a few workers could use the whole machine, and losing the others would cost no time. All hang on one
bridge, whose firewall cuts and slows the links. The coordinator is beside the bridge, with a
worker's bandwidth and no cap on its processor. Workers differ in speed, and can be made to pay for
their traffic with processor time (see network_cost.py).
"""

import argparse
import contextlib
import dataclasses
import os
import random
import re
import signal
import subprocess
import threading
import urllib.request
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import namespaces, network_cost, paths
from harness.cluster import Cluster, Node, wait_until
from harness.namespaces import Namespace, run
from harness.network_cost import Tariff

_COORDINATOR = "198.18.255.254"
_WORKER_HTTP = "127.0.0.1:7002"
#: Short, so that a worker that has used up its share is not taken for a silent one.
_PERIOD_MICROSECONDS = 20_000
_LEAST_QUOTA_MICROSECONDS = 1_000
_CGROUPS = Path("/sys/fs/cgroup")
_STARTING_SECONDS = 300

#: Pairs in `late` lose all packets for three seconds from the first that they send.
_FIREWALL = """
table bridge links {
    set cut { type ipv4_addr . ipv4_addr; }
    set slow { type ipv4_addr . ipv4_addr; }
    set late { type ipv4_addr . ipv4_addr; }
    set rates { type ipv4_addr . ipv4_addr; flags dynamic; size 65535; }
    set tried { type ipv4_addr . ipv4_addr; flags dynamic; size 65535; }
    set opening { type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 3s; size 65535; }
    chain forward {
        type filter hook forward priority 0
        LINK @cut drop
        LINK @slow add @rates { LINK limit rate over 100 kbytes/second } drop
        LINK @late LINK != @tried add @tried { LINK } add @opening { LINK }
        LINK @opening drop
    }
}
""".replace("LINK", "ip saddr . ip daddr")


@dataclass(frozen=True)
class Shape:
    workers: int = 16
    #: Of the average worker.
    cores: float = 0.1
    mbit_per_second: float = 100
    #: The fastest worker is this many times as fast as the slowest.
    spread: float = 2
    workers_a_zone: int = 8
    memory: str = "512MiB"
    #: The processor time that a worker pays for a byte, which doubles at `doubling_peers`.
    nanoseconds_a_byte: float = 0
    doubling_peers: float = 900
    seed: int = 1

    def add_flags(self, parser: argparse.ArgumentParser) -> None:
        """One for each field, with this shape's value as its default."""
        for field in dataclasses.fields(self):
            flag = f"--{field.name.replace('_', '-')}"
            parser.add_argument(flag, type=field.type, default=getattr(self, field.name))

    @classmethod
    def from_flags(cls, options: argparse.Namespace) -> "Shape":
        return cls(**{it.name: getattr(options, it.name) for it in dataclasses.fields(cls)})


class Machine:
    """What one worker runs on."""

    def __init__(self, number: int, speed: float, shape: Shape, group: Path, hub: Namespace):
        self.address = f"198.18.{number // 250}.{number % 250 + 1}"
        self.zone = f"zone-{number // shape.workers_a_zone}"
        self.group = group / str(number)
        self.port, self._hub = f"port{number}", hub
        self._cores, self._mbit = shape.cores * speed, shape.mbit_per_second * speed
        self.share: float | None = None
        self._quota: tuple[int | None, int] | None = None
        self._setting_quota = threading.Lock()
        self.group.mkdir()
        with namespaces.private():
            self.namespace = Namespace()
            _ip(
                f"link add name eth0 type veth peer name {self.port} netns {hub.path}",
                f"address add {self.address}/16 dev eth0",
                "link set eth0 up",
            )
        _ip(f"link set {self.port} master hub up")

    def cap(self, processor: float | None = 1, bandwidth: float | None = 1) -> None:
        """To these parts of its usual speeds. `None` lifts a cap."""
        self.share = self._cores * processor if processor else None
        self.withhold(0)
        mbit = self._mbit * bandwidth if bandwidth else 10_000
        _limit(self.port, mbit)
        with self.namespace.entered():
            _limit("eth0", mbit)

    def withhold(self, part: float) -> None:
        """Leaves the worker its share of the processor, less this part of it."""
        with self._setting_quota:
            left = (self.share or self._cores) * (1 - part)
            period = max(_PERIOD_MICROSECONDS, round(_LEAST_QUOTA_MICROSECONDS / left) + 1)
            quota = round(left * period) if self.share else None
            # Each write refills the group's allowance, so an unchanged quota is not written.
            if self._quota == (quota, period):
                return
            self._quota = quota, period
            if (self.group / "cpu.max").exists():
                (self.group / "cpu.max").write_text(f"{quota or 'max'} {period}")
            else:
                (self.group / "cpu.cfs_period_us").write_text(str(period))
                (self.group / "cpu.cfs_quota_us").write_text(str(quota or -1))

    def counts(self) -> dict[str, float]:
        """The worker's metrics, and `sent_bytes`. A worker that is down has none."""
        with self.namespace.entered(), contextlib.suppress(OSError):
            with urllib.request.urlopen(f"http://{_WORKER_HTTP}/metrics", timeout=30) as page:
                found = re.findall(r"^pivotwell_worker_(\S+) (\S+)$", page.read().decode(), re.M)
            devices = Path("/proc/thread-self/net/dev").read_text()
            sent = devices.partition("eth0:")[2].split()[8]
            return {name: float(value) for name, value in [*found, ("sent_bytes", sent)]}
        return {}


class TestBed(Cluster):
    """A cluster on such machines, for the length of a `with` block in one thread."""

    __test__ = False

    def __init__(self, folder: Path, shape: Shape, allow: Iterable[Path] = ()):
        super().__init__(folder, catalog="sqlite")
        self.shape = shape
        self.machines: dict[str, Machine] = {}
        self._common = ["--certificates", str(folder / "certificates")]
        self._common += [word for path in allow for word in ("--allow-path", str(path))]
        self._undo = contextlib.ExitStack()

    def __exit__(self, *_: object) -> None:
        self._leave_report()
        self._undo.close()

    def start(self) -> None:
        with contextlib.ExitStack() as undo:
            self.folder.mkdir(parents=True, exist_ok=True)
            run([str(paths.PROGRAM), "certificates", "--dir", str(self.folder / "certificates")])
            undo.enter_context(namespaces.private())
            hub = undo.enter_context(contextlib.closing(Namespace()))
            _ip("link add name hub up type bridge", f"address add {_COORDINATOR}/16 dev hub")
            _limit("hub", self.shape.mbit_per_second)
            run(["nft", "-f", "-"], _FIREWALL)
            group = undo.enter_context(_cgroup(self.shape.workers))
            undo.callback(self.stop)
            self._start_coordinator()
            rng = random.Random(self.shape.seed)
            for number in range(self.shape.workers):
                speed = self.shape.spread ** (rng.random() - 0.5)
                machine = Machine(number, speed, self.shape, group, hub)
                undo.callback(machine.namespace.close)
                self._start_worker(f"worker-{number}", machine)
            self.await_workers()
            if self.shape.nanoseconds_a_byte:
                tariff = Tariff(self.shape.nanoseconds_a_byte, self.shape.doubling_peers)
                undo.enter_context(network_cost.charged(list(self.machines.values()), tariff))
            self._undo = undo.pop_all()

    def await_workers(self) -> None:
        wanted = self.shape.workers
        wait_until(lambda: self.active_workers() == wanted, "the workers", _STARTING_SECONDS)

    def restart(self, node: Node, empty_disk: bool = False) -> subprocess.Popen[bytes]:
        machine = self.machines.get(node.name)
        with machine.namespace.entered() if machine else contextlib.nullcontext():
            return super().restart(node, empty_disk)

    def drain(self, node: Node) -> None:
        """Asks a worker to end, as a service manager does. It may take long to."""
        node._signal(signal.SIGTERM)

    @contextlib.contextmanager
    def links(self, state: str, pairs: Iterable[tuple[Node, Node]]) -> Iterator[None]:
        """Makes the way from each first worker to the second `cut`, `slow` or `late`."""
        named = [" . ".join(self.machines[it.name].address for it in pair) for pair in pairs]
        elements = "".join(f"add element bridge links {state} {{ {it} }}\n" for it in named)
        run(["nft", "-f", "-"], elements)
        try:
            yield
        finally:
            sets = [state, "rates", "tried", "opening"]
            run(["nft", "-f", "-"], "".join(f"flush set bridge links {it}\n" for it in sets))

    def _start_coordinator(self) -> None:
        self.addresses = {"sql": "127.0.0.1:5433", "http": "127.0.0.1:5435"}
        flags = ["--catalog", str(self.folder / "catalog.db")]
        self._start("coordinator", "coordinator-0", f"{_COORDINATOR}:5436", flags)

    def _start_worker(self, name: str, machine: Machine) -> None:
        self.machines[name] = machine
        flags = ["--coordinator", self.coordinator.address, "--http", _WORKER_HTTP, "--slots", "1"]
        flags += ["--memory", self.shape.memory]
        # In the environment, so that a program that knows no zones can be compared.
        joining = f'echo $$ > {machine.group}/cgroup.procs; PIVOTWELL_ZONE={machine.zone} exec "$@"'
        with machine.namespace.entered():
            self._start(
                "worker", name, f"{machine.address}:7001", flags, ["sh", "-c", joining, "-"]
            )

    def _start(
        self, role: str, name: str, address: str, flags: list[str], before: Iterable[str] = ()
    ) -> None:
        command = [*before, str(paths.PROGRAM), role, "--name", name, "--listen", address]
        command += ["--dir", str(self.folder / name), *flags, *self._common]
        pid = self._spawn(command).pid
        self.nodes.append(Node(name, role, pid, address, self.folder / name, command))


@contextlib.contextmanager
def _cgroup(workers: int) -> Iterator[Path]:
    """An empty group, whose children can be capped in processor.

    It weighs as much as one process for each worker. By default a whole group weighs as much as one
    process, and on a busy machine the workers would get far less than their caps.
    """
    is_unified = (_CGROUPS / "cgroup.controllers").exists()
    group = (_CGROUPS if is_unified else _CGROUPS / "cpu") / f"pivotwell-testbed-{os.getpid()}"
    group.mkdir()
    try:
        if is_unified:
            (group / "cgroup.subtree_control").write_text("+cpu")
            (group / "cpu.weight").write_text(str(min(100 * workers, 10_000)))
        else:
            (group / "cpu.shares").write_text(str(1024 * workers))
        yield group
    finally:
        for child in filter(Path.is_dir, list(group.iterdir())):
            _remove_once_empty(child)
        group.rmdir()


def _remove_once_empty(group: Path) -> None:
    wait_until(lambda: not (group / "cgroup.procs").read_text(), "a worker to end")
    group.rmdir()


def _ip(*commands: str) -> None:
    run(["ip", "-batch", "-"], "\n".join(commands) + "\n")


def _limit(device: str, mbit_per_second: float) -> None:
    limit = f"tbf rate {mbit_per_second:.2f}mbit burst 128k latency 100ms"
    run(["tc", "qdisc", "replace", "dev", device, "root", *limit.split()])
