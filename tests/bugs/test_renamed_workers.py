"""Workers come back under new names, as containers do, beside a catalog that may be old."""

import shutil

import pytest

from harness.cluster import Cluster
from tests.bugs.test_catalog import kill_all, snapshot, state_of
from tests.bugs.test_histories import AHEAD, add_worker, await_state, start_with
from tests.bugs.test_recovery import (
    ACCEPT,
    NUMBERS,
    RECOVER,
    await_workers,
    back_up,
    lose_catalog,
    replace_catalog,
    started,
)
from tests.bugs.test_storage import run
from tests.bugs.test_trials import await_one_commit
from tests.test_catalog_quorum import SOON, await_replicas, in_catalog, rename, roll_back_in_place


@pytest.fixture
def cluster(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        yield cluster


def rename_all(cluster: Cluster) -> None:
    for worker in cluster.workers:
        rename(worker, f"{worker.name}.new")


@pytest.mark.parametrize("case", ["a disk is emptied", "the backup has a commit that was given up"])
def test_ops54_renamed_and_copied_replicas_recover_what_followed_an_acceptance(
    cluster, tmp_path, case
):
    monday = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (0)")
    tuesday = back_up(cluster, "tuesday")
    lose_catalog(cluster, monday)
    run(cluster, ACCEPT)
    run(cluster, "INSERT INTO t VALUES (2), (3)")
    await_one_commit(cluster)
    replace_catalog(cluster, monday if case == "a disk is emptied" else tuesday)
    rename_all(cluster)
    for worker in cluster.workers:
        shutil.copytree(worker.dir.rename(tmp_path / worker.name), worker.dir)
    if case == "a disk is emptied":
        shutil.rmtree(cluster.workers[0].dir)
    start_with(cluster, cluster.workers)
    await_state(cluster, cluster.workers[1:], AHEAD)
    if case == "a disk is emptied":
        assert state_of(cluster, SOON + RECOVER) == "57014"
        await_state(cluster, cluster.workers, "active")
        add_worker(cluster, "worker-0", tmp_path / "empty")
    assert run(cluster, RECOVER) == []
    assert run(cluster, NUMBERS) == [(1,), (2,), (3,)]


def test_ops54_a_disk_speaks_for_its_replica_though_another_has_its_name(cluster):
    backup = back_up(cluster)
    run(cluster, "DROP TABLE t")
    lose_catalog(cluster, backup)
    run(cluster, ACCEPT)
    first, second, third = cluster.workers
    for worker, name in (first, "worker-3"), (second, "worker-0"), (third, "worker-1"):
        rename(worker, name)
    kill_all(cluster)
    start_with(cluster, cluster.workers, empty_disk=False)
    run(cluster, "INSERT INTO t VALUES (2)")
    await_replicas(cluster, cluster.workers)
    await_one_commit(cluster)
    replace_catalog(cluster, backup)
    start_with(cluster, cluster.workers)
    assert run(cluster, RECOVER) == []
    assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_ops54_one_renamed_disk_brings_back_what_followed_an_acceptance(cluster, tmp_path):
    backup = back_up(cluster)
    run(cluster, "DROP TABLE t")
    lose_catalog(cluster, backup)
    run(cluster, ACCEPT)
    run(cluster, "INSERT INTO t VALUES (2), (3)")
    await_one_commit(cluster)
    replace_catalog(cluster, backup)
    left, *lost = cluster.workers
    rename(left, "left")
    start_with(cluster, [left])
    await_state(cluster, [left], AHEAD)
    assert state_of(cluster, SOON + RECOVER) == "57014"
    for worker in lost:
        cluster.restart(worker, empty_disk=True)
    await_state(cluster, lost, "active")
    assert [state_of(cluster, it) for it in (RECOVER, ACCEPT)] == ["55000", None]
    assert run(cluster, NUMBERS) == [(1,), (2,), (3,)]


def test_ops55_a_renamed_disk_proves_nothing_while_a_replica_is_unheard(cluster, tmp_path):
    """The coordinator sees all workers renamed and one disk emptied, and yet lacks a commit."""
    replaced, missed, _ = cluster.workers
    kill_all(cluster)
    snapshot(cluster, tmp_path / "old.db")
    first = cluster.coordinator.dir.rename(tmp_path / "first coordinator")
    old_disk = replaced.dir.rename(tmp_path / "old disk")
    start_with(cluster, cluster.workers[::2], empty_disk=False)
    cluster.restart(missed)
    await_state(cluster, cluster.workers, "active")
    assert run(cluster, NUMBERS) == [(1,)]
    missed.kill()
    run(cluster, "CREATE VIEW v AS SELECT 2")
    for node in cluster.coordinator, *cluster.workers[::2]:
        node.kill()

    roll_back_in_place(cluster, tmp_path / "old.db")
    shutil.rmtree(cluster.coordinator.dir)
    first.rename(cluster.coordinator.dir)
    cluster.restart(cluster.coordinator)
    for name, folder in {"a": old_disk, "b": missed.dir, "c": tmp_path / "empty"}.items():
        add_worker(cluster, name, folder)
    await_workers(cluster, 3)
    assert state_of(cluster, SOON + "SELECT * FROM v") == "55000"
    for worker in cluster.workers[::2]:
        cluster.restart(worker)
    assert run(cluster, RECOVER) == []
    assert run(cluster, "SELECT * FROM v") == [(2,)]


def test_ops56_replicas_that_are_renamed_twice_recover_a_backup(cluster):
    backup = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (2)")
    for _ in range(2):
        replace_catalog(cluster, backup)
        rename_all(cluster)
        start_with(cluster, cluster.workers)
        assert run(cluster, RECOVER) == []
        await_replicas(cluster, cluster.workers)
        assert run(cluster, NUMBERS) == [(1,), (2,)]
        await_one_commit(cluster)


def test_ops60_new_disks_may_be_renamed_as_soon_as_they_have_recovered_a_backup(cluster):
    backup = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (2)")
    await_one_commit(cluster)
    earlier = set(in_catalog(cluster, "SELECT id FROM disks"))
    replace_catalog(cluster, backup)
    for worker in cluster.workers:
        (worker.dir / "tables/disk").unlink()
    start_with(cluster, cluster.workers)
    await_state(cluster, cluster.workers, AHEAD)
    with cluster.connect() as connection:
        # No disk of its set is left to prove the catalog.
        assert state_of(cluster, RECOVER) == "55000"
        connection.execute(ACCEPT)
        cluster.coordinator.pause()
    kill_all(cluster)
    assert len(set(in_catalog(cluster, "SELECT id FROM disks")) - earlier) == 3
    rename_all(cluster)
    start_with(cluster, cluster.workers, empty_disk=False)
    run(cluster, "INSERT INTO t VALUES (3)")
    await_replicas(cluster, cluster.workers)
    assert run(cluster, NUMBERS) == [(1,), (2,), (3,)]


def test_ops67_workers_that_are_renumbered_keep_their_places(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        await_one_commit(cluster)
        kill_all(cluster)
        for number, worker in enumerate(cluster.workers, 1):
            rename(worker, f"worker-{number}")
        start_with(cluster, cluster.workers, empty_disk=False)
        run(cluster, SOON + "INSERT INTO t VALUES (2)")
        assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_ops71_so_do_those_that_start_in_turn(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        for worker in cluster.workers:
            worker.kill()
        await_workers(cluster, 0)
        for number, worker in enumerate(cluster.workers, 1):
            rename(worker, f"worker-{number}")
            cluster.restart(worker)
            await_state(cluster, [worker], "active")
        run(cluster, SOON + "INSERT INTO t VALUES (2)")
