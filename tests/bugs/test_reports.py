"""What an operator is told of workers, disks and readiness is true."""

import pytest

from harness import disks, namespaces
from harness.cluster import Cluster, wait_until
from harness.web import ask
from tests.bugs.test_recovery import RECOVER, back_up, lose_catalog
from tests.bugs.test_storage import error_of, run, small_cluster
from tests.checker import network
from tests.test_operations import scrape

ONE_FILE = "CREATE TABLE t AS SELECT 1 AS n"


def await_states(cluster: Cluster, *states: str) -> None:
    def are_shown() -> bool:
        found = disks.worker_states(cluster)
        assert "disk failed" not in found.values()
        return tuple(found.get(it.name) for it in cluster.workers) == states

    wait_until(are_shown, f"the workers to be {states}")


def test_big3_a_worker_that_cannot_be_called_has_no_failed_disk(tmp_path):
    network.require()
    with namespaces.private(), small_cluster(tmp_path, workers=3) as cluster:
        run(cluster, ONE_FILE)
        with network.port_closed(cluster.workers[0]):
            await_states(cluster, "cut off", "active", "active")
            with network.port_closed(cluster.workers[1]):
                await_states(cluster, "silent", "silent", "active")
        await_states(cluster, "active", "active", "active")
        assert "a disk has failed" not in cluster.log_of(cluster.coordinator)


def test_ops44_a_coordinator_that_can_call_no_worker_is_not_ready(tmp_path):
    network.require()
    with namespaces.private(), small_cluster(tmp_path) as cluster:
        address, (one, other) = cluster.addresses["http"], cluster.workers
        with network.port_closed(one), network.port_closed(other):
            await_states(cluster, "silent", "silent")
            shown = ask(address, "/api/overview").json
            assert (shown["workers_active"], shown["workers_silent"]) == (0, 2)
            assert ask(address, "/ready").status == 503
        wait_until(lambda: ask(address, "/ready").status == 200, "it to be ready")


def test_ops8_a_coordinator_with_a_stale_catalog_is_not_ready(tmp_path):
    with small_cluster(tmp_path, workers=3) as cluster:
        backup = back_up(cluster)
        run(cluster, ONE_FILE)
        lose_catalog(cluster, backup)
        address = cluster.addresses["http"]
        assert error_of(cluster, "SELECT n FROM t").sqlstate == "55000"
        assert [ask(address, it).status for it in ("/health", "/ready")] == [200, 503]
        run(cluster, RECOVER)
        wait_until(lambda: ask(address, "/ready").status == 200, "it to be ready")


@pytest.mark.parametrize("was_counted", [True, False])
def test_led18_the_gauge_of_short_files_rises_while_the_database_is_down(tmp_path, was_counted):
    with small_cluster(tmp_path, catalog="postgres") as cluster:
        run(cluster, ONE_FILE)
        address, gauge = cluster.addresses["http"], "pivotwell_files_under_replicated"
        if was_counted:
            wait_until(lambda: scrape(address)[gauge] == 0, "both copies")
        cluster.postgres.crash()
        cluster.workers[0].kill()
        wait_until(lambda: scrape(address)[gauge] == 1, "the gauge to rise")
