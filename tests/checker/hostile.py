"""The first scenario, with one more client whose statements exhaust, crash or hold up workers.

The others are judged as ever, so none may fail for it. The workers' memory is read every 10 ms,
since a worker that restarts itself loses its `VmHWM`. `sinh` is replaced by one that crashes.
"""

import itertools
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import psycopg

from harness import paths
from harness.bystander import MemoryWatch
from harness.cluster import wait_until
from tests.checker import clients, history, report
from tests.checker import run as first
from tests.checker.command import Scenario
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, died_with_coordinator, errors_follow_rows, named_faults
from tests.checker.record import Fault, Query, Record

_PAUSE_SECONDS = 1
_TIMED_OUT = "57014"
_TEXT = "repeat('x', 100000 + id::int)"
_MANY = "generate_series(1, 100000000) g(v)"


class Attack(NamedTuple):
    sql: str
    #: The SQLSTATEs in which the docs let it end.
    ends: tuple[str, ...]


def _sinh(how: int, end: str) -> Attack:
    """See `broken_sinh.c` for the ways."""
    return Attack(f"SELECT max(sinh(greatest({how}, -v))) FROM {_MANY}", (end,))


ATTACKS = {
    "huge_text": Attack(
        f"SELECT max(length(replace({_TEXT}, 'x', {_TEXT}))) FROM depots_true", ("53200",)
    ),
    "huge_state": Attack(
        "SELECT approx_percentile_cont(0.5, 100000000000000) WITHIN GROUP (ORDER BY id) "
        "FROM depots_true",
        ("53200",),
    ),
    "huge_group": Attack(
        "SELECT length(string_agg(repeat(label, 20), ',')) FROM parcels_true", ("53200",)
    ),
    "huge_constant": Attack(
        "SELECT length(replace(repeat('x', 40000), 'x', repeat('y', 40000)))", ("53200", "54001")
    ),
    "long_calls": Attack(
        "SELECT min(levenshtein(repeat('ab', 200000 + v::int % 2), repeat('b', 400000))) "
        f"FROM {_MANY}",
        (_TIMED_OUT,),
    ),
    "abort": _sinh(1, "XX000"),
    "overflow": _sinh(2, "54001"),
    "illegal_access": _sinh(3, "XX000"),
}


class Clients(clients.Clients):
    """The first thread that calls `work` is the hostile one."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._threads = itertools.count()

    def work(self) -> None:
        if next(self._threads):
            return super().work()
        with MemoryWatch(self._cluster.workers) as watch:
            self._attack()
            first.await_workers(self._cluster)
        peaks = self._record.memory_peak_bytes
        peaks |= {name: max(peak, peaks.get(name, 0)) for name, peak in watch.peaks.items()}

    def _attack(self) -> None:
        """In rounds that each have every attack. The first is finished even if the run is over."""
        rng, sent = random.Random(f"{self._seed} attacks"), self._record.hostile
        while not self.stop.is_set() or not sent:
            for name in rng.sample(list(ATTACKS), len(ATTACKS)):
                wait_until(self._reachable, "a coordinator", history.PATIENCE_SECONDS)
                query = Query(f"hostile-{len(sent)}", name, ATTACKS[name].sql, {"adaptive": "on"})
                clients.attempt(self._cluster, query, lambda line, it=query: _send(line, it))
                sent.append(query)
                if name == "illegal_access":
                    self._count_as_kills(query)
                if self.stop.wait(_PAUSE_SECONDS) and len(sent) >= len(ATTACKS):
                    return

    def _count_as_kills(self, query: Query) -> None:
        """The docs call it a failure like a kill, of every worker that it strikes."""
        workers = [worker.name for worker in self._cluster.workers]
        fault = Fault(query.case, workers, began_at=query.sent_at, ended_at=query.ended_at)
        self._record.faults.append(fault)


def _send(connection: psycopg.Connection, query: Query) -> None:
    if _TIMED_OUT in ATTACKS[query.case].ends:
        connection.execute("SET statement_timeout = '2s'")
    query.rows = connection.execute(query.sql).fetchall()


@dataclass
class Plan(first.Plan):
    queries: int = 500
    faults: int = 60
    clients: int = 5


def run(plan: Plan, folder: Path) -> Record:
    library, source = folder / "broken.so", paths.ROOT / "tests" / "broken_sinh.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-O0", "-o", library, source], check=True)
    return first.run(plan, folder, clients_type=Clients, environment={"LD_PRELOAD": str(library)})


def attacks_end_as_documented(record: Record) -> Iterator[str]:
    for query in record.hostile:
        is_documented = query.error and query.error.sqlstate in ATTACKS[query.case].ends
        if query.hung or not (is_documented or died_with_coordinator(query, record)):
            yield f"{query} ended with {query.error}, under {named_faults(query, record)}"


def attacks_hit(record: Record) -> Iterator[str]:
    if record.own_restarts <= 0:
        yield "no worker restarted itself"


def summary(record: Record) -> str:
    ends = Counter(f"{it.case} {it.error and it.error.sqlstate}" for it in record.hostile)
    return (
        f"{len(record.hostile)} hostile statements: {dict(sorted(ends.items()))}\n"
        f"workers restarted themselves {record.own_restarts} times\n{report.summary(record)}"
    )


SCENARIO = Scenario(
    Plan, KINDS, run, [*CHECKS, errors_follow_rows, attacks_end_as_documented, attacks_hit], summary
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.hostile", __doc__))
