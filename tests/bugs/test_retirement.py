"""A worker that is `retired` can be removed, and nothing is lost."""

import os
import signal
import time

import pytest

from harness import disks
from harness.cluster import Cluster, Node, wait_until
from harness.web import ask
from tests.bugs import on_each_catalog
from tests.bugs.faulty_disk import during, with_faulty_disks
from tests.bugs.test_histories import add_worker, await_state, start_with
from tests.bugs.test_recovery import RECOVER, await_workers, back_up, replace_catalog, started
from tests.bugs.test_storage import error_of, run, small_cluster
from tests.bugs.test_upgrade import in_catalog
from tests.test_catalog_quorum import await_replicas

ONE_COPY = "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n"
LISTED = "SELECT 1 FROM system.workers WHERE stored_files > 0"
#: Several of the keeper's rounds.
SETTLING_SECONDS = 4


def begin_to_retire(cluster: Cluster, worker: Node) -> None:
    run(cluster, f"ALTER WORKER '{worker.name}' RETIRE")


def wait_for_state(cluster: Cluster, worker: Node, state: str | None) -> None:
    wait_until(lambda: disks.worker_states(cluster).get(worker.name) == state, f"it to be {state}")


def holder_in(cluster: Cluster) -> Node:
    return next(it for it in cluster.workers if disks.copies_on(it))


def test_rec17_a_copy_that_cannot_be_read_for_a_while_is_moved_before_its_worker_retires(tmp_path):
    with with_faulty_disks(tmp_path, workers=3) as cluster:
        run(cluster, ONE_COPY)
        holder = holder_in(cluster)
        with during(cluster, "UNREADABLE"):
            assert error_of(cluster, "SELECT n FROM t")
            time.sleep(SETTLING_SECONDS / 2)
            wait_until(lambda: not run(cluster, LISTED), "the copy to be taken off the list")
            begin_to_retire(cluster, holder)
            time.sleep(SETTLING_SECONDS)
            assert disks.worker_states(cluster)[holder.name] != "retired"
        wait_for_state(cluster, holder, "retired")
        holder.kill()
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_ops17_a_worker_is_not_retired_while_its_absent_disk_has_an_only_copy(tmp_path):
    with small_cluster(tmp_path, workers=3) as cluster:
        run(cluster, ONE_COPY)
        holder = holder_in(cluster)
        holder.kill()
        disk = holder.dir.rename(tmp_path / "unmounted")
        cluster.restart(holder)
        wait_for_state(cluster, holder, "active")
        begin_to_retire(cluster, holder)
        time.sleep(SETTLING_SECONDS)
        assert disks.worker_states(cluster)[holder.name] != "retired"

        holder.kill()
        holder.dir.rename(tmp_path / "mount point")
        disk.rename(holder.dir)
        cluster.restart(holder)
        wait_for_state(cluster, holder, "retired")
        holder.kill()
        assert run(cluster, "SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize(
    "ending",
    [("COMMIT", "DROP TABLE t"), ("DROP TABLE t", "CREATE VIEW v AS SELECT 1", "COMMIT")],
    ids=["after", "before"],
)
def test_rec16_a_held_cursor_keeps_its_own_files_if_they_are_dropped_around_the_commit(
    tmp_path, ending
):
    rows = 1_500_000
    with small_cluster(tmp_path, workers=4, disk="2GiB") as cluster, cluster.connect() as reader:
        reader.execute("BEGIN")
        reader.execute(f"CREATE TABLE t AS SELECT md5(g::text) s FROM generate_series(1, {rows}) g")
        # Its answer is far larger than what is computed ahead of the client.
        reader.execute("DECLARE c CURSOR WITH HOLD FOR SELECT repeat(s, 8) FROM t")
        files = set(disks.copy_counts(cluster.workers))
        time.sleep(SETTLING_SECONDS / 2)
        for statement in ending:
            reader.execute(statement)
        time.sleep(SETTLING_SECONDS)
        leaving = [it for it in cluster.workers if min(files) in disks.copy_counts([it])][:2]
        for worker in leaving:
            begin_to_retire(cluster, worker)
            wait_for_state(cluster, worker, "retired")
            worker.kill()
        assert set(disks.copy_counts([it for it in cluster.workers if it not in leaving])) >= files
        assert reader.execute("MOVE ALL IN c").statusmessage == f"MOVE {rows}"


def test_ops6_the_files_of_a_backup_do_with_the_workers_that_stay(tmp_path):
    short = "SELECT sum(files_under_replicated) FROM system.tables"
    with small_cluster(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        (kept,) = disks.copy_counts(cluster.workers)
        back_up(cluster)
        run(cluster, "CREATE OR REPLACE TABLE t WITH (copies = 1) AS SELECT * FROM t")
        for staying in (2, 1):
            begin_to_retire(cluster, cluster.workers[staying])
            wait_for_state(cluster, cluster.workers[staying], "retired")
            assert disks.copy_counts(cluster.workers[:staying])[kept] == staying
        wait_until(lambda: run(cluster, short) == [(0,)], "no file to be short")


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_led12_a_worker_stays_retired_on_an_empty_folder_until_it_is_resumed(tmp_path, catalog):
    with small_cluster(tmp_path, workers=3, catalog=catalog) as cluster:
        worker = cluster.workers[0]
        begin_to_retire(cluster, worker)
        wait_for_state(cluster, worker, "retired")
        worker.kill()
        wait_for_state(cluster, worker, None)
        cluster.restart(worker, empty_disk=True)
        wait_for_state(cluster, worker, "retired")
        for number in range(4):
            run(cluster, f"CREATE TABLE t{number} AS SELECT 1 AS n")
        assert not run(cluster, f"{LISTED} AND name = '{worker.name}'")
        run(cluster, f"ALTER WORKER '{worker.name}' RESUME")
        wait_for_state(cluster, worker, "active")
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")


def test_ops12_a_replica_that_drains_waits_to_hand_over(tmp_path):
    """While one of two replicas is paused, the set cannot take the new worker in."""
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        paused, leaving = cluster.workers
        paused.pause()
        wait_for_state(cluster, paused, "silent")
        wait_for_state(cluster, add_worker(cluster, "new", tmp_path / "new"), "active")
        os.kill(leaving.pid, signal.SIGTERM)
        time.sleep(2 * SETTLING_SECONDS)
        paused.resume()
        wait_until(lambda: not leaving.alive, "it to leave")
        assert "drained" in cluster.log_of(leaving)
        assert run(cluster, "CREATE VIEW w AS SELECT 1") == []


def restart_without(cluster: Cluster, worker: Node) -> None:
    await_replicas(cluster, cluster.workers)
    worker.kill()
    cluster.restart(cluster.coordinator)
    await_workers(cluster, len(cluster.workers) - 1)


def test_n32_a_worker_is_still_lost_after_its_coordinator_restarts(tmp_path):
    def await_lost(count: int) -> None:
        line = f"pivotwell_workers_lost {count}"
        wait_until(lambda: line in ask(cluster.addresses["http"], "/metrics").text, line, 20)

    with started(tmp_path, workers=3) as cluster:
        restart_without(cluster, cluster.workers[0])
        run(cluster, "CREATE VIEW v AS SELECT 1")
        await_lost(1)
        cluster.restart(cluster.workers[0])
        await_lost(0)
        restart_without(cluster, cluster.workers[1])
        run(cluster, "ALTER WORKER 'worker-1' RETIRE")
        await_lost(0)


def test_a_lost_worker_that_is_retired_leaves_the_list_of_every_coordinator(tmp_path):
    def states() -> list[list[tuple]]:
        sql = "SELECT state FROM system.workers WHERE name = 'worker-0'"
        return [session.execute(sql).fetchall() for session in (one, other)]

    with (
        started(tmp_path, workers=3, coordinators=2) as cluster,
        cluster.connect(cluster.coordinators[0]) as one,
        cluster.connect(cluster.coordinators[1]) as other,
    ):
        wait_until(lambda: states() == [[("active",)]] * 2, "the worker")
        await_replicas(cluster, cluster.workers)
        cluster.workers[0].kill()
        wait_until(lambda: states() == [[("lost",)]] * 2, "the worker to be missed")
        one.execute("ALTER WORKER 'worker-0' RETIRE")
        assert states()[0] == []
        wait_until(lambda: states() == [[], []], "the other coordinator to learn of it", 20)


def test_ops39_a_replica_that_is_retired_after_a_restart_leaves_the_set(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        gone, *left = cluster.workers
        restart_without(cluster, gone)
        run(cluster, f"ALTER WORKER '{gone.name}' RETIRE")
        await_replicas(cluster, left)
        replace_catalog(cluster, back_up(cluster))
        start_with(cluster, left)
        assert run(cluster, RECOVER) == []


@on_each_catalog
def test_ops45_a_name_stays_retired_whichever_folder_has_it(tmp_path, catalog):
    with started(tmp_path, workers=4, catalog=catalog) as cluster:
        *_, other, retired = cluster.workers
        begin_to_retire(cluster, retired)
        wait_for_state(cluster, retired, "retired")
        retired.kill()
        await_state(cluster, [add_worker(cluster, "fresh", retired.dir)], "retired")
        wait_until(lambda: in_catalog(cluster, "SELECT 1 FROM disks WHERE name = 'fresh'"), "it")
        await_state(
            cluster, [empty := add_worker(cluster, retired.name, tmp_path / "e")], "retired"
        )
        for worker in empty, other:
            worker.kill()
        await_workers(cluster, 3)
        await_state(cluster, [add_worker(cluster, retired.name, other.dir)], "retired")


@on_each_catalog
def test_ops50_a_forgotten_worker_can_be_retired_after_a_restart(tmp_path, catalog):
    listed = "SELECT 1 FROM disks WHERE name = 'worker-3'"
    with started(tmp_path, workers=4, catalog=catalog) as cluster:
        *left, worker = cluster.workers
        worker.kill()
        await_replicas(cluster, left)
        wait_until(lambda: not in_catalog(cluster, listed), "its disk to be forgotten")
        cluster.restart(cluster.coordinator)
        await_workers(cluster, 3)
        assert error_of(cluster, "ALTER WORKER 'worker-4' RETIRE").sqlstate == "42704"
        begin_to_retire(cluster, worker)
        cluster.restart(worker)
        await_state(cluster, [worker], "retired")


@on_each_catalog
def test_ops58_a_forgotten_worker_can_be_retired_after_a_recovery(tmp_path, catalog):
    listed = "SELECT 1 FROM disks WHERE name = 'later'"
    soon = {"PIVOTWELL_REPAIR_AFTER_SECONDS": "2"}
    with started(tmp_path, workers=3, catalog=catalog, environment=soon) as cluster:
        backup = back_up(cluster)
        later = add_worker(cluster, "later", tmp_path / "later")
        await_replicas(cluster, [*cluster.workers, later])
        later.kill()
        await_replicas(cluster, cluster.workers)
        wait_until(lambda: not in_catalog(cluster, listed), "its disk to be forgotten")
        run(cluster, "CREATE VIEW v AS SELECT 1")
        replace_catalog(cluster, backup)
        start_with(cluster, cluster.workers)
        assert run(cluster, RECOVER) == []
        begin_to_retire(cluster, later)
        cluster.restart(later)
        await_state(cluster, [later], "retired")
