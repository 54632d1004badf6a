"""A folder from the trial of a backup joins the cluster, and looks like one of its own."""

import concurrent.futures
import shutil
import time
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node, wait_until
from tests.bugs import known_issue
from tests.bugs.test_catalog import kill_all, state_of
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
from tests.test_catalog_quorum import SOON, await_replicas, in_catalog, rename


def copy_folder(folder: Path, to: Path) -> Path:
    """A copy that is made within 20 ms of a disk's last commit looks like the original."""
    written = (folder / "tables/stamp").stat().st_ctime
    time.sleep(max(0, written + 0.1 - time.time()))
    return shutil.copytree(folder, to)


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
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,)]


def await_one_commit(cluster: Cluster) -> None:
    """The database has a commit first, then a quorum, and the other disks soon after."""

    def have_the_last() -> bool:
        told = {(it.dir / "tables/stamp").read_text()[:16] for it in cluster.workers}
        (last,) = in_catalog(cluster, "SELECT max(committed) FROM epochs")
        return told == {f"{last:016x}"}

    wait_until(have_the_last, "all to catch up")


def replace_by_tried_copies(cluster: Cluster, workers: list[Node], folder: Path) -> Path:
    """Leaves the cluster stopped, and these workers on copies of their whole folders, on which a
    backup was accepted and `t` dropped. Returns that backup."""
    run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
    await_replicas(cluster, cluster.workers)
    backup = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (2)")
    await_one_commit(cluster)
    kill_all(cluster)
    trial = copy_of(backup, folder, workers=len(workers))
    for worker in workers:
        with_flags(worker, dir=copy_folder(worker.dir, trial.folder / worker.name))
    with trial:
        run(trial, ACCEPT)
        run(trial, "DROP TABLE t")
    return backup


@pytest.mark.parametrize("catalog", ["in use", "restored"])
def test_ops40_nor_does_a_copy_that_has_a_replicas_disk_id_too(tmp_path, catalog):
    with started(tmp_path, workers=3) as cluster:
        backup = replace_by_tried_copies(cluster, cluster.workers[:1], tmp_path / "trial")
        if catalog == "restored":
            replace_catalog(cluster, backup)
        start_with(cluster, cluster.workers)
        await_state(cluster, cluster.workers[:1], AHEAD)
        assert "have parted" in str(error_of(cluster, RECOVER))
        if catalog == "restored":
            assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))
            cluster.stop()
            cluster.start()
        assert run(cluster, RECOVER if catalog == "restored" else ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_ops40_replicas_that_join_late_disown_what_was_recovered_from_such_a_copy(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        copy, *late = cluster.workers
        backup = replace_by_tried_copies(cluster, [copy], tmp_path / "trial")
        replace_catalog(cluster, backup)
        start_with(cluster, [copy])
        await_state(cluster, [copy], AHEAD)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            recovering = pool.submit(error_of, cluster, RECOVER)
            await_state(cluster, [copy], "active")
            for worker in late:
                cluster.restart(worker)
            assert "may be a backup's trial" in str(recovering.result())
        start_with(cluster, cluster.workers)
        assert state_of(cluster, NUMBERS) == "55000"

        lose_catalog(cluster, backup)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@pytest.mark.parametrize("third", ["there", "late"])
def test_ops40_nor_do_copies_of_most_replicas_under_other_names(tmp_path, third):
    with started(tmp_path, workers=3) as cluster:
        *away, left = cluster.workers
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        backup = back_up(cluster)
        run(cluster, "INSERT INTO t VALUES (2)")
        await_one_commit(cluster)
        kill_all(cluster)
        trial = copy_of(backup, tmp_path / "trial", workers=2)
        for worker in away:
            copy_folder(worker.dir, trial.folder / worker.name)
        with trial:
            run(trial, ACCEPT)
            for worker in trial.workers:
                rename(worker, f"trial-{worker.name}")
                trial.restart(worker)
            await_replicas(trial, trial.workers)
            run(trial, "DROP TABLE t")
            await_one_commit(trial)
        replace_catalog(cluster, backup)
        start_with(cluster, [left] if third == "there" else [])
        copies = [add_worker(cluster, it.name, it.dir) for it in trial.workers]
        await_state(cluster, copies, AHEAD)
        if third == "there":
            assert "have parted" in str(error_of(cluster, RECOVER))
        else:
            assert state_of(cluster, SOON + RECOVER) == "57014"
            cluster.restart(left)
            await_workers(cluster, 3)
            assert "may be a backup's trial" in str(error_of(cluster, RECOVER))
        for copy in copies:
            copy.kill()
        lose_catalog(cluster, backup)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@known_issue("copies of most replicas look like a cluster that has moved", fails_with="the trial")
def test_ops40_nor_do_copies_of_most_replicas(tmp_path):
    """The same steps are a move of the cluster, whose changes a recovery must bring back."""
    with started(tmp_path, workers=3) as cluster:
        copies = cluster.workers[:2]
        replace_catalog(cluster, replace_by_tried_copies(cluster, copies, tmp_path / "trial"))
        start_with(cluster, cluster.workers)
        await_state(cluster, copies, AHEAD)
        assert state_of(cluster, RECOVER) == "55000", "it took the trial"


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
            copy_folder(worker.dir, trial.folder / worker.name)
        with trial:
            run(trial, RECOVER)
            trial.workers[1].kill()
            run(trial, "DROP TABLE t")
        if catalog == "restored":
            replace_catalog(cluster, backup)
        start_with(cluster, [it for it in cluster.workers if it.name != name], empty_disk=False)
        await_state(cluster, [add_worker(cluster, name, trial.workers[0].dir)], AHEAD)
        assert "have parted" in str(error_of(cluster, RECOVER))
        if catalog == "restored":
            assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))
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
                copy_folder(worker.dir.rename(tmp_path / worker.name), worker.dir)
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
            copy_folder(worker.dir, trial.folder / worker.name)
            (trial.folder / worker.name / "tables/disk").unlink()
        with trial:
            run(trial, RECOVER)
            run(trial, "DROP TABLE t")
        for worker in cluster.workers:
            if how == "copied":
                copy_folder(worker.dir.rename(tmp_path / worker.name), worker.dir)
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


@pytest.mark.parametrize("catalog", ["in use", "restored"])
def test_ops57_a_rehearsal_under_other_names_replaces_no_cluster_that_is_late(tmp_path, catalog):
    with started(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        run(cluster, "INSERT INTO t VALUES (2)")
        await_one_commit(cluster)
        kill_all(cluster)
        trial = copy_of(backup, tmp_path / "trial", workers=3)
        for worker in cluster.workers:
            copy_folder(worker.dir, trial.folder / worker.name)
            (trial.folder / worker.name / "tables/disk").unlink()
        with trial:
            run(trial, RECOVER)
            for worker in trial.workers:
                rename(worker, f"trial-{worker.name}")
                trial.restart(worker)
            await_replicas(trial, trial.workers)
            run(trial, "DROP TABLE t")
            await_one_commit(trial)
        if catalog == "restored":
            replace_catalog(cluster, backup)
        start_with(cluster, cluster.workers[:1], empty_disk=False)
        await_state(cluster, [add_worker(cluster, "spare", trial.workers[0].dir)], AHEAD)
        assert state_of(cluster, RECOVER) == "55000"
        for worker in cluster.workers[1:]:
            cluster.restart(worker)
        await_workers(cluster, 4)
        if catalog == "restored":
            assert "may be a backup's trial" in str(error_of(cluster, ACCEPT))
            lose_catalog(cluster, backup)
        assert run(cluster, RECOVER if catalog == "restored" else ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]
