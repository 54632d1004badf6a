"""A restored catalog has a new cluster id, and takes over the old folders only when asked to."""

import dataclasses
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import disks, paths, ports
from harness.cluster import Cluster, wait_until
from tests.bugs import on_each_catalog
from tests.bugs.test_catalog import kill_all, state_of
from tests.bugs.test_failover import ask, await_service
from tests.bugs.test_histories import start_with, with_flags
from tests.bugs.test_recovery import ACCEPT, NUMBERS, back_up, started
from tests.bugs.test_storage import run
from tests.bugs.test_trials import BRIEFLY, await_one_commit, await_refusal, fill_and_stop


def restore(catalog, backup: Path, *flags: str) -> None:
    command = [paths.PROGRAM, "restore", "--catalog", catalog, "--from", backup, *flags]
    subprocess.run(command, check=True)


def ids(cluster: Cluster) -> set[str]:
    return {(it.dir / name).read_text() for it in cluster.workers for name in disks.CLUSTER_FILES}


def await_no_entry(cluster: Cluster) -> None:
    start_with(cluster, [])
    for worker in cluster.workers:
        cluster.restart(worker)
    await_refusal(cluster, cluster.workers)
    assert state_of(cluster, BRIEFLY + NUMBERS) in ("55000", "57014")
    cluster.coordinator.kill()


@on_each_catalog
def test_only_an_adoption_takes_the_folders_and_it_brings_back_every_commit(tmp_path, catalog):
    with started(tmp_path, workers=3, catalog=catalog) as cluster:
        backup, first = fill_and_stop(cluster), ids(cluster)
        cluster.set_catalog_aside("lost")
        restore(cluster.catalog, backup)
        await_no_entry(cluster)
        assert ids(cluster) == first

        cluster.set_catalog_aside("apart")
        restore(cluster.catalog, backup, "--adopt")
        start_with(cluster, cluster.workers)
        assert run(cluster, NUMBERS) == [(1,), (2,)]
        run(cluster, "INSERT INTO t VALUES (3)")
        (second,) = ids(cluster)
        assert {second} != first
        kill_all(cluster)

        cluster.set_catalog_aside("lost_again")
        restore(cluster.catalog, backup, "--adopt")
        await_no_entry(cluster)
        assert f"restore --adopt {second}" in cluster.log.read_text()
        cluster.set_catalog_aside("too_old")
        restore(cluster.catalog, backup, "--adopt", second)
        start_with(cluster, cluster.workers)
        assert run(cluster, NUMBERS) == [(1,), (2,), (3,)]


def test_an_adoption_fences_a_cluster_that_still_runs_and_keeps_what_it_has_confirmed(tmp_path):
    """The workers are given the addresses of both coordinators."""
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 0 AS n")
        restore(catalog := tmp_path / "new.db", back_up(cluster), "--adopt")
        listen, sql, flight, http = (ports.free_address() for _ in range(4))
        for worker in cluster.workers:
            worker.command += ["--coordinator", listen]
            cluster.restart(worker)
        run(cluster, "INSERT INTO t VALUES (1)")
        old = cluster.coordinator
        new = dataclasses.replace(old, command=list(old.command), doors={"sql": sql})
        with_flags(new, catalog=catalog, dir=tmp_path / "new", name="new", listen=listen)
        with_flags(new, sql=sql, flight=flight, http=http)
        confirmed = [(0,), (1,)]
        with cluster.connect() as writer, pytest.raises(psycopg.Error):
            writer.execute("SET statement_timeout = '3s'")
            new.runs_as(cluster._spawn(new.command).pid)
            while True:
                writer.execute(f"INSERT INTO t VALUES ({len(confirmed)})")
                confirmed.append((len(confirmed),))
        await_service(cluster, new)
        assert ask(cluster, new, NUMBERS) in (confirmed, [*confirmed, (len(confirmed),)])
        assert cluster.active_workers() == 0
        assert state_of(cluster, BRIEFLY + "CREATE VIEW v AS SELECT 1")


@pytest.mark.parametrize("how", ["moved", "accepted"])
def test_a_catalog_that_goes_on_from_a_copy_or_without_a_proof_takes_a_new_id(tmp_path, how):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        backup, first = fill_and_stop(cluster), ids(cluster)
        if how == "moved":
            cluster.set_catalog_aside("old")
            shutil.copytree(tmp_path / "old-catalog", cluster.folder, dirs_exist_ok=True)
            start_with(cluster, cluster.workers)
        else:
            start_with(cluster, cluster.workers[:1])
            for worker in cluster.workers[1:]:
                cluster.restart(worker, empty_disk=True)
            wait_until(lambda: cluster.active_workers() == 3, "the workers")
            run(cluster, ACCEPT)
        run(cluster, "INSERT INTO t VALUES (3)")
        await_one_commit(cluster)
        (second,) = ids(cluster)
        assert {second} != first
        cluster.restart(cluster.workers[0])
        wait_until(lambda: cluster.active_workers() == 3, "it to be back")
        later = back_up(cluster, "tuesday")
        before = backup.read_bytes()
        with pytest.raises(subprocess.CalledProcessError):
            back_up(cluster)
        assert backup.read_bytes() == before, "the original of a copy would need it"

        kill_all(cluster)
        cluster.set_catalog_aside("lost")
        restore(cluster.catalog, later, "--adopt")
        start_with(cluster, cluster.workers)
        assert run(cluster, NUMBERS) == [(1,), (2,), (3,)]
