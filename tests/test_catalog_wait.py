"""A running query waits for a catalog that is away, until its own time limit."""

import concurrent.futures
import contextlib
import time

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from tests.gateway.test_faults import history

SLOW = "SELECT count(*) FROM generate_series(1, 200000000) g(n) WHERE n % 2 = 0"


@contextlib.contextmanager
def stranded(folder, flags=(), **options):
    """Yields a query that has lost the catalog, with its cluster and its connection."""
    with (
        Cluster(folder, workers=2, slots=1, catalog="postgres", flags=flags) as cluster,
        contextlib.closing(cluster.connect(cluster.coordinator, **options)) as connection,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with cluster.connect(cluster.coordinator) as watcher, contextlib.ExitStack() as held:
            # Otherwise the query, which takes under a second, could end before the crash.
            for worker in cluster.workers:
                worker.pause_fully()
                held.callback(worker.resume)
            asking = pool.submit(connection.execute, SLOW)
            busy = "SELECT 1 FROM system.workers WHERE running_tasks > 0"
            wait_until(lambda: watcher.execute(busy).fetchall(), "its tasks")
            wait_until(lambda: history(cluster, cluster.coordinator, SLOW), "the query's row")
            cluster.postgres.crash()
        yield asking, cluster, connection


@pytest.mark.long
def test_it_outlasts_a_minute_without_the_catalog(tmp_path):
    with stranded(tmp_path) as (asking, cluster, _):
        time.sleep(65)
        assert not asking.done()
        cluster.postgres.start()
        assert asking.result().fetchall() == [(100000000,)]


def test_its_timeout_ends_the_wait(tmp_path):
    with stranded(tmp_path, options="-c statement_timeout=15s") as (asking, *_):
        assert "statement timeout" in str(asking.exception())


def test_a_cancel_ends_the_wait(tmp_path):
    with stranded(tmp_path) as (asking, cluster, connection):
        time.sleep(10)
        connection.cancel_safe()
        assert isinstance(asking.exception(), psycopg.errors.QueryCanceled)
        cluster.postgres.start()
        ends = [[("cancelled", 0)], [("failed", 0)]]
        wait_until(lambda: history(cluster, cluster.coordinator, SLOW) in ends, "its row")


def test_an_operator_can_bound_the_wait(tmp_path):
    with stranded(tmp_path, ["--catalog-wait-seconds", "2"]) as (asking, *_):
        assert isinstance(asking.exception(timeout=40), psycopg.errors.CannotConnectNow)
