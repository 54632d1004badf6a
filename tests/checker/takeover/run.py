"""One run on several coordinators."""

import contextlib
from dataclasses import dataclass, field
from pathlib import Path

from harness.client import Client
from tests.checker import report
from tests.checker import run as first
from tests.checker.command import Scenario
from tests.checker.record import Record
from tests.checker.several import await_every_end
from tests.checker.takeover.clients import Clients, uses_shell
from tests.checker.takeover.faults import KINDS, NEED_POSTGRES, Nemesis
from tests.checker.takeover.judge import CHECKS, resumed_in_mid_stream
from tests.checker.workload import JOINS


@dataclass
class Plan(first.Plan):
    queries: int = 500
    faults: int = 80
    kinds: list[str] = field(default_factory=lambda: list(KINDS))
    clients: int = 6
    workers: int = 4
    memory_mib: int = 256
    coordinators: int = 3
    #: Or `postgres`.
    catalog: str = "sqlite"

    def __post_init__(self) -> None:
        if self.catalog != "postgres":
            self.kinds = [name for name in self.kinds if name not in NEED_POSTGRES]


def run(plan: Plan, folder: Path) -> Record:
    data = JOINS.data()
    record = Record(JOINS.answers(data), plan.memory_mib << 20)
    options = {"allow": [data.folder], "coordinators": plan.coordinators, "catalog": plan.catalog}
    with first.stage(plan, KINDS, folder, **options) as cluster:
        with contextlib.closing(Client(cluster)) as client:
            JOINS.create_tables(client, data)
        own_files = first.files(cluster)
        first.play(plan, cluster, record, Clients(cluster, record, plan.seed), Nemesis)
        await_every_end(cluster)
        first.look_for_leftovers(cluster, record, lambda: first.files(cluster) - own_files)
        first.read_history(cluster, record)
    return record


def summary(record: Record) -> str:
    shells = [query for query in record.queries if uses_shell(query)]
    taken = sum(any(entry.takeovers for entry in query.entries) for query in shells)
    resumed = sum(resumed_in_mid_stream(query, record) for query in shells)
    return (
        f"{len(shells)} queries of the shell: {sum(bool(query.error) for query in shells)} failed, "
        f"{taken} were taken over, {resumed} in mid-stream, "
        f"{sum(len(query.entries) > 1 for query in shells)} were sent again\n"
        f"{report.summary(record)}"
    )


SCENARIO = Scenario(Plan, KINDS, run, CHECKS, summary)
