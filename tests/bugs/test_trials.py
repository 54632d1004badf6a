"""A folder from the trial of a backup joins the cluster, and looks like one of its own."""

import shutil

import pytest

from tests.bugs.test_catalog import kill_all
from tests.bugs.test_histories import (
    AHEAD,
    add_worker,
    await_state,
    copy_of,
    start_with,
    try_out,
    with_flags,
)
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
from tests.bugs.test_storage import error_of, run


@pytest.mark.parametrize("case", ["a failover", "a restore"])
def test_ops40_a_trials_worker_with_a_replicas_name_replaces_no_history(tmp_path, case):
    with started(tmp_path, workers=3, catalog="postgres") as cluster:
        lost, *others = cluster.workers
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        folder = try_out(backup, tmp_path / "trial")
        if case == "a failover":
            lost.kill()
            await_workers(cluster, 2)
        else:
            replace_catalog(cluster, backup)
            start_with(cluster, [])
        await_state(cluster, [add_worker(cluster, lost.name, folder)], AHEAD)
        if case == "a failover":
            cluster.postgres.fail_over()
        else:
            assert "have parted" in str(error_of(cluster, RECOVER))
            for worker in others:
                cluster.restart(worker)
        await_workers(cluster, 3)
        assert "have parted" in str(error_of(cluster, RECOVER))
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,)]


@pytest.mark.parametrize("name", ["spare", "worker-0"])
@pytest.mark.parametrize("catalog", ["in use", "restored"])
def test_ops41_nor_does_one_from_a_recovery_that_was_rehearsed_on_copies(tmp_path, catalog, name):
    with started(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        run(cluster, "INSERT INTO t VALUES (2)")
        kill_all(cluster)
        trial = copy_of(backup, tmp_path / "trial", workers=3)
        for worker in cluster.workers:
            shutil.copytree(worker.dir, trial.folder / worker.name)
        with trial:
            run(trial, RECOVER)
            trial.workers[1].kill()
            run(trial, "DROP TABLE t")
        if catalog == "restored":
            replace_catalog(cluster, backup)
        start_with(cluster, [it for it in cluster.workers if it.name != name], empty_disk=False)
        await_state(cluster, [add_worker(cluster, name, trial.workers[0].dir)], AHEAD)
        assert "have parted" in str(error_of(cluster, RECOVER))
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@pytest.mark.parametrize("how", ["copied", "renamed"])
def test_ops46_replicas_that_have_moved_recover_a_backup_from_before_an_acceptance(tmp_path, how):
    with started(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        run(cluster, "DROP TABLE t")
        lose_catalog(cluster, backup)
        run(cluster, ACCEPT)
        run(cluster, "INSERT INTO t VALUES (2)")
        replace_catalog(cluster, backup)
        for worker in cluster.workers:
            if how == "copied":
                shutil.copytree(worker.dir.rename(tmp_path / worker.name), worker.dir)
            else:
                with_flags(worker, name=f"{worker.name}.new")
        start_with(cluster, cluster.workers)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@pytest.mark.parametrize("how", ["copied", "renamed"])
def test_ops52_a_rehearsal_does_not_replace_a_cluster_that_has_moved(tmp_path, how):
    with started(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        run(cluster, "INSERT INTO t VALUES (2)")
        kill_all(cluster)
        trial = copy_of(backup, tmp_path / "trial", workers=3)
        for worker in cluster.workers:
            shutil.copytree(worker.dir, trial.folder / worker.name)
            (trial.folder / worker.name / "tables/disk").unlink()
        with trial:
            run(trial, RECOVER)
            run(trial, "DROP TABLE t")
        for worker in cluster.workers:
            if how == "copied":
                shutil.copytree(worker.dir.rename(tmp_path / worker.name), worker.dir)
            else:
                with_flags(worker, name=f"{worker.name}.new")
        spare = add_worker(cluster, "spare", trial.workers[0].dir)
        cluster.restart(cluster.coordinator)
        await_state(cluster, [spare], AHEAD)
        for worker in cluster.workers:
            cluster.restart(worker)
        await_workers(cluster, 4)
        assert "have parted" in str(error_of(cluster, RECOVER))
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]
