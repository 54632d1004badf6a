"""The queries that clients send, and their tables.

Each table is in the catalog three times: with its true size, and 1,000 times too small and too
large. So concurrent queries can be told different lies about the same files.
"""

import random
from dataclasses import dataclass

from harness import datasets, paths
from harness.client import Client
from harness.datasets import DataSet
from harness.oracle import Oracle
from harness.statistics import Size
from tests.checker.record import Answer, Query

_LIES = {"true": 1, "small": 1 / 1000, "large": 1000}


@dataclass(frozen=True)
class Case:
    sql: str
    #: Whether its `ORDER BY` is total.
    ordered: bool = False
    unrepeatable: bool = False
    #: The value of `{limit}`, which may keep any rows.
    limit: int | None = None


_PAIRS = "{parcels} p JOIN {legs} l ON p.route = l.route"
_LEG = "EXISTS (SELECT 1 FROM {legs} l WHERE l.route = p.route AND l.day < 5)"
_PARCEL = "EXISTS (SELECT 1 FROM {parcels} p WHERE p.route = l.route)"

# The unrepeatable cases route each row by what may differ, and show only its id. So their answers
# are known, and a row is lost or doubled if two readers see different computations.
_CASES = {
    "extract": Case(f"SELECT p.id, l.id, p.label, l.note FROM {_PAIRS} WHERE p.class < 3"),
    "duplicates": Case(f"SELECT p.class, l.day FROM {_PAIRS} WHERE p.class < 2"),
    "left": Case(
        "SELECT p.id, l.id FROM {parcels} p LEFT JOIN {legs} l ON p.route = l.route "
        "WHERE p.class = 4"
    ),
    "full": Case(
        "SELECT p.id, l.id FROM (SELECT * FROM {parcels} WHERE class = 5) p "
        "FULL JOIN (SELECT * FROM {legs} WHERE day < 2) l ON p.route = l.route"
    ),
    "right_small": Case(
        "SELECT p.id, d.id FROM (SELECT * FROM {parcels} WHERE class = 6 AND depot > 5) p "
        "RIGHT JOIN {depots} d ON p.depot = d.id"
    ),
    "semi": Case(f"SELECT p.id, p.label FROM {{parcels}} p WHERE p.class = 7 AND {_LEG}"),
    "anti": Case(f"SELECT l.id, l.note FROM {{legs}} l WHERE NOT {_PARCEL}"),
    "mark": Case(f"SELECT count(*), sum(p.id) FROM {{parcels}} p WHERE p.class = 0 OR {_LEG}"),
    "wide_totals": Case(
        "SELECT l.day, count(*), sum(p.id), min(p.label || l.note), max(l.note || p.label) "
        f"FROM {_PAIRS} GROUP BY l.day"
    ),
    "three_tables": Case(
        "SELECT d.region, l.day, count(*), sum(p.id * (l.id % 1009)) "
        f"FROM {_PAIRS} JOIN {{depots}} d ON p.depot = d.id GROUP BY d.region, l.day"
    ),
    "many_groups": Case(
        "SELECT count(*), sum(n), sum(n * n), min(label) FROM "
        f"(SELECT p.label, count(*) AS n FROM {_PAIRS} GROUP BY p.label) g"
    ),
    "long_keys": Case(
        "SELECT count(*), sum(p.id), sum(q.depot) FROM {parcels} p JOIN {parcels} q "
        "ON repeat(p.label, 3) = repeat(q.label, 3) WHERE p.class < 6 AND q.class > 2"
    ),
    "sorted": Case(
        f"SELECT p.label, l.id FROM {_PAIRS} WHERE p.class = 8 ORDER BY p.label, l.id", ordered=True
    ),
    "top": Case(
        f"SELECT p.label, l.id FROM {_PAIRS} ORDER BY p.label DESC, l.id LIMIT 500", ordered=True
    ),
    "limit": Case(
        "SELECT s.id FROM (SELECT id FROM {parcels} WHERE class < 3 {limit}) s "
        "JOIN {legs} l ON s.id % 200000 = l.id",
        unrepeatable=True,
        limit=40000,
    ),
    "window": Case(
        "SELECT s.id FROM (SELECT id, row_number() OVER (PARTITION BY depot ORDER BY class) AS n "
        "FROM {parcels} WHERE class IN (1, 2)) s JOIN {legs} l ON s.n = l.id",
        unrepeatable=True,
    ),
    "random": Case(
        "SELECT s.id FROM (SELECT id, CAST(floor(random() * 200000) AS bigint) AS n "
        "FROM {parcels} WHERE class = 9) s JOIN {legs} l ON s.n = l.id",
        unrepeatable=True,
    ),
}


@dataclass(frozen=True)
class Workload:
    #: Its file in `tables/`.
    script: str
    tables: tuple[str, ...]
    cases: dict[str, Case]

    def data(self) -> DataSet:
        return datasets.from_script(paths.ROOT / "tests" / "tables" / self.script)

    def draw(self, seed: int, number: int) -> Query:
        """The same query for the same arguments, whichever client asks."""
        rng = random.Random(f"{seed} query {number}")
        name, case = rng.choice(list(self.cases.items()))
        tables = {table: f"{table}_{rng.choice(list(_LIES))}" for table in self.tables}
        settings = {
            "adaptive": rng.choice(["on"] * 9 + ["off"]),
            "file_statistics": rng.choice(["on", "off", "off"]),
            "join_strategy": rng.choice(["auto", "auto", "broadcast", "shuffle", "in_place"]),
            "pivot_chaos": rng.choice([0, rng.randrange(1, 10**6), rng.randrange(1, 10**6)]),
            "single_task": rng.choice(["auto"] * 7 + ["on"]),
        }
        sql = case.sql.format(**self.spell(tables), limit=f"LIMIT {case.limit}")
        return Query(f"query-{number}", name, sql, settings, case.unrepeatable)

    def spell(self, tables: dict[str, str]) -> dict[str, str]:
        """What stands for each name in a case's text."""
        return tables

    def prepare(self, client: Client, data: DataSet) -> dict[str, Answer]:
        """Creates the tables, and returns the right answers."""
        self.create_tables(client, data)
        return self.answers(data)

    def answers(self, data: DataSet) -> dict[str, Answer]:
        """What DuckDB answers to each case."""
        oracle = Oracle(data.tables)
        found = {}
        for name, case in self.cases.items():
            sql = case.sql.format(**{table: table for table in self.tables}, limit="")
            rows = oracle.db.execute(sql).fetchall()
            found[name] = Answer(rows, case.limit or len(rows), case.ordered)
        oracle.close()
        return found

    def create_tables(self, client: Client, data: DataSet) -> None:
        for table, folder in data.tables.items():
            for lie, factor in _LIES.items():
                name = f"{table}_{lie}"
                client.execute(
                    f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{folder}/'"
                )
                client.execute(f"ANALYZE {name}")
                (true,) = client.records(
                    f"SELECT row_count, size_bytes FROM system.tables WHERE name = '{name}'"
                )
                size = Size(*true).times(factor)
                client.execute(
                    f"ALTER TABLE {name} SET (row_count = {size.rows}, size_bytes = {size.bytes})"
                )


JOINS = Workload("faults.sql", ("parcels", "legs", "depots"), _CASES)
