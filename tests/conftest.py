"""Clusters and loaded data sets. Each pytest process has its own, so tests may lie to a catalog."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import datasets, paths
from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet
from harness.statistics import Lie

TABLES = Path(__file__).parent / "tables"


@pytest.fixture(scope="module")
def load(tmp_path_factory) -> Iterator[Callable[..., Database]]:
    """Gives a data set, with true statistics or a lie, on four workers that later tests use too.

    An idle cluster takes a twentieth of a core, so only the latest two of a module keep running.
    """
    loaded: dict[DataSet, tuple[Database, contextlib.ExitStack]] = {}

    def start(data: DataSet) -> tuple[Database, contextlib.ExitStack]:
        allow = [data.folder, tmp_path_factory.getbasetemp()]
        with contextlib.ExitStack() as stack:
            cluster = stack.enter_context(Cluster(tmp_path_factory.mktemp("cluster"), allow))
            return stack.enter_context(Database(cluster, data)), stack.pop_all()

    def close(data: DataSet) -> None:
        loaded.pop(data)[1].close()

    def load(data: DataSet, lie: Lie | None = None) -> Database:
        if data in loaded and loaded[data][0].client.connection.closed:
            close(data)
        loaded[data] = loaded.pop(data, None) or start(data)
        if len(loaded) > 2:
            close(next(iter(loaded)))
        database, _ = loaded[data]
        database.set_statistics(lie)
        return database

    yield load
    with contextlib.ExitStack() as closing:
        for _, stack in loaded.values():
            closing.push(stack)


@pytest.fixture
def small(load) -> Database:
    """The tables of `tables/small.sql`. The cluster may also read files under `tmp_path`."""
    return load(datasets.from_script(TABLES / "small.sql"))


@pytest.fixture
def connection(small):
    """A fresh psycopg connection, in autocommit, to the cluster of `small`."""
    with small.cluster.connect() as connection:
        yield connection


@pytest.fixture
def own_cluster(tmp_path) -> Iterator[Cluster]:
    """An empty cluster that the test may damage. It can read the data sets and `tmp_path`."""
    with Cluster(tmp_path / "cluster", allow=[paths.DATA, tmp_path]) as cluster:
        yield cluster
