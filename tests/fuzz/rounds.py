"""Plays rounds on one cluster, and keeps the tally.

A seed fixes the tables, the lie, the queries and their settings. It cannot fix the moments at
which the nodes report, so a race may need several replays.
"""

import shutil
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import psycopg

from harness import statistics
from harness.answers import WrongAnswer
from harness.client import Client
from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet
from tests.fuzz.queries import random_query
from tests.fuzz.tables import Relation, write_table

QUERIES_PER_ROUND = 50
_TABLES_PER_ROUND = 6
#: From this seed on, every other round has volatile queries, some of them run with no samples.
FIRST_VOLATILE_SEED = 1001


@dataclass
class Tally:
    queries: int = 0
    with_rows: int = 0
    #: Queries on which DuckDB contradicts itself, and agrees with us only without its optimizer.
    disputed: list[str] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    pivots: Counter = field(default_factory=Counter)
    pivots_after_rows: Counter = field(default_factory=Counter)

    def add(self, other: "Tally") -> None:
        for name, value in vars(other).items():
            setattr(self, name, getattr(self, name) + value)

    def __str__(self) -> str:
        lines = [f"{self.queries} queries, {self.with_rows} with rows, {len(self.failures)} failed"]
        if self.disputed:
            lines.append(f"equal to DuckDB only with its optimizer off: {' '.join(self.disputed)}")
        for kind, count in self.pivots.most_common():
            lines.append(
                f"{count:9} {kind}, {self.pivots_after_rows[kind]} after rows had streamed"
            )
        return "\n".join(lines)


def play(
    folder: Path, seeds: Iterable[int], queries=range(QUERIES_PER_ROUND), steady: bool = False
) -> Tally:
    """If `steady`, no round has volatile queries, as before there were any."""
    tally = Tally()
    with Cluster(folder / "cluster", allow=[folder]) as cluster:
        for seed in seeds:
            volatile = seed >= FIRST_VOLATILE_SEED and seed % 2 == 1 and not steady
            _play_round(cluster, folder / f"round-{seed}", seed, queries, volatile, tally)
            if dead := next((node for node in cluster.nodes if not node.alive), None):
                last_words = cluster.log_of(dead)[-2000:]
                tally.failures.append(f"{dead.name} died in round {seed}:\n{last_words}")
                return tally
        _count_pivots(cluster, tally)
    return tally


def _play_round(
    cluster: Cluster, folder: Path, seed: int, queries, volatile: bool, tally: Tally
) -> None:
    rng = Random(seed)
    tables = [write_table(rng, folder / f"t{number}") for number in range(_TABLES_PER_ROUND)]
    failures_before = len(tally.failures)
    with Database(cluster, DataSet(folder), oracle_threads=1) as database:
        lies = [None, None, statistics.mixed(seed), statistics.mixed(seed)]
        database.set_statistics(rng.choice(lies + list(statistics.LIES.values())))
        for number in queries:
            rng = Random(f"{seed}.{number}")
            sql = _likely_with_rows(rng, database, tables, volatile)
            settings = _random_settings(rng)
            if volatile and rng.random() < 0.5:
                settings["sampling"] = "off"
            plans = [settings]
            if "pivot_chaos" not in settings and rng.random() < 0.5:
                plans.append(settings | {"single_task": "on"})
            tally.queries += 1
            try:
                for settings in plans:
                    result = database.client.run(sql, timeout_seconds=60, **settings)
                    is_disputed = _disputed(database, sql, result.rows)
                if is_disputed:
                    tally.disputed.append(f"{seed}.{number}")
                tally.with_rows += bool(result.rows)
            except (WrongAnswer, psycopg.Error) as error:
                replay = f"python -m tests.fuzz --replay {seed}.{number}"
                tally.failures.append(f"{replay}\n{error}\nwith {settings}:\n{sql};\n")
                if database.client.connection.closed:
                    break
    if len(tally.failures) == failures_before:
        shutil.rmtree(folder)


def _disputed(database: Database, sql: str, rows: list[tuple]) -> bool:
    """Whether DuckDB agrees only without its optimizer. Raises `WrongAnswer` if not even then."""
    try:
        database.expect(sql).check(rows)
    except WrongAnswer:
        database.oracle.expect_unoptimized(sql).check(rows)
        return True
    return False


def _likely_with_rows(
    rng: Random, database: Database, tables: list[Relation], volatile: bool
) -> str:
    """An empty answer hides most mistakes, so a query that has one is drawn again, once."""
    sql = random_query(rng, tables, volatile)
    return sql if len(database.expect(sql)) else random_query(rng, tables, volatile)


def _random_settings(rng: Random) -> dict:
    choices = {
        "adaptive": (0.1, ["off"]),
        "file_statistics": (0.5, ["off"]),
        "pivot_chaos": (0.7, range(1, 1_000_000)),
        "join_strategy": (0.6, ["broadcast", "shuffle", "in_place"]),
        "join_order": (0.2, ["written"]),
        "broadcast_limit": (0.3, [1, 300, 3000, 30_000]),
        "divergence_threshold": (0.2, [1.1, 2, 100]),
    }
    return {
        name: rng.choice(values) for name, (odds, values) in choices.items() if rng.random() < odds
    }


def _count_pivots(cluster: Cluster, tally: Tally) -> None:
    client = Client(cluster)
    for kind, rows_streamed in client.records("SELECT kind, rows_streamed FROM system.adaptations"):
        tally.pivots[kind] += 1
        tally.pivots_after_rows[kind] += rows_streamed > 0
    client.close()
