"""What the comparison needs of an engine, and Pivotwell as one."""

import argparse
import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import psycopg

from benchmarks import faults, local
from benchmarks.processor import ProcessorTime
from harness.client import Client
from harness.datasets import DataSet


class Answer(NamedTuple):
    rows: list[tuple[Any, ...]]
    #: Until the client had the last row, without making Python's values of them.
    seconds: float
    processor_seconds: float


class QueryFailed(Exception):
    """The engine reported an error, or passed the time limit."""


#: Runs a query within a limit in seconds, or raises `QueryFailed`.
Engine = Callable[[str, float], Answer]


@contextlib.contextmanager
def pivotwell(
    data: DataSet, size: argparse.Namespace, program: Path, stored: bool
) -> Iterator[Engine]:
    with (
        local.cluster(data.folder, size, program=program) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        local.load(cluster, data, stored)

        def run(sql: str, limit_seconds: float) -> Answer:
            processor = ProcessorTime(node.pid for node in cluster.nodes)
            try:
                result = client.run(sql, limit_seconds)
            except psycopg.Error as error:
                # The remains of an abandoned query must not slow the next engine.
                faults.await_idle_workers(cluster, client)
                raise QueryFailed(str(error)) from None
            return Answer(result.rows, result.seconds, processor.seconds())

        yield run
