"""Mistakes with backups and trials that cluster ids do not catch, or make worse."""

import dataclasses
import re
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from harness import disks, paths, ports
from harness.cluster import Cluster, Node, wait_until
from tests.bugs.test_catalog import kill_all, snapshot, state_of
from tests.bugs.test_failover import ask, await_service
from tests.bugs.test_histories import AHEAD, add_worker, await_state, start_with, with_flags
from tests.bugs.test_recovery import ACCEPT, NUMBERS, await_workers, back_up, started
from tests.bugs.test_storage import run
from tests.bugs.test_trials import await_one_commit, await_refusal, copy_folder, fill_and_stop
from tests.test_adoption import ids, restore
from tests.test_catalog_quorum import await_replicas, roll_back_in_place

REFUSALS = ["55000", "57014"]


@pytest.fixture
def cluster(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        yield cluster


def numbers(cluster: Cluster, at: Node | None = None) -> list[int] | str | None:
    """Or the SQLSTATE."""
    try:
        with cluster.connect(at) as connection:
            connection.execute("SET statement_timeout = '10s'")
            return [n for (n,) in connection.execute(NUMBERS)]
    except psycopg.Error as error:
        return error.sqlstate


def on_copies(cluster: Cluster, folder: Path) -> Cluster:
    """A trial that has copies of the folders, and no catalog yet."""
    trial = started(folder / "trial", workers=3, catalog="sqlite")
    trial.folder.mkdir(parents=True)
    for worker in cluster.workers:
        copy_folder(worker.dir, trial.folder / worker.name)
    return trial


def drop_the_table(trial: Cluster) -> None:
    run(trial, "DROP TABLE t")
    await_one_commit(trial)


def go_on_with_the_first(cluster: Cluster, folder: Path) -> None:
    """The others are given up, so the cluster takes a new id. It adds a row, and is stopped."""
    start_with(cluster, cluster.workers[:1], empty_disk=False)
    spares = [add_worker(cluster, it.name, folder / it.name) for it in cluster.workers[1:]]
    wait_until(lambda: cluster.active_workers() == 3, "the workers")
    run(cluster, ACCEPT)
    run(cluster, "INSERT INTO t VALUES (3)")
    for node in cluster.coordinator, cluster.workers[0], *spares:
        node.kill()


def test_id1_a_worker_with_a_later_id_stops_a_catalog_that_was_rolled_back(tmp_path):
    """The second coordinator was down meanwhile. All workers run, and the first has the row."""
    with started(tmp_path, workers=3, coordinators=2, catalog="sqlite") as cluster:
        fill_and_stop(cluster)
        snapshot(cluster, tmp_path / "old.db")
        go_on_with_the_first(cluster, tmp_path)
        roll_back_in_place(cluster, tmp_path / "old.db")
        second = cluster.coordinators[1]
        for node in second, *cluster.workers:
            cluster.restart(node)
        wait_until(lambda: (cluster.active_workers(second) or 0) >= 2, "the workers")
        time.sleep(2)
        found = numbers(cluster, second)
        assert found in [*REFUSALS, [1, 2, 3]], f"it is stale: {found}"

        # Only the catalog can tell the next coordinator of the refused worker.
        cluster.workers[0].kill()
        cluster.restart(second)
        wait_until(lambda: (cluster.active_workers(second) or 0) >= 2, "the workers")
        found = numbers(cluster, second)
        assert found in [*REFUSALS, [1, 2, 3]], f"it has forgotten: {found}"


def test_id2_a_new_disk_proves_nothing_beside_the_replica_whose_name_it_has(cluster, tmp_path):
    """The replica that went on comes first, under another name."""
    run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n UNION SELECT 2")
    await_replicas(cluster, cluster.workers)
    backup = back_up(cluster)
    await_one_commit(cluster)
    kill_all(cluster)
    go_on_with_the_first(cluster, tmp_path)
    cluster.set_catalog_aside("lost")
    restore(cluster.catalog, backup, "--adopt")
    went_on, *given_up = cluster.workers
    start_with(cluster, [])
    await_refusal(cluster, [add_worker(cluster, "moved", went_on.dir)])
    for worker in given_up:
        cluster.restart(worker)
    add_worker(cluster, went_on.name, tmp_path / "empty")
    await_workers(cluster, 3)
    found = numbers(cluster)
    assert found in [*REFUSALS, [1, 2, 3]], f"it is stale: {found}"


def test_id3_a_rehearsal_on_a_copy_of_the_restored_catalog_has_its_own_id(cluster, tmp_path):
    """Two of its workers are then started in the place of the cluster's."""
    backup = fill_and_stop(cluster)
    cluster.set_catalog_aside("lost")
    restore(cluster.catalog, backup, "--adopt")
    trial = on_copies(cluster, tmp_path)
    shutil.copy(cluster.catalog, trial.catalog)
    with trial:
        drop_the_table(trial)
    start_with(cluster, [])
    for worker in trial.workers[:2]:
        add_worker(cluster, worker.name, worker.dir)
    cluster.restart(cluster.workers[2])
    found = numbers(cluster)
    assert found in [*REFUSALS, [1, 2]], f"it took the trial: {found}"


def test_id4_one_worker_of_a_trial_is_not_replayed_over_all_replicas(cluster, tmp_path):
    """The trial is the manual's, and the administrator does what each message says."""
    backup = fill_and_stop(cluster)
    trial = on_copies(cluster, tmp_path)
    for worker in cluster.workers:
        for name in *disks.CLUSTER_FILES, "tables/disk":
            (trial.folder / worker.name / name).unlink()
    restore(trial.catalog, backup)
    with trial:
        run(trial, ACCEPT)
        drop_the_table(trial)

    cluster.set_catalog_aside("lost")
    restore(cluster.catalog, backup, "--adopt")
    start_with(cluster, [])
    await_refusal(cluster, [spare := add_worker(cluster, "spare", trial.workers[0].dir)])
    advised = re.findall(r"restore --adopt ([0-9a-f-]{36})", cluster.log.read_text())
    cluster.coordinator.kill()
    cluster.set_catalog_aside("refused")
    restore(cluster.catalog, backup, "--adopt", *advised)
    for node in cluster.coordinator, spare, *cluster.workers:
        cluster.restart(node)
    wait_until(lambda: (cluster.active_workers() or 0) >= 3, "the workers")
    if numbers(cluster) in REFUSALS and AHEAD not in disks.worker_states(cluster).values():
        run(cluster, ACCEPT)
    found = numbers(cluster)
    assert found in [*REFUSALS, [1, 2]], f"it took the trial: {found}"


def test_id5_a_cluster_that_has_been_fenced_reads_no_old_rows(cluster, tmp_path):
    """One worker knows only the old coordinator, and reads the files of those that were adopted."""
    run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
    await_replicas(cluster, cluster.workers)
    restore(catalog := tmp_path / "new.db", back_up(cluster), "--adopt")
    listen, sql, flight, http = (ports.free_address() for _ in range(4))
    for worker in cluster.workers:
        worker.command += ["--coordinator", listen]
        cluster.restart(worker)
    assert numbers(cluster) == [1]
    old = cluster.coordinator
    new = dataclasses.replace(old, command=list(old.command), doors={"sql": sql})
    with_flags(new, catalog=catalog, dir=tmp_path / "new", name="new", listen=listen)
    with_flags(new, sql=sql, flight=flight, http=http)
    new.runs_as(cluster._spawn(new.command).pid)
    await_service(cluster, new)
    assert ask(cluster, new, "INSERT INTO t VALUES (2)") == []

    del cluster.workers[0].command[-2:]
    add_worker(cluster, "left behind", tmp_path / "left behind")
    found = numbers(cluster, old)
    assert found in [*REFUSALS, [1, 2]], f"it is stale: {found}"


def test_id6_workers_that_were_pointed_at_a_rehearsal_can_come_back(cluster, tmp_path):
    """They have a commit that it lacks, so it has given them none of its own."""
    backup = fill_and_stop(cluster)
    trial = on_copies(cluster, tmp_path)
    restore(trial.catalog, backup, "--adopt")
    start_with(cluster, cluster.workers, empty_disk=False)
    run(cluster, "INSERT INTO t VALUES (3)")
    await_one_commit(cluster)
    kill_all(cluster)
    with trial:
        drop_the_table(trial)
        for worker in trial.workers:
            worker.kill()
        await_state(trial, [add_worker(trial, it.name, it.dir) for it in cluster.workers], AHEAD)
    start_with(cluster, [], empty_disk=False)
    for worker in cluster.workers:
        cluster.restart(worker)
    wait_until(
        lambda: cluster.active_workers() == 3 or not any(it.alive for it in cluster.workers),
        "them to join or be refused",
    )
    assert all(it.alive for it in cluster.workers), "the rehearsal has kept them"
    assert numbers(cluster) == [1, 2, 3]


def test_id8_a_clone_refuses_the_original_of_a_worker_that_it_has(cluster, tmp_path):
    """The original has no commit that the clone lacks."""
    fill_and_stop(cluster)
    clone = on_copies(cluster, tmp_path)
    snapshot(cluster, clone.catalog)
    with clone:
        drop_the_table(clone)
        original = add_worker(clone, "stray", cluster.workers[0].dir)
        await_refusal(clone, [original])
    start_with(cluster, cluster.workers, empty_disk=False)
    assert numbers(cluster) == [1, 2]


def test_id9_a_database_that_is_made_from_a_template_is_a_copy(tmp_path):
    with started(tmp_path, workers=1, catalog="postgres") as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        first = ids(cluster)
        cluster.stop()
        cluster.postgres.administer(
            "ALTER DATABASE postgres RENAME TO original",
            "CREATE DATABASE postgres TEMPLATE original",
        )
        cluster.start()
        run(cluster, "DROP VIEW v")
        assert ids(cluster).isdisjoint(first)


def test_id7_a_rehearsal_that_runs_the_clusters_schedule_harms_none_of_its_backups(
    cluster, tmp_path
):
    """It may be the cluster itself, so an administrator can hand the folder over."""
    vault = tmp_path / "trial" / "vault"
    run(cluster, f"BACKUP CLUSTER TO '{vault}'")
    backup = fill_and_stop(cluster)
    before = backup.read_bytes()
    trial = on_copies(cluster, tmp_path)
    restore(trial.catalog, backup, "--adopt")
    with trial:
        run(trial, "DROP TABLE t")
        assert state_of(trial, f"BACKUP CLUSTER TO '{vault}'") == "58P02"
        assert state_of(trial, f"EXPIRE BACKUPS IN '{vault}' KEEP 1") == "58P02"
        command = [paths.PROGRAM, "backup", "--catalog", trial.catalog, "--to", backup]
        assert "a new cluster id" in subprocess.run(command, capture_output=True, text=True).stderr
        assert backup.read_bytes() == before
        run(trial, f"BACKUP CLUSTER TO '{vault}' ADOPT")
        run(trial, f"EXPIRE BACKUPS IN '{vault}' KEEP 1")
        assert len(run(trial, f"SHOW BACKUPS IN '{vault}'")) == 1
