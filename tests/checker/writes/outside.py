"""The scenario that writes, with most inserts sent to the lake in place of a stored table.

All clients append to one Iceberg table, whose catalog loses requests and answers. Each also
overwrites an export of its own by partition, and reads it back.
"""

import contextlib
import random
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import duckdb
import psycopg

from harness import iceberg, s3
from tests.checker import history
from tests.checker.judge import coverage
from tests.checker.writes import clients, judge
from tests.checker.writes import run as plain
from tests.checker.writes.faults import KINDS, USUAL_KINDS
from tests.checker.writes.record import Digest, Record, Write

_TABLE = "freight.ledger"
_DIGESTS = """SELECT batch, count(*) AS "rows", sum(n)::int8 AS "sum",
    sum(n * n)::int8 AS sum_of_squares FROM {} GROUP BY batch"""
_NOT_EMPTY = "58P02"


class Clients(clients.Clients):
    """The record's `incidents` get whatever the lake shows that it should not."""

    def __init__(self, catalog: iceberg.Catalog, exports: Path, *others):
        super().__init__(*others)
        self._catalog, self._exports, self._own = catalog, exports, threading.local()
        catalog.tables.create_namespace("freight")
        with self.doors.connect() as connection:
            connection.execute(f"ATTACH '{catalog.url}' AS lake (TYPE iceberg)")
            connection.execute(
                f"CREATE TABLE {_TABLE} (batch int8, n int8) WITH (partitioning = 'bucket(n, 2)')"
            )
        catalog.weather = _weather

    def read_everything(self) -> list:
        rows = self._catalog.tables.load_table(_TABLE).scan().to_arrow()
        seen = {
            Digest(*it)
            for it in duckdb.from_arrow(rows).query("t", _DIGESTS.format("t")).fetchall()
        }
        appends = [it for it in self._record.writes if it.case == "append"]
        if lost := {it.adds for it in appends if it.confirmed} - seen:
            self._record.incidents.append(f"{_TABLE} lacks {lost}")
        if wrong := seen - {it.adds for it in appends if not it.refused}:
            self._record.incidents.append(f"{_TABLE} has {wrong}: twice, in part, or refused")
        return super().read_everything()

    def _write(self, write: Write) -> Write:
        if write.case != "insert" or write.adds.batch % 5 == 0:
            return super()._write(write)
        rows = write.sql.removeprefix(f"INSERT INTO {write.table} ")
        if write.adds.batch % 5 < 3:
            sql = f"INSERT INTO {_TABLE} {rows}"
            return super()._write(replace(write, case="append", table=_TABLE, sql=sql))
        name = f"export_{threading.get_ident()}"
        sql = f"""COPY (SELECT *, n % 3 AS k FROM ({rows}) r(batch, n))
            TO '{self._exports / name}/' (PARTITION_BY (k), OVERWRITE)"""
        write = super()._write(replace(write, case="export", table=name, sql=sql))
        possible = [] if write.confirmed else getattr(self._own, "possible", [[]])
        self._own.possible = possible + [[write.adds]] * (not write.refused)
        self._read_export(name, write.coordinator)
        return write

    def _read_export(self, name: str, coordinator: str) -> None:
        with contextlib.suppress(psycopg.Error), history.connect(self.doors[coordinator]) as reader:
            reader.execute(f"""CREATE EXTERNAL TABLE IF NOT EXISTS {name} (batch int8, n int8)
                STORED AS PARQUET LOCATION '{self._exports / name}/'""")
            seen = [
                Digest(*it)
                for it in reader.cursor(row_factory=psycopg.rows.tuple_row).execute(
                    _DIGESTS.format(name)
                )
            ]
            if seen not in self._own.possible:
                self._record.incidents.append(f"{name} has {seen}, not one of {self._own.possible}")


def _weather(request: s3.Request) -> str | None:
    faults = ["lose", "drop", "error"] if request.method == "POST" else []
    return random.choice(faults + [None] * 12)


def no_needless_failure(record: Record) -> Iterator[str]:
    """An export is also refused while an earlier one that was given up could still publish."""
    writes = [it for it in record.writes if it.case == "export" and it.error]
    troubled = {it.table for it in writes if it.error.sqlstate != _NOT_EMPTY}
    kept_out = [
        id(it)
        for it in writes
        if it.error.sqlstate == _NOT_EMPTY and (it.table in troubled or record.faults_during(it))
    ]
    queries = [it for it in record.queries if id(it) not in kept_out]
    yield from judge.no_needless_failure(replace(record, queries=queries))


@coverage
def writes_hit(record: Record) -> Iterator[str]:
    struck = {it.case for it in record.writes if record.faults_during(it)}
    if not struck & {"append", "export"}:
        yield "no write to the lake met a fault"


def run(plan: plain.Plan, folder: Path) -> Record:
    (lake := folder.resolve() / "lake").mkdir(parents=True)
    with iceberg.Catalog(folder, None, f"file://{lake}/iceberg") as catalog:
        own = partial(Clients, catalog, lake)
        environment = {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
        return plain.run(plan, folder / "cluster", own, environment, allow=[lake, catalog.url])


@dataclass
class Plan(plain.Plan):
    queries: int = 1500
    faults: int = 50
    #: A partition needs a network of its own, from which the catalog could not be reached.
    kinds: list[str] = field(
        default_factory=lambda: [it for it in USUAL_KINDS if not KINDS[it].partition]
    )


_OWN = {judge.no_needless_failure: no_needless_failure, judge.faults_hit: writes_hit}
SCENARIO = replace(
    plain.SCENARIO, plan=Plan, run=run, checks=[_OWN.get(it, it) for it in judge.CHECKS]
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.outside", __doc__))
