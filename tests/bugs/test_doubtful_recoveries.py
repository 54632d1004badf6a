"""`RECOVER` cannot tell the cluster's history from a trial's, and nothing may be lost by that."""

import shutil
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, Node, wait_until
from tests.bugs import known_issue, on_each_catalog
from tests.bugs.test_catalog import kill_all, state_of
from tests.bugs.test_histories import AHEAD, add_worker, await_state, copy_of, start_with
from tests.bugs.test_recovery import (
    ACCEPT,
    NUMBERS,
    RECOVER,
    await_workers,
    back_up,
    lose_catalog,
    records,
    replace_catalog,
    started,
)
from tests.bugs.test_storage import error_of, run
from tests.bugs.test_trials import await_one_commit, copy_folder
from tests.test_catalog_quorum import SOON, await_replicas, rename, replicas


def restore_beside_a_copied_survivor(
    cluster: Cluster, folder: Path, keeps_its_id: bool = True
) -> Path:
    """The other worker was given up, and is back. Returns the backup."""
    survivor = cluster.workers[0]
    run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n WHERE false")
    await_replicas(cluster, cluster.workers)
    backup = back_up(cluster)
    cluster.workers[1].kill()
    await_workers(cluster, 1)
    run(cluster, ACCEPT)
    survivor.kill()
    copy_folder(survivor.dir.rename(folder / "old disk"), survivor.dir)
    cluster.restart(survivor)
    run(cluster, "INSERT INTO t VALUES (2)")
    if not keeps_its_id:
        survivor.kill()
        (survivor.dir / "tables/disk").unlink()
    replace_catalog(cluster, backup)
    start_with(cluster, cluster.workers)
    await_state(cluster, [survivor], AHEAD)
    return backup


def test_ops62_an_acceptance_does_not_at_once_give_up_a_copied_survivor(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        backup = restore_beside_a_copied_survivor(cluster, tmp_path)
        refusal = error_of(cluster, RECOVER)
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))
        assert "none that an acceptance has given up" in str(refusal)
        replace_catalog(cluster, backup)
        shutil.rmtree(cluster.workers[1].dir)
        start_with(cluster, cluster.workers)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(2,)]


@known_issue("a copied survivor looks like a trial's copy", fails_with="have parted")
def test_ops62_a_copied_survivor_recovers_a_backup_beside_the_given_up_worker(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        restore_beside_a_copied_survivor(cluster, tmp_path)
        run(cluster, RECOVER)


def test_ops69_an_acceptance_does_not_at_once_give_up_what_several_workers_have(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        survivor, given_up = cluster.workers
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        backup = back_up(cluster)
        given_up.kill()
        await_workers(cluster, 1)
        run(cluster, ACCEPT)
        new = [add_worker(cluster, name, tmp_path / name) for name in ("new-0", "new-1")]
        await_replicas(cluster, [survivor, *new])
        run(cluster, "INSERT INTO t VALUES (2)")
        cluster.restart(survivor, empty_disk=True)
        wait_until(lambda: records(survivor), "it to be filled")
        for worker in new:
            worker.kill()
        replace_catalog(cluster, backup)
        start_with(cluster, [survivor, given_up, *new])
        await_state(cluster, [survivor, *new], AHEAD)
        assert "have parted" in str(error_of(cluster, RECOVER))
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))


def test_ops69_nor_what_one_worker_has_on_a_disk_that_the_backup_does_not_list(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        survivor = cluster.workers[0]
        backup = restore_beside_a_copied_survivor(cluster, tmp_path, keeps_its_id=False)
        assert "have parted" in str(error_of(cluster, RECOVER))
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT)), "it gave them up"
        replace_catalog(cluster, backup)
        shutil.rmtree(cluster.workers[1].dir)
        start_with(cluster, cluster.workers)
        await_state(cluster, [survivor], AHEAD)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(2,)]


def test_ops70_a_recovery_that_misses_the_worker_erases_no_doubt(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        restore_beside_a_copied_survivor(cluster, tmp_path)
        assert state_of(cluster, RECOVER) == "55000"
        (survivor := cluster.workers[0]).kill()
        await_workers(cluster, 1)
        assert state_of(cluster, RECOVER) == "55000"
        cluster.restart(survivor)
        await_state(cluster, [survivor], AHEAD)
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))


@on_each_catalog
def test_ops63_a_refused_recovery_is_remembered_by_every_coordinator(tmp_path, catalog):
    with started(tmp_path, workers=2, coordinators=2, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        run(cluster, "DROP TABLE t")
        lose_catalog(cluster, backup)
        run(cluster, ACCEPT)
        run(cluster, "INSERT INTO t VALUES (2)")
        await_one_commit(cluster)
        replace_catalog(cluster, backup)
        first, second = cluster.coordinators
        rename(stranger := cluster.workers[0], "stranger")
        (stranger.dir / "tables/disk").unlink()
        cluster.restart(second, empty_disk=True)
        start_with(cluster, [stranger])
        await_state(cluster, [stranger], AHEAD)
        with cluster.connect(first) as connection, pytest.raises(psycopg.Error, match="parted"):
            connection.execute(RECOVER)
        with cluster.connect(second) as connection:
            with pytest.raises(psycopg.Error, match="Nothing has been given up"):
                connection.execute(ACCEPT)
            connection.execute(ACCEPT)


def go_on_under_other_names(
    cluster: Cluster, folder: Path, how: str, keep_ids: bool = True
) -> tuple[Path, list[Node]]:
    """Returns a backup, and the stopped workers of its trial. The first lacks the last commit."""
    run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
    await_replicas(cluster, cluster.workers)
    backup = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (2)")
    await_one_commit(cluster)
    kill_all(cluster)
    trial = copy_of(backup, folder, workers=3)
    for worker in cluster.workers:
        copy_folder(worker.dir, trial.folder / worker.name)
        if not keep_ids:
            (trial.folder / worker.name / "tables/disk").unlink()
    with trial:
        run(trial, how)
        for worker in trial.workers:
            rename(worker, f"trial-{worker.name}")
            trial.restart(worker)
        await_replicas(trial, trial.workers)
        run(trial, "DROP TABLE t")
        await_one_commit(trial)
        trial.workers[0].kill()
        run(trial, "CREATE VIEW v AS SELECT 1")
        kill_all(trial)
    return backup, trial.workers


def test_ops64_a_replica_speaks_before_a_copy_that_has_taken_its_disk_id(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        backup, tried = go_on_under_other_names(cluster, tmp_path / "trial", ACCEPT)
        replace_catalog(cluster, backup)
        start_with(cluster, [])
        await_state(cluster, [add_worker(cluster, it.name, it.dir) for it in tried], AHEAD)
        for worker in cluster.workers:
            cluster.restart(worker)
        await_state(cluster, cluster.workers, AHEAD)
        assert "have parted" in str(error_of(cluster, RECOVER))


def test_ops65_a_recovery_stays_tentative_through_its_steps(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        backup, tried = go_on_under_other_names(cluster, tmp_path / "trial", RECOVER, False)
        replace_catalog(cluster, backup)
        start_with(cluster, cluster.workers[:1], empty_disk=False)
        for worker in tried[:2]:
            await_state(cluster, [add_worker(cluster, worker.name, worker.dir)], AHEAD)
            assert state_of(cluster, SOON + RECOVER) in ("55000", "57014")
        for worker in cluster.workers[1:]:
            cluster.restart(worker)
        await_workers(cluster, 5)
        assert "may be a backup's trial" in str(error_of(cluster, ACCEPT))


def test_ops72_a_standby_takes_no_rehearsal_from_copies_under_other_names(tmp_path):
    with started(tmp_path, workers=3, catalog="postgres") as cluster:
        _, tried = go_on_under_other_names(cluster, tmp_path / "trial", RECOVER)
        cluster.postgres.fail_over()
        start_with(cluster, [])
        await_state(cluster, [add_worker(cluster, it.name, it.dir) for it in tried[1:]], AHEAD)
        state_of(cluster, SOON + RECOVER)
        assert replicas(cluster) == [it.name for it in cluster.workers], "it took the rehearsal"


def test_ops73_an_acceptance_counts_workers_that_joined_after_the_refusal(tmp_path):
    with started(tmp_path, workers=2) as cluster:
        survivor, given_up = cluster.workers
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        backup = back_up(cluster)
        given_up.kill()
        await_workers(cluster, 1)
        run(cluster, ACCEPT)
        new = [add_worker(cluster, name, tmp_path / name) for name in ("new-0", "new-1")]
        await_replicas(cluster, [survivor, *new])
        run(cluster, "INSERT INTO t VALUES (2)")
        cluster.restart(survivor, empty_disk=True)
        wait_until(lambda: records(survivor), "it to be filled")
        for worker in new:
            worker.kill()
        replace_catalog(cluster, backup)
        start_with(cluster, [survivor, given_up])
        await_state(cluster, [survivor], AHEAD)
        assert "have parted" in str(error_of(cluster, RECOVER))
        for worker in new:
            cluster.restart(worker)
        await_state(cluster, [survivor, *new], AHEAD)
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT)), "it gave them up"
