"""A folder from the trial of a backup, or from a clone, is started for the cluster."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness import paths
from harness.cluster import Cluster, Node, wait_until
from tests.bugs import known_issue, on_each_catalog
from tests.bugs.test_catalog import kill_all, snapshot, state_of
from tests.bugs.test_histories import AHEAD, add_worker, await_state, start_with, with_flags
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
from tests.test_catalog_quorum import await_replicas, in_catalog, roll_back_in_place

BRIEFLY = "SET statement_timeout = '1s'; "


def copy_folder(folder: Path, to: Path) -> Path:
    """A copy that is made within 20 ms of a disk's last commit looks like the original."""
    written = (folder / "tables/stamp").stat().st_ctime
    time.sleep(max(0, written + 0.1 - time.time()))
    return shutil.copytree(folder, to)


def await_one_commit(cluster: Cluster) -> None:
    """The database has a commit first, then a quorum, and the other disks soon after."""

    def have_the_last() -> bool:
        told = {(it.dir / "tables/stamp").read_text()[:16] for it in cluster.workers}
        (last,) = in_catalog(cluster, "SELECT max(committed) FROM epochs")
        return told == {f"{last:016x}"}

    wait_until(have_the_last, "all to catch up")


def await_refusal(cluster: Cluster, workers: list[Node]) -> None:
    wait_until(lambda: not any(it.alive for it in workers), "them to be refused")
    assert "belongs to another cluster" in cluster.log.read_text()


def fill_and_stop(cluster: Cluster) -> Path:
    """Returns a backup that lacks the second row."""
    run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
    await_replicas(cluster, cluster.workers)
    backup = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (2)")
    await_one_commit(cluster)
    kill_all(cluster)
    return backup


def try_out(cluster: Cluster, backup: Path, folder: Path, how: str) -> list[Node]:
    """Returns the stopped workers of a trial that has dropped `t`. They have the names of the
    cluster's, and if they are copies, the same disk ids."""
    trial = started(folder, workers=3, catalog="sqlite")
    trial.folder.mkdir(parents=True)
    for worker in cluster.workers if "copies" in how else []:
        copy_folder(worker.dir, trial.folder / worker.name)
    if how.startswith("copied"):
        snapshot(cluster, trial.catalog) if "copies" in how else shutil.copy(backup, trial.catalog)
    else:
        flags = ["--adopt"] * ("copies" in how) + ["--no-replay"] * (how == "accepted on copies")
        restore = [paths.PROGRAM, "restore", "--catalog", trial.catalog, "--from", backup]
        subprocess.run([*restore, *flags], check=True)
    with trial:
        if "accepted" in how:
            run(trial, ACCEPT)
        run(trial, "DROP TABLE t")
        await_one_commit(trial)
    return trial.workers


@pytest.mark.parametrize(
    ("how", "catalog"),
    [
        ("accepted on new workers", "postgres"),
        ("accepted on copies", "sqlite"),
        ("rehearsed on copies", "postgres"),
        ("copied by hand, and accepted on new workers", "sqlite"),
        ("copied with copies of all folders", "sqlite"),
    ],
)
def test_ops1_ops36_ops40_ops41_no_trial_is_taken_for_the_cluster(tmp_path, how, catalog):
    """Its workers come first and in the place of all replicas, and then beside those."""
    with started(tmp_path, workers=3, catalog=catalog) as cluster:
        backup = fill_and_stop(cluster)
        tried = try_out(cluster, backup, tmp_path / "trial", how)
        for state in "in use, or a standby", "restored":
            if state == "restored":
                replace_catalog(cluster, backup)
            elif cluster.postgres:
                cluster.postgres.fail_over()
            start_with(cluster, [])
            await_refusal(cluster, [add_worker(cluster, it.name, it.dir) for it in tried])
            assert state_of(cluster, BRIEFLY + RECOVER) == "57014"
            start_with(cluster, cluster.workers)
            await_refusal(cluster, [add_worker(cluster, "spare", tried[0].dir)])
            assert run(cluster, RECOVER) == []
            assert run(cluster, NUMBERS) == [(1,), (2,)]


def go_on_as_a_clone(cluster: Cluster, folder: Path) -> None:
    """Snapshots of all machines go on with every id, and drop `t`. The original workers' folders
    are moved to `folder`, and so keep their times. The catalog is then the original again."""
    fill_and_stop(cluster)
    cluster.postgres.lag() if cluster.postgres else snapshot(cluster, folder / "real.db")
    for worker in cluster.workers:
        copy_folder(worker.dir.rename(folder / worker.name), worker.dir)
    start_with(cluster, cluster.workers)
    run(cluster, "DROP TABLE t")
    await_one_commit(cluster)
    for node in cluster.coordinator, *cluster.workers:
        node.kill()
    if cluster.postgres:
        cluster.postgres.fail_over()
    else:
        roll_back_in_place(cluster, folder / "real.db")


def replace_by_clones(cluster: Cluster, count: int, folder: Path) -> None:
    """So many of a clone's workers take the places of the cluster's."""
    go_on_as_a_clone(cluster, folder)
    for worker in cluster.workers[count:]:
        shutil.rmtree(worker.dir)
        (folder / worker.name).rename(worker.dir)
    start_with(cluster, cluster.workers)
    await_state(cluster, cluster.workers[:count], AHEAD)


def test_ops41_nor_is_a_clone_of_the_whole_cluster_beside_its_replicas(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        replace_by_clones(cluster, 1, tmp_path)
        assert "have not gone on with" in str(error_of(cluster, RECOVER))
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@on_each_catalog
def test_ops64_ops72_nor_are_clones_that_join_before_their_originals(tmp_path, catalog):
    """The originals have to give up their disks' ids. With PostgreSQL the catalog is a standby."""
    with started(tmp_path, workers=3, catalog=catalog) as cluster:
        go_on_as_a_clone(cluster, tmp_path)
        start_with(cluster, [])
        clones = [add_worker(cluster, f"clone-{it.name}", it.dir) for it in cluster.workers]
        await_state(cluster, clones, AHEAD)
        for worker in cluster.workers:
            add_worker(cluster, worker.name, tmp_path / worker.name)
        await_workers(cluster, 6)
        assert "have not gone on with" in str(error_of(cluster, RECOVER))
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))
        run(cluster, ACCEPT)
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@known_issue("snapshots of all machines keep every id", fails_with="it took the clone")
def test_ops40_nor_are_clones_of_most_replicas(tmp_path):
    """The same steps roll the catalog and one disk back, and a recovery must make up for that."""
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        replace_by_clones(cluster, 2, tmp_path)
        assert state_of(cluster, RECOVER) == "55000", "it took the clone"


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
