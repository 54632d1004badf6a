"""A cluster on this machine, of the size that the command line asks for, with a suite loaded."""

import argparse
import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness import datasets, disks
from harness.cluster import Cluster
from harness.database import Database

_REPLICATION_LIMIT_SECONDS = 600


def add_size_options(parser: argparse.ArgumentParser, workers: int, slots: int) -> None:
    parser.add_argument("--workers", type=int, default=workers)
    parser.add_argument("--slots", type=int, default=slots, help="cores of each worker")
    parser.add_argument("--memory", default="4GiB", help="of each worker")


@contextlib.contextmanager
def cluster(data: Path | str, size: argparse.Namespace, **shape) -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        Cluster(
            Path(scratch), [data, scratch], size.workers, size.slots, size.memory, **shape
        ) as started,
    ):
        yield started


class StoredDatabase(Database):
    def create_tables(self) -> None:
        load(self.cluster, self.data, stored=True)


@contextlib.contextmanager
def database(
    suite: str, scale: float, size: argparse.Namespace, stored: bool = False, **shape
) -> Iterator[Database]:
    """DuckDB gets as many threads as the workers have cores."""
    data = datasets.dataset(suite, scale)
    kind = StoredDatabase if stored else Database
    with (
        cluster(data.folder, size, **shape) as started,
        kind(started, data, size.workers * size.slots) as loaded,
    ):
        yield loaded


def load(started: Cluster, data: datasets.DataSet, stored: bool) -> None:
    """Makes and analyzes the tables. Stored ones are made with no option, as a user would first."""
    with started.connect() as connection:
        for table, folder in data.tables.items():
            files = f"{table}_files" if stored else table
            connection.execute(
                f"CREATE EXTERNAL TABLE {files} STORED AS PARQUET LOCATION '{folder}/'"
            )
            if stored:
                connection.execute(f"CREATE TABLE {table} AS SELECT * FROM {files}")
                connection.execute(f"DROP TABLE {files}")
            connection.execute(f"ANALYZE {table}")
    if stored:
        disks.wait_until_whole(started, _REPLICATION_LIMIT_SECONDS)
