"""The first scenario with 200 running queries, on workers that have the memory for a few.

Queries must take turns for that memory and for the disks. None may fail for lack of either.
"""

import sys
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from tests.checker import clients, history
from tests.checker import run as first
from tests.checker.command import Scenario
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, errors_follow_rows
from tests.checker.record import Record
from tests.checker.workload import JOINS

RUNNING = 200
#: Their answers are short, or else the clients would take longer to read them than the cluster.
_CASES = ("mark", "wide_totals", "three_tables", "long_keys", "top")
SUMMARIES = replace(JOINS, cases={name: JOINS.cases[name] for name in _CASES})


class Clients(clients.Clients):
    """They share one name, which may have all the places."""

    def __init__(self, cluster, *arguments):
        super().__init__(cluster, *arguments)
        with history.connect(cluster) as line:
            line.execute(f"ALTER USER ALL SET pivotwell.max_running = {RUNNING}")


def crowd_hit(record: Record) -> Iterator[str]:
    entries = [entry for query in record.queries for entry in query.entries]
    spans = [(it.submitted_at, it.finished_at) for it in entries if it.finished_at]
    most = max(sum(began <= at < ended for began, ended in spans) for at, _ in spans)
    if most < RUNNING:
        yield f"at most {most} queries were open at once"


@dataclass
class Plan(first.Plan):
    queries: int = 1000
    faults: int = 30
    clients: int = RUNNING + RUNNING // 2
    memory_mib: int = 256


def run(plan: Plan, folder: Path) -> Record:
    return first.run(plan, folder, SUMMARIES, Clients)


SCENARIO = Scenario(Plan, KINDS, run, [*CHECKS, errors_follow_rows, crowd_hit])

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.crowd", __doc__))
