"""A cluster on this machine, one process a node, and the faults that can befall a node.

The cluster runs in a process group of its own, so that no node outlives `stop`. Its ports are held
until the `with` block ends, so that a node can be restarted after `stop` too.
"""

import collections
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.request
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

from harness import paths, ports
from harness.postgres import Postgres

_PATIENCE_SECONDS = 60
_SLOWED_TURN_SECONDS = 0.01
_REPORTED_LOGS = 10
_REPORTED_LINES = 20
_REPORTED_BYTES = 6000
#: With `postgres`, every cluster that is not told otherwise gets a server for its catalog.
_CATALOG = os.environ.get("PIVOTWELL_TEST_CATALOG", "sqlite")
#: If set, every cluster has a gateway, and its `sql` address is the gateway's.
_THROUGH_GATEWAY = bool(os.environ.get("PIVOTWELL_TEST_GATEWAY"))
#: Every commit still leaves a version, and a test can wait for old files to go.
_BRIEF_RETENTION = {"PIVOTWELL_RETENTION": "1 millisecond"}


def wait_until(condition: Callable[[], object], what: str, seconds: float = _PATIENCE_SECONDS):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.02)
    return value


def _start_of(pid: int) -> str | None:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    except (FileNotFoundError, ProcessLookupError):
        return None


def _move_sqlite(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    for path in source.glob("catalog.db*"):
        path.rename(target / path.name)


def _end_of(log: Path) -> str:
    try:
        with log.open("rb") as file:
            file.seek(max(log.stat().st_size - _REPORTED_BYTES, 0))
            return "\n".join(file.read().decode(errors="replace").splitlines()[-_REPORTED_LINES:])
    except OSError:
        return ""


def processor_seconds_of(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


@dataclass
class Node:
    """One entry of `cluster.json`."""

    name: str
    role: str
    pid: int
    address: str
    dir: Path
    command: list[str]
    #: The group id that it is restarted under, by which a firewall can know its connections.
    group: int | None = None
    #: Of a coordinator: its `sql`, `flight` and `http` addresses.
    doors: dict[str, str] = field(default_factory=dict)
    #: How many processes it has been started as. A restart of its own keeps the process.
    starts: int = 0

    def __post_init__(self) -> None:
        self.runs_as(self.pid)

    def runs_as(self, pid: int) -> None:
        """Once it has ended, its pid may go to a stranger's thread, which began later."""
        self.pid, self._started = pid, _start_of(pid)
        self.starts += 1

    @property
    def _has_its_pid(self) -> bool:
        return _start_of(self.pid) in (self._started, None)

    def _signal(self, number: int) -> None:
        if not self._has_its_pid:
            raise ProcessLookupError(f"{self.name} has ended")
        os.kill(self.pid, number)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)
        wait_until(lambda: not self.alive, f"{self.name} to die")

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def pause_fully(self) -> None:
        """Returns once every thread has stopped, which takes a while on a busy machine."""

        def has_stopped() -> bool:
            stats = Path(f"/proc/{self.pid}/task").glob("*/stat")
            try:
                return all(it.read_text().rpartition(")")[2].split()[0] == "T" for it in stats)
            except OSError:
                return False

        self.pause()
        wait_until(has_stopped, f"{self.name} to stop")

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    @contextlib.contextmanager
    def slowed(self, factor: float) -> Iterator[None]:
        """Lets it run for one part in `factor` of the time, in turns too short to be missed."""
        done = threading.Event()

        def take_turns() -> None:
            while not done.wait(_SLOWED_TURN_SECONDS):
                self.pause()
                done.wait(_SLOWED_TURN_SECONDS * (factor - 1))
                self.resume()

        thread = threading.Thread(target=take_turns)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    @property
    def alive(self) -> bool:
        # A killed process keeps its sockets until its last thread has gone.
        status = self._status()
        return bool(status) and (not status["State"].startswith("Z") or status["Threads"] != "1")

    @property
    def peak_memory_bytes(self) -> int:
        return int(self._status()["VmHWM"].removesuffix(" kB")) * 1024

    @property
    def peak_before_own_restart(self) -> int | None:
        """`None` unless this process has replaced its own program, which hands the peak on."""
        with contextlib.suppress(OSError):
            for variable in Path(f"/proc/{self.pid}/environ").read_bytes().split(b"\0"):
                name, _, value = variable.partition(b"=")
                if name == b"PIVOTWELL_EARLIER_PEAK" and self._has_its_pid:
                    return int(value)
        return None

    @property
    def processor_seconds(self) -> float:
        return processor_seconds_of(self.pid)

    @property
    def sandboxes(self) -> list[int]:
        """The pids of the processes in which a coordinator runs statements."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                parent = parent_of(int(process.name))
                if parent == self.pid and b"sandbox" in (process / "cmdline").read_bytes():
                    found.append(int(process.name))
        return found

    def _status(self) -> dict[str, str]:
        try:
            lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        except (FileNotFoundError, ProcessLookupError):
            return {}
        if not self._has_its_pid:
            return {}
        return {key: value.strip() for key, _, value in (line.partition(":") for line in lines)}


@dataclass
class RemoteCluster:
    """A cluster that somebody else runs. A password comes from `PGPASSWORD`."""

    address: str

    def connect(self, **options) -> psycopg.Connection:
        url = f"postgresql://{os.environ.get('PGUSER', 'analyst')}@{self.address}/pivotwell"
        return psycopg.connect(url, **{"autocommit": True, **options})


class Cluster:
    """Runs `pivotwell cluster` for the length of a `with` block. It may be started again."""

    #: Those that have been started, and whose blocks have yet to end.
    in_use: "weakref.WeakSet[Cluster]" = weakref.WeakSet()
    #: Each `report` is from just before a block ended.
    last_reports: collections.deque[str] = collections.deque(maxlen=3)

    def __init__(
        self,
        folder: Path,
        allow: Iterable[Path | str] = (),
        workers: int = 4,
        slots: int = 2,
        memory: str = "4GiB",
        disk: str | None = None,
        environment: dict[str, str] | None = None,
        coordinators: int = 1,
        gateways: int = 0,
        catalog: str = _CATALOG,
        flags: Iterable[str] = (),
        program: Path | str = paths.PROGRAM,
    ):
        self.folder = folder
        self.log = folder / "cluster.log"
        self.nodes: list[Node] = []
        self.addresses: dict[str, str] = {}
        self._command = [program, "cluster", "--dir", folder, "--port", "0"]
        self._command += ["--workers", str(workers), "--worker-slots", str(slots)]
        self._command += ["--worker-memory", memory] + (["--worker-disk", disk] if disk else [])
        self._command += ["--coordinators", str(coordinators), *flags]
        if gateways := gateways or int(_THROUGH_GATEWAY and program == paths.PROGRAM):
            self._command += ["--gateways", str(gateways)]
        self.postgres = Postgres() if catalog == "postgres" else None
        if self.postgres:
            self._command += ["--catalog", self.postgres.url]
        for path in allow:
            self._command += ["--allow-path", path]
        self._environment = os.environ | _BRIEF_RETENTION | (environment or {})
        self._processes: list[subprocess.Popen] = []
        self._ports: dict[str, socket.socket] = {}
        self._unheld: set[str] = set()

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *_) -> None:
        self._leave_report()
        self.stop()
        while self._ports:
            self._ports.popitem()[1].close()
        if self.postgres:
            self.postgres.close()

    def start(self) -> None:
        manifest = self.folder / "cluster.json"
        self.folder.mkdir(parents=True, exist_ok=True)
        manifest.unlink(missing_ok=True)
        process = self._spawn(self._command)
        try:
            wait_until(lambda: manifest.exists() or process.poll() is not None, "the cluster")
            if process.returncode is not None:
                raise RuntimeError(f"the cluster did not start:\n{self.log.read_text()}")
        except BaseException:
            self.stop()
            raise
        described = json.loads(manifest.read_text())
        self.nodes = []
        for n in described.pop("nodes"):
            node = Node(n["name"], n["role"], n["pid"], n["address"], Path(n["dir"]), n["command"])
            node.doors = {door: n[door] for door in described if door in n}
            self.nodes.append(node)
        self.addresses = described
        listening = {it for node in self.nodes for it in [node.address, *node.doors.values()]}
        self._ports |= ports.shared_with(process.pid, listening)
        self._unheld = listening - self._ports.keys()
        if _THROUGH_GATEWAY:
            described["sql"] = described.get("gateway", described["sql"])

    def stop(self) -> None:
        for process in self._processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGCONT)
            process.terminate()
        for process in self._processes:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=15)
            with contextlib.suppress(ProcessLookupError):
                if process.returncode is None or _start_of(process.pid) is None:
                    os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        self._processes = []
        # Where the sockets could not be shared, this is the first moment at which to bind others.
        while self._unheld:
            address = self._unheld.pop()
            with contextlib.suppress(OSError):
                self._ports[address] = ports.reserve(address)

    def restart(self, node: Node, empty_disk: bool = False) -> subprocess.Popen:
        """Starts a node again, first killing it if it lives. It may not be ready on return."""
        if node.alive:
            node.kill()
        if empty_disk:
            shutil.rmtree(node.dir)
            node.dir.mkdir()
        process = self._spawn(node.command, node.group)
        node.runs_as(process.pid)
        return process

    @property
    def catalog(self) -> str:
        """As `--catalog` names it."""
        return self.postgres.url if self.postgres else str(self.folder / "catalog.db")

    def set_catalog_aside(self, name: str) -> None:
        """Leaves the stopped cluster with no catalog."""
        if self.postgres:
            self.postgres.administer(
                f"ALTER DATABASE postgres RENAME TO {name}", "CREATE DATABASE postgres"
            )
        else:
            _move_sqlite(self.folder, self.folder.with_name(f"{name}-catalog"))

    def put_catalog_back(self, name: str) -> None:
        """The cluster must have none."""
        if self.postgres:
            self.postgres.administer(
                "DROP DATABASE postgres", f"ALTER DATABASE {name} RENAME TO postgres"
            )
        else:
            _move_sqlite(self.folder.with_name(f"{name}-catalog"), self.folder)

    def log_of(self, node: Node) -> str:
        return (self.folder / "logs" / f"{node.name}.log").read_text()

    def report(self) -> str:
        """Which nodes have ended, and the ends of the logs, theirs first."""
        codes = {process.pid: process.poll() for process in self._processes}
        ended = [node for node in self.nodes if not node.alive]
        lines = [f"{self.folder}: {len(ended)} of {len(self.nodes)} nodes have ended"]
        for node in ended:
            code = codes.get(node.pid)
            lines.append(f"{node.name} has ended" + ("" if code is None else f" with {code}"))
        names = dict.fromkeys(node.name for node in ended + self.nodes)
        # A node that `restart` has started writes to the first.
        logs = [self.log, *(self.folder / "logs" / f"{name}.log" for name in names)]
        for log in logs[:_REPORTED_LOGS]:
            if end := _end_of(log):
                lines += [f"==> {log.name}", end]
        return "\n".join(lines)

    def own_restarts(self) -> tuple[int, int]:
        """How often workers have restarted themselves, and how often they were told to for wear.

        The first may be too low, since a worker that is killed as it starts logs nothing.
        """
        logs = self.log.read_text() + "".join(map(self.log_of, self.workers))
        restarts = logs.count("the worker is ready") - sum(it.starts for it in self.workers)
        return max(restarts, 0), logs.count("restarting, to be rid of")

    @property
    def coordinator(self) -> Node:
        return self.nodes[0]

    @property
    def coordinators(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "coordinator"]

    @property
    def gateways(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "gateway"]

    def active_workers(self, coordinator: Node | None = None) -> int | None:
        """As its `/health` counts them, if it answers."""
        address = (coordinator.doors if coordinator else self.addresses)["http"]
        try:
            with urllib.request.urlopen(f"http://{address}/health", timeout=1) as health:
                return json.load(health)["active_workers"]
        except OSError:
            return None

    @property
    def workers(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "worker"]

    @property
    def url(self) -> str:
        """For `psql` and other libpq clients."""
        return f"postgresql://analyst@{self.addresses['sql']}/pivotwell"

    def connect(self, coordinator: Node | None = None, **options) -> psycopg.Connection:
        address = (coordinator.doors if coordinator else self.addresses)["sql"]
        url = f"postgresql://analyst@{address}/pivotwell"
        return psycopg.connect(url, **{"autocommit": True, **options})

    def _leave_report(self) -> None:
        Cluster.in_use.discard(self)
        Cluster.last_reports.append(self.report())

    def _spawn(self, command: list, group: int | None = None) -> subprocess.Popen:
        Cluster.in_use.add(self)
        with self.log.open("a") as log:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=group,
                env=self._environment,
            )
        self._processes.append(process)
        return process
