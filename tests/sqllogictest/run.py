"""Runs one file, and sorts its records by what came of them."""

import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import groupby

import psycopg

from harness.cluster import Cluster
from tests.sqllogictest.records import Record, read

#: What SQLite takes and Pivotwell refuses on purpose: its SQL, and the SQLSTATE of the refusal.
DIFFERENCES = {
    "text is not compared with a number": (r"^SELECT 'hello' (NOT )?IN \(SELECT", "22P02"),
    "bytes are not compared with a number": (r"^SELECT x'303132' (NOT )?IN \(SELECT", "42883"),
}


@dataclass
class Tally:
    passed: int = 0
    for_others: int = 0
    wrong: list[str] = field(default_factory=list)
    failed: list[str] = field(default_factory=list)
    differences: Counter = field(default_factory=Counter)
    slowest_seconds: float = 0
    pivots: int = 0


def run(cluster: Cluster, name: str, seed: int, every: int = 1, clients: int = 4) -> Tally:
    """Runs every statement, and one query in `every`. Leaves no table behind."""
    tally, tag = Tally(), f"sqllogictest {name} {seed}"

    def run_all(records: list[Record]) -> list[tuple]:
        with cluster.connect(application_name=tag, prepare_threshold=None) as connection:
            connection.execute("SET statement_timeout = '60s'")
            return [(it, *_run(connection, it, seed * 1_000_000 + it.line)) for it in records]

    records = list(read(name))
    tally.for_others = sum(record.is_for_others for record in records)
    own = (record for record in records if not record.is_for_others)
    for are_queries, group in groupby(own, lambda record: record.is_query):
        group = list(group)
        shares = [group[at * every :: every * clients] for at in range(clients)]
        with ThreadPoolExecutor(clients) as threads:
            for share in threads.map(run_all, filter(None, shares) if are_queries else [group]):
                for outcome in share:
                    _count(tally, name, *outcome)

    with cluster.connect() as connection:
        sql = """SELECT count(*) FROM system.adaptations JOIN system.queries USING (query_id)
            WHERE application_name = %s"""
        (tally.pivots,) = connection.execute(sql, [tag]).fetchone()
        for (table,) in connection.execute("SELECT name FROM system.tables").fetchall():
            connection.execute(f"DROP TABLE {table}")
    return tally


def _run(connection: psycopg.Connection, record: Record, seed: int) -> tuple[object, float]:
    connection.execute(f"SET pivotwell.pivot_chaos = {seed}")
    started = time.perf_counter()
    try:
        cursor = connection.execute(record.sql)
        outcome = cursor.fetchall() if record.is_query else None
    except psycopg.Error as error:
        outcome = error
    return outcome, time.perf_counter() - started


def _count(tally: Tally, name: str, record: Record, outcome, seconds: float) -> None:
    place = f"{name}:{record.line}"
    tally.slowest_seconds = max(tally.slowest_seconds, seconds)
    must_fail = record.header[:2] == ["statement", "error"]
    if not isinstance(outcome, psycopg.Error):
        if must_fail or (record.is_query and not record.accepts(outcome)):
            tally.wrong.append(f"{place}: {record.sql[:200]} gave {str(outcome)[:200]}")
        else:
            tally.passed += 1
    elif must_fail and not outcome.sqlstate.startswith("XX"):
        tally.passed += 1
    elif reason := _difference(record, outcome):
        tally.differences[reason] += 1
    else:
        tally.failed.append(f"{place}: {record.sql[:200]}: {outcome.sqlstate} {outcome}")


def _difference(record: Record, error: psycopg.Error) -> str | None:
    for reason, (pattern, sqlstate) in DIFFERENCES.items():
        if re.search(pattern, record.sql) and error.sqlstate == sqlstate:
            return reason
    return None
