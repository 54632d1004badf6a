"""Props for tests that set a scene: tables in files, and things that happen meanwhile."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb

from harness.client import Client


def attach_queries(client: Client, folder: Path, row_group_rows: int, **tables: str) -> None:
    """Makes an external table of each query's rows, which DuckDB writes into `folder`."""
    for name, rows in tables.items():
        file = folder / f"{name}.parquet"
        duckdb.connect().execute(f"COPY ({rows}) TO '{file}' (ROW_GROUP_SIZE {row_group_rows})")
        client.execute(f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{file}'")


@contextlib.contextmanager
def after(seconds: float, act: Callable[[], object]) -> Iterator[None]:
    """Acts once, so long after the block has begun. The block does not end before that."""
    timer = threading.Timer(seconds, act)
    timer.start()
    try:
        yield
    finally:
        timer.join()


@contextlib.contextmanager
def repeating(step: Callable[[], object]) -> Iterator[None]:
    """Takes a step every few milliseconds. One that finds its file or process gone is dropped."""
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(0.005):
            with contextlib.suppress(OSError, KeyError):
                step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
