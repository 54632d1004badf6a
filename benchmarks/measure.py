"""Runs the queries. All variants of a query run one after another, in a random order, so that a
machine that drifts hurts them alike. Undoing a lie would take an `ANALYZE` each time, so every
state of the catalog has a cluster of its own, and all but one are idle.
"""

import argparse
import contextlib
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from random import Random

import duckdb
import psycopg

from benchmarks import faults, local
from benchmarks.processor import ProcessorTime
from benchmarks.results import Results, Run
from benchmarks.variants import ADAPTIVE, TRUE, Variant
from harness.answers import Expected, WrongAnswer
from harness.database import Database
from harness.datasets import DataSet
from harness.statistics import LIES

_WARM_UP_LIMIT_SECONDS = 600
_LEAST_LIMIT_SECONDS = 5
_TINY_JOIN = "SELECT count(*), sum(a.v + b.v) FROM tiny_a a JOIN tiny_b b ON a.k = b.k"


#: A cluster for each engine and state of the catalog.
_Databases = dict[tuple[str, str], Database]


def time_queries(
    start: Callable[[str], contextlib.AbstractContextManager[Database]],
    queries: dict[str, str],
    variants: list[Variant],
    results: Results,
) -> dict[str, Expected]:
    """`start` makes a cluster of the engine that it is given. Returns the right answers."""
    setup, rng = results.setup, Random(0)
    with contextlib.ExitStack() as stack:
        databases: _Databases = {}
        for engine, statistics in dict.fromkeys((v.engine, v.statistics) for v in variants):
            databases[engine, statistics] = stack.enter_context(start(engine))
            databases[engine, statistics].set_statistics(LIES.get(statistics))
        judge, limits = _judge(databases), _warm_up(databases, queries, setup["patience"])

        def take_turns(name: str, wanted: list[Variant]) -> None:
            for variant in rng.sample(wanted, len(wanted)):
                if not _known(results.runs_of(name, variant), variant):
                    results.add(_run(databases, name, queries[name], variant, limits[name]))

        for repeat in range(setup["repeats"]):
            print(f"repeat {repeat + 1}", file=sys.stderr)
            for name, sql in queries.items():
                take_turns(name, variants)
                if "speed" in setup["parts"]:
                    results.duckdb_seconds.setdefault(name, []).append(judge.oracle.seconds(sql))
        doubtful = {name: results.doubtful(name) for name in queries}
        for _ in range(setup["closer_look"]):
            for name, wanted in doubtful.items():
                take_turns(name, wanted)
        return {name: judge.expect(sql) for name, sql in queries.items()}


def _judge(databases: _Databases) -> Database:
    return databases[ADAPTIVE.engine, TRUE]


def time_tiny_join(size: argparse.Namespace, repeats: int = 200) -> list[float]:
    with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch:
        folder = Path(scratch)
        for table in ("tiny_a", "tiny_b"):
            (folder / table).mkdir()
            rows = "SELECT i AS k, i % 7 AS v FROM range(100) AS t(i)"
            duckdb.execute(f"COPY ({rows}) TO '{folder / table}/0.parquet'")
        with local.cluster(folder, size) as cluster, Database(cluster, DataSet(folder)) as database:
            database.check(_TINY_JOIN)
            return [database.check(_TINY_JOIN).seconds for _ in range(repeats)]


def _warm_up(databases: _Databases, queries: dict[str, str], patience: float) -> dict[str, float]:
    """Fills the caches of the engines and of DuckDB, and returns the time limit of each query."""
    print("warming up", file=sys.stderr)
    # The cluster keeps the files' footers, so DuckDB may too.
    _judge(databases).oracle.db.execute("SET parquet_metadata_cache = true")
    usual = [Variant(engine=engine) for engine, statistics in databases if statistics == TRUE]
    limits = {}
    for name, sql in queries.items():
        runs = [_run(databases, name, sql, variant, _WARM_UP_LIMIT_SECONDS) for variant in usual]
        usual_seconds = max(run.seconds if run.outcome == "right" else 0 for run in runs)
        limits[name] = max(_LEAST_LIMIT_SECONDS, patience * usual_seconds)
    return limits


def _known(earlier: list[Run], variant: Variant) -> bool:
    """A plan that cannot change is not run again if it was misled, or has timed out."""
    return variant.adaptive == "off" and any(
        variant.statistics != TRUE or run.outcome == "timed out" for run in earlier
    )


def _run(databases: _Databases, name: str, sql: str, variant: Variant, limit: float) -> Run:
    database = databases[variant.engine, variant.statistics]
    expected = _judge(databases).expect(sql)
    used = ProcessorTime(node.pid for node in database.cluster.nodes)
    try:
        result = database.client.run(sql, timeout_seconds=limit, **variant.settings)
    except psycopg.Error as error:
        timed_out = isinstance(error, psycopg.errors.QueryCanceled)
        # The remains of an abandoned query must not slow the next one.
        faults.await_idle_workers(database.cluster, database.client)
        return Run(name, variant, "timed out" if timed_out else "failed", limit, error=str(error))
    run = Run(name, variant, "right", result.seconds, processor_seconds=used.seconds())
    run.pivots = [row.kind for row in result.adaptations]
    run.bytes_shuffled = result.record.bytes_shuffled
    run.bytes_broadcast = result.record.bytes_broadcast
    try:
        expected.check(result.rows)
    except WrongAnswer as wrong:
        run.outcome, run.error = "wrong", str(wrong)
    return run
