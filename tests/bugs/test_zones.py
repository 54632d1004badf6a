"""A write is confirmed only when its rows would outlive any one zone."""

import concurrent.futures
import contextlib
import shutil
import time

import psycopg
import pytest

from harness.cluster import wait_until
from tests.bugs import known_issue
from tests.bugs.test_recovery import started
from tests.bugs.test_storage import run
from tests.bugs.test_upgrade import in_catalog

ROWS = "SELECT n FROM t ORDER BY n"


@contextlib.contextmanager
def in_zones(folder, zones: str):
    """A cluster with the table `t`, and the workers of zone `a` and those of the others."""
    placed = "SELECT count(*) FROM system.workers WHERE state = 'active' AND zone IS NOT NULL"
    with started(folder, workers=len(zones)) as cluster:
        for worker, zone in zip(cluster.workers, zones, strict=True):
            worker.command += ["--zone", zone]
            cluster.restart(worker)
        wait_until(lambda: run(cluster, placed) == [(len(zones),)], "the zones")
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        yield cluster, cluster.workers[: zones.count("a")], cluster.workers[zones.count("a") :]


def test_s49_a_write_waits_for_a_second_zone_and_then_outlives_the_first(tmp_path):
    with (
        in_zones(tmp_path, "aabb") as (cluster, near, far),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        for worker in far:
            worker.pause()
        insert = pool.submit(run, cluster, "INSERT INTO t VALUES (2)")
        time.sleep(12)
        was_confirmed = insert.done()
        for worker in far:
            worker.resume()
        insert.result()
        for worker in near:
            worker.kill()
            shutil.rmtree(worker.dir)
        assert not was_confirmed
        assert run(cluster, ROWS) == [(1,), (2,)]


@pytest.mark.parametrize("restarts", [False, True])
def test_s49_a_write_is_refused_while_only_one_zone_answers(tmp_path, restarts):
    """A coordinator that has restarted has never heard of the other zone from its workers."""
    with in_zones(tmp_path, "aaab") as (cluster, _, far):
        far[0].kill()
        if restarts:
            cluster.restart(cluster.coordinator)
            wait_until(lambda: cluster.active_workers() == 3, "the workers")
        with pytest.raises(psycopg.errors.InsufficientResources, match="zone"):
            run(cluster, "INSERT INTO t VALUES (2)")
        assert run(cluster, ROWS) == [(1,)]
        run(cluster, f"ALTER WORKER '{far[0].name}' RETIRE")
        run(cluster, "INSERT INTO t VALUES (3)")
        assert run(cluster, ROWS) == [(1,), (3,)]


@pytest.mark.parametrize("zones", ["aaa", "aabc"])
def test_s49_a_write_goes_on_where_no_zone_is_left_alone(tmp_path, zones):
    with in_zones(tmp_path, zones) as (cluster, _, _):
        cluster.workers[-1].kill()
        run(cluster, "INSERT INTO t VALUES (2)")
        assert run(cluster, ROWS) == [(1,), (2,)]


@pytest.mark.parametrize(("zones", "away"), [("aaa", 1), ("aaaaaaa", 0), ("aaaaaaa", 6)])
def test_s49_one_zone_is_enough_also_after_a_start_without_a_worker(tmp_path, zones, away):
    with in_zones(tmp_path, zones) as (cluster, workers, _):
        cluster.coordinator.kill()
        workers[away].kill()
        cluster.restart(cluster.coordinator)
        wait_until(lambda: cluster.active_workers() == len(zones) - 1, "the workers")
        run(cluster, "INSERT INTO t VALUES (2)")
        assert run(cluster, ROWS) == [(1,), (2,)]


@known_issue(
    "after an upgrade, a worker that has yet to join counts as in a zone of its own",
    fails_with="InsufficientResources 53000: .*need two zones",
)
def test_s49_one_zone_is_enough_after_an_upgrade_without_a_worker(tmp_path):
    """The replicas are put back as the upgrade leaves them, since no zone was recorded before."""
    with in_zones(tmp_path, "aaa") as (cluster, workers, _):
        cluster.coordinator.kill()
        workers[0].kill()
        in_catalog(cluster, "UPDATE catalog_replicas SET zone = NULL")
        cluster.restart(cluster.coordinator)
        wait_until(lambda: cluster.active_workers() == 2, "the workers")
        run(cluster, "INSERT INTO t VALUES (2)")


@pytest.mark.parametrize("zones", ["aabb", "ab"])
def test_rec7_a_write_waits_for_a_killed_zone_longer_than_for_a_worker(tmp_path, zones):
    with (
        in_zones(tmp_path, zones) as (cluster, _, far),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        for worker in far:
            worker.kill()
        wait_until(lambda: cluster.active_workers() == zones.count("a"), "them to be missed")
        insert = pool.submit(run, cluster, "INSERT INTO t VALUES (2)")
        concurrent.futures.wait([insert], timeout=20)
        for worker in far:
            cluster.restart(worker)
        insert.result()
        assert run(cluster, ROWS) == [(1,), (2,)]


def test_ops7_copies_in_one_of_two_zones_count_as_short_until_the_other_is_retired(tmp_path):
    short = "SELECT files_under_replicated FROM system.tables"
    held = "SELECT sum(stored_files) FROM system.workers WHERE zone = 'a'"
    with in_zones(tmp_path, "aab") as (cluster, _, (far,)):
        far.kill()
        wait_until(lambda: run(cluster, held) == [(2,)], "the repair")
        assert run(cluster, short) == [(1,)]
        run(cluster, f"ALTER WORKER '{far.name}' RETIRE")
        wait_until(lambda: run(cluster, short) == [(0,)], "one zone to be enough")
