"""Runs the queries, in passes over all of them under one state of the catalog.

Undoing a lie takes an `ANALYZE`, so the passes of a lie are consecutive. Those with true statistics
are spread between the lies, so that a machine that drifts hurts both alike.
"""

import argparse
import sys
import tempfile
from pathlib import Path
from random import Random

import duckdb
import psycopg

from benchmarks import faults, local
from benchmarks.results import Results, Run
from benchmarks.variants import ADAPTIVE, TRUE, Variant
from harness.answers import WrongAnswer
from harness.database import Database
from harness.datasets import DataSet
from harness.statistics import LIES

_WARM_UP_LIMIT_SECONDS = 600
_LEAST_LIMIT_SECONDS = 5
_TINY_JOIN = "SELECT count(*), sum(a.v + b.v) FROM tiny_a a JOIN tiny_b b ON a.k = b.k"


def time_queries(
    engines: dict[str, Database], queries: dict[str, str], variants: list[Variant], results: Results
) -> None:
    """`engines` has a cluster for each engine among the variants."""
    setup, rng, database = results.setup, Random(0), engines[ADAPTIVE.engine]
    limits = _warm_up(engines, queries, setup["patience"])
    lies = _shuffled(rng, {variant.statistics for variant in variants} - {TRUE})
    for statistics in passes(lies, setup["repeats"]):
        print(f"a pass with {statistics} statistics", file=sys.stderr)
        database.set_statistics(LIES.get(statistics))
        for name, sql in queries.items():
            for variant in _shuffled(rng, {v for v in variants if v.statistics == statistics}):
                if not _known(results.runs_of(name, variant), variant):
                    results.add(_run(engines, name, sql, variant, limits[name]))
            if statistics == TRUE and "speed" in setup["parts"]:
                results.duckdb_seconds.setdefault(name, []).append(database.oracle.seconds(sql))


def passes(lies: list[str], repeats: int) -> list[str]:
    """The statistics of each pass."""
    true = [(repeat * len(lies) / repeats, TRUE) for repeat in range(repeats)]
    false = [(place + 0.5, lie) for place, lie in enumerate(lies)] * repeats
    return [statistics for _, statistics in sorted(true + false)]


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


def _warm_up(
    engines: dict[str, Database], queries: dict[str, str], patience: float
) -> dict[str, float]:
    """Fills the caches of the engines and of DuckDB, and returns the time limit of each query."""
    print("warming up", file=sys.stderr)
    limits = {}
    for name, sql in queries.items():
        runs = [
            _run(engines, name, sql, Variant(engine=e), _WARM_UP_LIMIT_SECONDS) for e in engines
        ]
        usual_seconds = max(run.seconds if run.outcome == "right" else 0 for run in runs)
        limits[name] = max(_LEAST_LIMIT_SECONDS, patience * usual_seconds)
    return limits


def _known(earlier: list[Run], variant: Variant) -> bool:
    """A plan that cannot change is not run again if it was misled, or has timed out."""
    return variant.adaptive == "off" and any(
        variant.statistics != TRUE or run.outcome == "timed out" for run in earlier
    )


def _run(engines: dict[str, Database], name: str, sql: str, variant: Variant, limit: float) -> Run:
    database, expected = engines[variant.engine], engines[ADAPTIVE.engine].expect(sql)
    try:
        result = database.client.run(sql, timeout_seconds=limit, **variant.settings)
    except psycopg.Error as error:
        timed_out = isinstance(error, psycopg.errors.QueryCanceled)
        # The remains of an abandoned query must not slow the next one.
        faults.await_idle_workers(database.cluster, database.client)
        return Run(name, variant, "timed out" if timed_out else "failed", limit, error=str(error))
    run = Run(name, variant, "right", result.seconds, [row.kind for row in result.adaptations])
    run.bytes_shuffled = result.record.bytes_shuffled
    run.bytes_broadcast = result.record.bytes_broadcast
    try:
        expected.check(result.rows)
    except WrongAnswer as wrong:
        run.outcome, run.error = "wrong", str(wrong)
    return run


def _shuffled(rng: Random, items: set) -> list:
    return rng.sample(sorted(items), len(items))
