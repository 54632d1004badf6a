"""Runs a suite on every engine. They take turns at each query, in a random order, so that a machine
that drifts hurts them alike. Each has a warm-up round, and all but one are idle at any time.
"""

import argparse
import contextlib
import gc
import os
import sys
import time
from pathlib import Path
from random import Random

from benchmarks import processor
from benchmarks.compare import engine, peers
from benchmarks.compare.engine import Engine, QueryFailed
from benchmarks.results import Results, Run
from benchmarks.variants import Variant
from harness import paths
from harness.answers import Expected, WrongAnswer
from harness.datasets import DataSet
from harness.oracle import Oracle

OURS = ("stored", "parquet")
PEERS = ("duckdb", "hyper", "duckdb_parquet")


def baseline_of(ours: str) -> str:
    return f"baseline_{ours}"


def time_queries(
    data: DataSet, queries: dict[str, str], options: argparse.Namespace, results: Results
) -> None:
    cores = options.workers * options.slots
    with contextlib.closing(Oracle(data.tables, cores)) as oracle:
        expected = {name: oracle.expect(sql) for name, sql in queries.items()}
    # The answers are millions of objects, which every full collection would otherwise visit.
    gc.freeze()
    with processor.pinned(cores), contextlib.ExitStack() as stack:
        engines = {}
        for name in results.setup["engines"]:
            started = time.perf_counter()
            engines[name] = stack.enter_context(_start(name, data, options))
            print(f"{name} is ready after {time.perf_counter() - started:.0f} s", file=sys.stderr)
        # The kernel would otherwise write the loaded tables out during the first timings.
        os.sync()
        rng = Random(0)
        failures: dict[tuple[str, str], Run] = {}
        for turn in range(1 + options.repeats):
            print(f"repeat {turn}" if turn else "warming up", file=sys.stderr)
            for query, sql in queries.items():
                for name in rng.sample(list(engines), len(engines)):
                    # A failure counts for every later repeat, so as not to wait for it again.
                    run = failures.get((query, name)) or checked_run(
                        name, engines[name], query, sql, expected[query], options.limit
                    )
                    if run.outcome != "right":
                        failures[query, name] = run
                    if turn:
                        results.runs.append(run)
            results.save()


def _start(
    name: str, data: DataSet, options: argparse.Namespace
) -> contextlib.AbstractContextManager[Engine]:
    cores = options.workers * options.slots
    if name == "hyper":
        return peers.hyper(data, cores)
    if name in PEERS:
        return peers.duckdb(data, cores, loaded=name == "duckdb")
    program = paths.PROGRAM if name in OURS else Path(options.baseline).resolve()
    return engine.pivotwell(data, options, program, stored=name.endswith("stored"))


def checked_run(
    name: str, ask: Engine, query: str, sql: str, expected: Expected, limit: float
) -> Run:
    variant = Variant(engine=name)
    try:
        answer = ask(sql, limit)
    except QueryFailed as error:
        return Run(query, variant, "failed", limit, error=str(error))
    run = Run(query, variant, "right", answer.seconds, processor_seconds=answer.processor_seconds)
    try:
        expected.check(answer.rows)
    except WrongAnswer as wrong:
        run.outcome, run.error = "wrong", str(wrong)
    return run
