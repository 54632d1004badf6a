"""One run: a cluster, its clients and a nemesis, and then a last look at what remains."""

import contextlib
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

import psycopg

from harness import namespaces
from harness.client import Client
from harness.cluster import Cluster, RemoteCluster, wait_until
from tests.checker import history, network
from tests.checker.clients import Clients
from tests.checker.faults import KINDS, OTHER_DISK, Kind
from tests.checker.judge import COVERAGE, Check, judge
from tests.checker.nemesis import Nemesis, note_memory
from tests.checker.record import Record
from tests.checker.workload import JOINS, Workload

_MEMORY_READING_SECONDS = 0.1
_CLEANING_SECONDS = 60
#: The rarest case is met by one fault in five, so these all miss it once in 600,000 runs.
_MOST_FURTHER_FAULTS = 60


@dataclass
class Plan:
    """A run lasts until it has had at least this many queries and faults, and has met its cases."""

    queries: int = 2000
    faults: int = 300
    seed: int = 1
    kinds: list[str] = field(default_factory=lambda: list(KINDS))
    longest_fault_seconds: float = 30
    clients: int = 4
    workers: int = 5
    slots: int = 1
    #: So little that exchanges go to disk, joins spill and broadcasts are refused.
    memory_mib: int = 192
    #: What will judge the run. Those that are `COVERAGE` say which cases it must meet.
    checks: list[Check] = field(default_factory=list, repr=False)


def run(
    plan: Plan, folder: Path, workload: Workload = JOINS, clients_type=Clients, **options
) -> Record:
    data = workload.data()
    with stage(plan, KINDS, folder, allow=[data.folder], **options) as cluster:
        with contextlib.closing(Client(cluster)) as client:
            record = Record(workload.prepare(client, data), plan.memory_mib << 20)
        own_files = files(cluster)
        clients = clients_type(cluster, record, plan.seed, workload)
        play(plan, cluster, record, clients, Nemesis)
        look_for_leftovers(cluster, record, lambda: files(cluster) - own_files)
        read_history(cluster, record)
    return record


@contextlib.contextmanager
def stage(plan: Plan, kinds: dict[str, Kind], folder: Path, **options) -> Iterator[Cluster]:
    """A cluster whose workers have all joined, and which the plan's faults can strike."""
    partitions = any(kinds[name].partition for name in plan.kinds)
    options |= {"workers": plan.workers, "slots": plan.slots, "memory": f"{plan.memory_mib}MiB"}
    with (
        namespaces.private() if partitions else contextlib.nullcontext(),
        Cluster(folder, **options) as cluster,
    ):
        if partitions:
            network.tell_apart(cluster)
        await_workers(cluster)
        yield cluster


def await_workers(cluster: Cluster) -> None:
    doors = [RemoteCluster(node.doors["sql"]) for node in cluster.coordinators]
    count = len(cluster.workers)
    wait_until(lambda: all(len(history.workers(door)) == count for door in doors), "the workers")


def play(plan: Plan, cluster: Cluster, record: Record, clients, foe: type[Nemesis]) -> None:
    nemesis = foe(cluster, record, clients, plan.longest_fault_seconds)

    def due(fault: int) -> bool:
        return len(record.queries) * plan.faults >= fault * plan.queries

    def watch_memory() -> None:
        while not clients.stop.wait(_MEMORY_READING_SECONDS):
            note_memory(record, cluster)

    with ThreadPoolExecutor(plan.clients + 1) as threads:
        jobs = [threads.submit(job) for job in [watch_memory] + [clients.work] * plan.clients]
        for job in jobs:
            job.add_done_callback(lambda _: clients.stop.set())
        try:
            nemesis.rage(plan.seed, plan.kinds, plan.faults, due)
            while len(record.queries) < plan.queries and not clients.stop.wait(0.05):
                nemesis.revive_the_dead()
            for further in range(0, _MOST_FURTHER_FAULTS * bool(plan.faults), 2):
                if clients.stop.is_set() or _has_met_its_cases(plan, cluster, record):
                    break
                nemesis.rage(f"{plan.seed} {further}", plan.kinds, 2, lambda _: True)
        finally:
            clients.stop.set()
    for job in jobs:
        job.result()
    nemesis.revive_the_dead()


def _has_met_its_cases(plan: Plan, cluster: Cluster, record: Record) -> bool:
    """A seed fixes the faults, but not what they strike. Call it while every node is well."""
    if not (checks := [check for check in plan.checks if check in COVERAGE]):
        return True
    ended = list(record.queries)
    try:
        entries = history.entries(cluster)
    except psycopg.OperationalError:
        return False
    so_far = replace(record, queries=[replace(it, entries=entries[it.tag]) for it in ended])
    return not judge(so_far, checks)


def files(cluster: Cluster) -> set[Path]:
    return {path for node in cluster.nodes for path in node.dir.rglob("*") if path.is_file()}


def look_for_leftovers(cluster: Cluster, record: Record, strays: Callable[[], set[Path]]) -> None:
    def leftovers() -> list[str]:
        tasks = history.workers(cluster)
        return [f"{file} is still there" for file in strays()] + [
            f"{worker.name} has {tasks.get(worker.name, 'no place for')} tasks"
            for worker in cluster.workers
            if tasks.get(worker.name) != 0
        ]

    deadline = time.monotonic() + _CLEANING_SECONDS
    while (found := leftovers()) and time.monotonic() < deadline:
        time.sleep(0.1)
    record.leftovers = found


def read_history(cluster: Cluster, record: Record) -> None:
    entries = history.entries(cluster)
    for query in record.queries:
        query.entries = entries[query.tag]
    record.pivots_kept = set(history.pivots(cluster))
    tables = history.select(cluster, "SELECT name FROM system.tables")
    record.tables_kept = {row["name"] for row in tables}
    note_memory(record, cluster)
    restarts = max(record.own_restarts, cluster.own_restarts()[0])
    record.own_restarts = max(restarts - new_disks(cluster, record), 0)


def new_disks(cluster: Cluster, record: Record) -> int:
    """A worker that a fault gave a copy of another's disk restarts once, to become a new one."""
    logs = cluster.log.read_text() + "".join(map(cluster.log_of, cluster.workers))
    copies = sum(fault.detail == OTHER_DISK for fault in record.faults)
    return min(logs.count("it starts again as a new disk"), copies)
