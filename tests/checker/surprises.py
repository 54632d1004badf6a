"""The first scenario's faults and judge, while joins pivot on what they count as they run.

Most queries may take no sample and have no chaos. They join in chains, stars and cycles, and some
read a `TABLESAMPLE`. Which rows that takes is asked once, before any fault and without adapting.
DuckDB answers the rest from those.
"""

import random
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import pyarrow

from harness.client import Client
from harness.datasets import DataSet
from harness.oracle import Oracle
from tests.checker import run as first
from tests.checker.command import Scenario
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, coverage, errors_follow_rows
from tests.checker.record import Answer, Query, Record
from tests.checker.workload import Case, Workload

_SAMPLES = {
    "by_rows": "TABLESAMPLE BERNOULLI (20) REPEATABLE (7)",
    "by_blocks": "TABLESAMPLE SYSTEM (30) REPEATABLE (7)",
}
#: These keep a run of broadcast joins together, so that each row chooses its order.
_MULTIWAY = {"join_order": "written", "join_strategy": "broadcast", "divergence_threshold": 1e12}

_LEGS = "JOIN {legs} l ON e.leg = l.leg"
_FITS = "JOIN {depots} d ON l.depot = d.id AND l.load < d.cap"
_PATHS = "{follows} a JOIN {follows} b ON a.dst = b.src"

_CASES = {
    "chain": Case(f"SELECT e.id, e.label, l.id, d.region FROM {{events}} e {_LEGS} {_FITS}"),
    "outer_chain": Case(
        "SELECT d.region, count(*), count(l.id), sum(e.id) FROM {events} e "
        f"LEFT {_LEGS} LEFT {_FITS} GROUP BY d.region"
    ),
    "computed": Case(
        "SELECT x.gap, x.tag, d.region FROM (SELECT e.id - l.id AS gap, upper(e.label) AS tag, "
        f"l.depot, l.load FROM {{events}} e {_LEGS}) x "
        "JOIN {depots} d ON x.depot = d.id AND x.load < d.cap WHERE d.region < 9"
    ),
    "guarded": Case(
        f"SELECT count(*), sum(e.id) FROM {{events}} e {_LEGS} {_FITS} AND e.id % d.cap < 2"
    ),
    "unmatched": Case(
        f"SELECT e.id, l.id FROM {{events}} e {_LEGS} LEFT JOIN {{follows}} f "
        "ON e.driver = f.src AND f.dst < 200 JOIN {depots} d ON e.depot = d.id AND l.load < d.cap "
        "WHERE f.src IS NULL"
    ),
    "star": Case(
        f"SELECT d.region, count(*), sum(e.id % 1009 * f.dst) FROM {{events}} e {_LEGS} "
        "JOIN {follows} f ON e.driver = f.src AND f.dst < 300 "
        "JOIN {depots} d ON e.depot = d.id AND d.region < 5 GROUP BY d.region"
    ),
    "semi_and_anti": Case(
        f"SELECT e.id, l.id FROM {{events}} e {_LEGS} "
        "WHERE EXISTS (SELECT 1 FROM {depots} d WHERE d.id = e.depot AND l.load < d.cap) "
        "AND NOT EXISTS (SELECT 1 FROM {follows} f WHERE f.src = e.driver AND f.dst = l.depot)"
    ),
    "triangles": Case(
        f"SELECT a.src, b.src, c.src FROM {_PATHS} "
        "JOIN {follows} c ON b.dst = c.src AND c.dst = a.src"
    ),
    "squares": Case(
        f"SELECT count(*), sum(b.src * c.src), sum(z.src) FROM {_PATHS} JOIN {{follows}} c "
        "ON b.dst = c.src JOIN {follows} z ON c.dst = z.src AND z.dst = a.src "
        "WHERE a.src BETWEEN 1900 AND 2100"
    ),
    "cycle_of_tables": Case(
        f"SELECT e.id, l.id FROM {{events}} e {_LEGS} "
        "JOIN {follows} f ON f.src = e.driver AND f.dst = l.depot"
    ),
    "sampled_rows": Case(f"SELECT e.id, e.label, l.id FROM {{by_rows}} {_LEGS} {_FITS}"),
    "sampled_blocks": Case(
        "SELECT e.id, w.driver FROM {by_blocks} JOIN {events} w ON e.label = w.label "
        "WHERE e.depot < 300"
    ),
    # Whatever it takes, it must take again when a slice is computed again.
    "sampled_without_a_seed": Case(
        "WITH s AS (SELECT id, label FROM {events} TABLESAMPLE BERNOULLI (30)) "
        "SELECT count(*) > 200000, count(*) - count(a.id + b.id) "
        "FROM s a FULL JOIN s b ON a.label = b.label"
    ),
}


class Surprises(Workload):
    def draw(self, seed: int, number: int) -> Query:
        query, rng = super().draw(seed, number), random.Random(f"{seed} surprise {number}")
        query.settings["sampling"] = rng.choice(["off", "off", "off", "on"])
        query.settings["pivot_chaos"] *= rng.choice([0, 0, 1])
        query.settings |= rng.choice([{}, {}, {"join_order": "written"}, _MULTIWAY])
        return query

    def spell(self, tables: dict[str, str]) -> dict[str, str]:
        return tables | {name: f"{tables['events']} e {how}" for name, how in _SAMPLES.items()}

    def prepare(self, client: Client, data: DataSet) -> dict[str, Answer]:
        self.create_tables(client, data)
        true = self.spell({table: f"{table}_true" for table in self.tables})
        plan = client.run(f"EXPLAIN ANALYZE {_CASES['star'].sql.format(**true)}", **_MULTIWAY)
        assert "in any order" in str(plan.rows), "no join is multiway"

        oracle = Oracle(data.tables)
        names = {table: table for table in self.tables}
        for name in _SAMPLES:
            taken = client.run(f"SELECT id FROM {true[name]}", adaptive="off").rows
            assert taken, f"{name} is empty"
            oracle.db.register(name, pyarrow.table({"id": [id for (id,) in taken]}))
            names[name] = f"(SELECT * FROM events SEMI JOIN {name} USING (id)) e"
        found = {"sampled_without_a_seed": Answer([(True, 0)], 1)}
        for name in self.cases.keys() - found.keys():
            rows = oracle.db.execute(self.cases[name].sql.format(**names)).fetchall()
            found[name] = Answer(rows, len(rows))
        oracle.close()
        return found


@coverage
def counts_cause_pivots(record: Record) -> Iterator[str]:
    """A run has shown nothing unless counts alone made a join pivot after a part of it had run."""
    if not any(
        pivot.slices_kept
        for query in record.queries
        if query.settings["sampling"] == "off" and not query.settings["pivot_chaos"]
        if query.error is None and record.faults_during(query)
        for entry in query.entries
        for pivot in entry.pivots
    ):
        yield "no query that completed under a fault kept slices through a pivot of its own"


@dataclass
class Plan(first.Plan):
    queries: int = 600
    faults: int = 120


WORKLOAD = Surprises("surprises.sql", ("events", "legs", "depots", "follows"), _CASES)
SCENARIO = Scenario(
    Plan,
    KINDS,
    partial(first.run, workload=WORKLOAD),
    [*CHECKS, errors_follow_rows, counts_cause_pivots],
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.surprises", __doc__))
