"""A catalog and the replicas disagree: after a rollback, an acceptance, or with two primaries."""

import concurrent.futures
import contextlib
import dataclasses
import os
import shutil
import signal
import sqlite3
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import disks, namespaces, paths, ports, web
from harness.cluster import Cluster, Node, wait_until
from harness.disks import CLUSTER_FILES
from harness.postgres import Postgres
from tests.bugs import known_issue
from tests.bugs.test_catalog import kill_all, snapshot, state_of
from tests.bugs.test_failover import ask, await_service
from tests.bugs.test_recovery import (
    ACCEPT,
    NUMBERS,
    RECOVER,
    archive_of,
    await_workers,
    back_up,
    lose_catalog,
    records,
    replace_catalog,
    started,
)
from tests.bugs.test_storage import run
from tests.checker import network
from tests.test_catalog_quorum import SOON, await_replicas, kill, roll_back_in_place

AHEAD = "ahead of the catalog"
VIEW = "SELECT * FROM v"
UNNOTICED = known_issue("no node that runs knows of the rollback", fails_with="an old answer")


def with_flags(node: Node, **flags) -> Node:
    for flag, value in flags.items():
        node.command[node.command.index(f"--{flag}") + 1] = str(value)
    return node


def add_worker(cluster: Cluster, name: str, folder: Path) -> Node:
    like = cluster.workers[0]
    worker = dataclasses.replace(like, name=name, dir=folder, command=list(like.command))
    with_flags(worker, name=name, dir=folder, listen="127.0.0.1:0")
    worker.runs_as(cluster._spawn(worker.command).pid)
    return worker


def await_state(cluster: Cluster, workers: list[Node], state: str) -> None:
    def have_it() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return all(disks.worker_states(cluster).get(it.name) == state for it in workers)

    wait_until(have_it, f"them to be {state}")


def start_with(cluster: Cluster, workers: list[Node], empty_disk: bool = True) -> None:
    cluster.restart(cluster.coordinator, empty_disk)
    for worker in workers:
        cluster.restart(worker)
    await_workers(cluster, len(workers))


def test_led14_more_acceptances_do_not_make_a_history_the_later_one(tmp_path):
    with started(tmp_path, workers=1) as cluster:
        backup = back_up(cluster)
        for _ in range(2):
            run(cluster, "CREATE VIEW v AS SELECT 1")
            lose_catalog(cluster, backup)
            run(cluster, ACCEPT)
        replace_catalog(cluster, backup)
        old = cluster.workers[0].dir.rename(tmp_path / "old")
        start_with(cluster, cluster.workers)
        run(cluster, ACCEPT)
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 2 AS n")
        await_state(cluster, [add_worker(cluster, "old", old)], AHEAD)
        assert state_of(cluster, RECOVER) == "55000"
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(2,)]


@pytest.mark.parametrize("then", [ACCEPT, RECOVER])
def test_led15_files_that_were_set_aside_return_to_a_catalog_that_names_them(tmp_path, then):
    """A recovery of Tuesday's backup takes its insert away once more."""
    with started(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        monday = back_up(cluster)
        run(cluster, "INSERT INTO t VALUES (2)")
        tuesday = back_up(cluster, "tuesday")
        for backup, how in {ACCEPT: [(monday, ACCEPT)]}.get(
            then, [(monday, ACCEPT), (tuesday, then)]
        ):
            lose_catalog(cluster, backup)
            assert run(cluster, how) == []
            wait_until(
                lambda: len(list(cluster.folder.glob("*/tables/set-aside/*"))) == 2, "its copies"
            )
        lose_catalog(cluster, tuesday)
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@pytest.mark.parametrize("end", ["a cancel", "a timeout", "the workers"])
def test_ops3_an_acceptance_that_waits_gives_up_no_commit_that_arrives(tmp_path, end):
    with started(tmp_path) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        run(cluster, "INSERT INTO t VALUES (2)")
        replace_catalog(cluster, backup)
        start_with(cluster, [])
        await_state(cluster, [add_worker(cluster, "new", tmp_path / "new")], "active")
        with cluster.connect() as connection:
            accepting = pool.submit(connection.execute, SOON * (end == "a timeout") + ACCEPT)
            concurrent.futures.wait([accepting], 3)
            if end == "a cancel":
                connection.cancel()
            if end != "the workers":
                assert accepting.exception(30).sqlstate == "57014"
            for worker in cluster.workers:
                cluster.restart(worker)
            if end == "the workers":
                assert "has just joined" in str(accepting.exception())
        await_state(cluster, cluster.workers, AHEAD)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_ops4_a_worker_is_refused_while_another_has_its_name(tmp_path):
    with started(tmp_path) as cluster:
        first = cluster.workers[0]
        namesake = add_worker(cluster, first.name, tmp_path / "namesake")
        for log in cluster.log.read_text, lambda: cluster.log_of(cluster.coordinator):
            wait_until(lambda log=log: "a --name of its own" in log(), "the refusal", 30)
        assert run(cluster, "SELECT count(*) FROM system.workers") == [(2,)]
        first.kill()
        wait_until(lambda: records(namesake), "it to take the place")


def test_n5_workers_that_are_stopped_leave_no_change_on_one_disk(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        for worker in cluster.workers[:2]:
            os.kill(worker.pid, signal.SIGTERM)
            wait_until(lambda worker=worker: not worker.alive, "it to exit")
        wait_until(lambda: list(disks.worker_states(cluster)) == ["worker-2"], "them to be gone")
        assert state_of(cluster, SOON + "CREATE VIEW v AS SELECT 1") == "57014"
        run(cluster, ACCEPT)
        assert run(cluster, "CREATE VIEW v AS SELECT 1") == []


@pytest.mark.parametrize("how", [ACCEPT, "ALTER WORKER 'worker-1' RETIRE"])
def test_n1_workers_that_were_given_up_vouch_for_no_backup(tmp_path, how):
    """They have news for it, but not the last."""
    with started(tmp_path, workers=3 if how == ACCEPT else 2) as cluster:
        (went_on, *given_up), backup = cluster.workers, back_up(cluster)
        run(cluster, "CREATE VIEW v AS SELECT 1")
        kill(cluster, given_up)
        run(cluster, how)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        replace_catalog(cluster, backup)
        start_with(cluster, given_up)
        assert [state_of(cluster, SOON + it) for it in (RECOVER, VIEW)] == ["57014"] * 2
        cluster.restart(went_on)
        assert run(cluster, RECOVER) == []
        assert run(cluster, VIEW) == [(2,)]


@pytest.mark.parametrize("since", ["the first workers joined", "another coordinator stood in"])
def test_n2_a_catalog_that_is_rolled_back_in_place_waits_for_the_workers(tmp_path, since):
    is_first = since == "the first workers joined"
    with started(tmp_path, catalog="sqlite") as cluster:
        if is_first:
            kill_all(cluster)
            cluster.set_catalog_aside("unused")
            for worker in cluster.workers:
                shutil.rmtree(worker.dir)
            start_with(cluster, [])
        run(cluster, "CREATE VIEW v AS SELECT 1")
        snapshot(cluster, tmp_path / "old.db")
        if not is_first:
            with_flags(cluster.coordinator, dir=tmp_path / "second")
        start_with(cluster, cluster.workers, empty_disk=False)
        await_replicas(cluster, cluster.workers)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        kill_all(cluster)
        roll_back_in_place(cluster, tmp_path / "old.db")
        with_flags(cluster.coordinator, dir=cluster.coordinator.dir)
        start_with(cluster, [], empty_disk=is_first)
        assert state_of(cluster, SOON + "SELECT * FROM pg_views") in ("55000", "57014")
        for worker in cluster.workers:
            cluster.restart(worker)
        await_state(cluster, cluster.workers, AHEAD)
        assert run(cluster, RECOVER) == []
        assert run(cluster, VIEW) == [(2,)]


def test_n3_a_disk_that_a_snapshot_rolled_back_does_not_vouch(tmp_path):
    """The worker goes on with a copy, so its first folder keeps its times, as in a snapshot."""
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        missed, rolled_back, told = cluster.workers
        run(cluster, "CREATE VIEW v AS SELECT 1")
        kill(cluster, [missed, rolled_back])
        shutil.copytree(old := rolled_back.dir.rename(tmp_path / "old"), rolled_back.dir)
        cluster.restart(rolled_back)
        snapshot(cluster, tmp_path / "old.db")
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        for node in cluster.coordinator, rolled_back, told:
            node.kill()
        roll_back_in_place(cluster, tmp_path / "old.db")
        shutil.rmtree(rolled_back.dir)
        old.rename(rolled_back.dir)
        start_with(cluster, [missed, rolled_back])
        assert state_of(cluster, SOON + VIEW) == "57014"
        cluster.restart(told)
        assert run(cluster, RECOVER) == []
        assert run(cluster, VIEW) == [(2,)]


def roll_back_behind_a_coordinator(cluster: Cluster, folder: Path) -> Path:
    """Another coordinator confirms an insert. Snapshots then take it from the database and from two
    workers, and the third is away. Returns a backup from before."""
    rolled_back = cluster.workers[:2]
    run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
    await_replicas(cluster, cluster.workers)
    backup = back_up(cluster)
    kill_all(cluster)
    for worker in rolled_back:
        shutil.copytree(worker.dir.rename(folder / worker.name), worker.dir)
    with_flags(cluster.coordinator, dir=folder / "second")
    start_with(cluster, cluster.workers, empty_disk=False)
    run(cluster, "CREATE VIEW shared AS SELECT 1")
    snapshot(cluster, folder / "old.db")
    run(cluster, "INSERT INTO t VALUES (2)")
    rolled_back[0].kill()
    run(cluster, "CREATE VIEW v AS SELECT 1")
    for node in cluster.coordinator, *cluster.workers[1:]:
        node.kill()
    roll_back_in_place(cluster, folder / "old.db")
    for worker in rolled_back:
        shutil.rmtree(worker.dir)
        (folder / worker.name).rename(worker.dir)
    with_flags(cluster.coordinator, dir=cluster.coordinator.dir)
    start_with(cluster, rolled_back, empty_disk=False)
    return backup


@UNNOTICED
def test_n3_nor_does_it_beside_a_coordinator_that_missed_the_commit(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        roll_back_behind_a_coordinator(cluster, tmp_path)
        assert ask(cluster, cluster.coordinator, NUMBERS) != [(1,)], "an old answer"


def test_n3_the_same_start_without_a_rollback_must_answer(tmp_path):
    """To the nodes that run, the rollback above looks like this."""
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        back_up(cluster)
        kill_all(cluster)
        start_with(cluster, cluster.workers[:2], empty_disk=False)
        assert run(cluster, NUMBERS) == [(1,)]


def test_ops25_a_history_that_snapshots_have_outvoted_can_be_brought_back(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        *rolled_back, intact = cluster.workers
        backup = roll_back_behind_a_coordinator(cluster, tmp_path)
        run(cluster, "CREATE VIEW other AS SELECT 1")
        outvoted = records(intact)
        cluster.restart(intact)
        wait_until(lambda: records(intact) != outvoted, "it to be outvoted")
        aside = intact.dir / "tables/set-aside"
        (replica,) = aside.glob("replica-*")
        wait_until(lambda: list(aside.glob("*.parquet")), "the insert's file")

        replace_catalog(cluster, backup)
        replica.rename(archive_of(intact))
        for worker in rolled_back:
            archive_of(worker).unlink()
        for worker in cluster.workers:
            (worker.dir / "tables/stamp").unlink()
        start_with(cluster, cluster.workers)
        await_state(cluster, [intact], AHEAD)
        assert [state_of(cluster, it) for it in (RECOVER, ACCEPT)] == ["55000", None]
        assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_n4_a_restore_under_a_coordinator_gives_no_old_answer(tmp_path):
    """It sleeps through the change and the restore, for less than its lease."""
    with (
        started(tmp_path, coordinators=2, catalog="postgres") as cluster,
        psycopg.connect(cluster.catalog, autocommit=True) as database,
        cluster.connect(cluster.coordinators[1]) as session,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        writer, other = cluster.coordinators
        run(cluster, "CREATE VIEW v AS SELECT 1")
        listed = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
        tables = [name for (name,) in database.execute(listed)]
        database.execute("CREATE SCHEMA old; SET session_replication_role = replica")
        session.execute(VIEW)
        other.pause()
        with database.transaction():
            database.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            database.execute(";".join(f"CREATE TABLE old.{it} AS TABLE {it}" for it in tables))
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        writer.kill()
        back = (f"DELETE FROM {it}; INSERT INTO {it} TABLE old.{it}" for it in tables)
        database.execute(";".join(back))
        asked = pool.submit(session.execute, VIEW)
        other.resume()
        assert isinstance(asked.exception(), psycopg.Error)


def test_ops10_the_console_shows_nothing_of_a_stale_catalog(tmp_path):
    with started(tmp_path) as cluster:
        run(cluster, "CREATE USER root SUPERUSER PASSWORD 'root'")
        with cluster.connect(user="root", password="root") as root:
            root.execute("CREATE USER ada SUPERUSER PASSWORD 'ada'")
            backup = back_up(cluster)
            root.execute("DROP USER ada")
        lose_catalog(cluster, backup)
        address = cluster.addresses["http"]
        cookie = web.log_in(address, "ada", "ada")
        for path in "/api/queries", "/api/queries/1":
            assert "the catalog is older" in str(web.ask(address, path, Cookie=cookie).json)


def folder_of(server: Postgres) -> Path:
    with psycopg.connect(server.url) as database:
        return Path(database.execute("SHOW data_directory").fetchone()[0]).parent


def promote(cluster: Cluster, new: Postgres) -> None:
    """A standby that has every commit. Only the second coordinator turns to it."""
    cluster.postgres.lag()
    (folder_of(cluster.postgres) / "standby").rename(folder_of(new) / "standby")
    new.fail_over()
    cluster.restart(with_flags(cluster.coordinators[1], catalog=new.url))
    await_service(cluster, cluster.coordinators[1])


def test_led13_of_two_primaries_only_one_confirms(tmp_path):
    """The second transaction has asked the replicas before the first commits."""
    with (
        contextlib.closing(Postgres()) as new,
        started(tmp_path, workers=3, coordinators=2, catalog="postgres") as cluster,
    ):
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        promote(cluster, new)
        with contextlib.closing(cluster.connect(cluster.coordinators[1])) as other:
            other.execute("BEGIN; CREATE VIEW v AS SELECT 3")
            run(cluster, "INSERT INTO t VALUES (2)")
            with pytest.raises(psycopg.Error) as refusal:
                other.execute("COMMIT")
        assert refusal.value.sqlstate in ("08007", "55000")
        lose_catalog(cluster, backup)
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_led13_a_second_primary_answers_nothing_that_lacks_a_commit_of_the_first(tmp_path):
    with (
        contextlib.closing(Postgres()) as new,
        started(tmp_path, workers=3, coordinators=2, catalog="postgres") as cluster,
    ):
        stays, moves = cluster.coordinators
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        promote(cluster, new)
        run(cluster, "INSERT INTO t VALUES (2)")
        assert ask(cluster, moves, "INSERT INTO t VALUES (3)") == "55000"
        stays.kill()
        assert ask(cluster, moves, RECOVER) == []
        assert ask(cluster, moves, NUMBERS) == [(1,), (2,)]


def test_gap3_a_coordinator_that_is_cut_off_with_the_old_primary_gives_no_answer(tmp_path):
    network.require()
    with (
        namespaces.private(),
        contextlib.closing(Postgres()) as new,
        started(tmp_path, workers=3, coordinators=2, catalog="postgres") as cluster,
    ):
        (stays, moves), (one, *others) = cluster.coordinators, cluster.workers
        network.tell_apart(cluster)
        await_state(cluster, cluster.workers, "active")
        run(cluster, "CREATE VIEW v AS SELECT 1")
        promote(cluster, new)
        across = [(it, other) for it in (stays, one) for other in (moves, *others)]
        with network.cut(across + [link[::-1] for link in across]):
            assert ask(cluster, moves, "CREATE OR REPLACE VIEW v AS SELECT 2") == []
            assert ask(cluster, stays, SOON + "SELECT * FROM pg_views") == "57014"
            assert ask(cluster, stays, "SELECT count(*) > 0 FROM system.workers") == [(True,)]
        assert ask(cluster, stays, VIEW) == "55000"


@pytest.mark.parametrize("returns", ["to the cluster", "beside a backup"])
def test_L28_a_commit_that_was_never_confirmed_stops_nothing(tmp_path, returns):
    """A lock-out needs no quorum to commit, so it reaches the one replica that is there."""

    def as_root(sql: str) -> list[tuple]:
        with cluster.connect(user="root", password="root") as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else []

    with (
        started(tmp_path, workers=3, catalog="sqlite") as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        alone, *others = cluster.workers
        run(cluster, "CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada")
        backup = back_up(cluster)
        others[0].kill()
        as_root("CREATE VIEW v AS SELECT 1")
        others[1].kill()
        snapshot(cluster, tmp_path / "old.db")
        before = records(alone)
        dropping = pool.submit(as_root, "DROP USER ada")
        wait_until(lambda: records(alone) != before, "its replica")
        for node in cluster.coordinator, alone:
            node.kill()
        assert dropping.exception()
        roll_back_in_place(cluster, tmp_path / "old.db")
        for node in cluster.coordinator, *others:
            cluster.restart(node)
        wait_until(lambda: cluster.active_workers() == 2, "the workers")
        as_root("CREATE OR REPLACE VIEW v AS SELECT 2")
        unconfirmed = records(alone)
        if returns == "beside a backup":
            lose_catalog(cluster, backup)
            assert as_root(RECOVER) == []
        else:
            cluster.restart(alone)
        wait_until(lambda: records(alone) != unconfirmed, "it to catch up", 30)
        assert as_root(VIEW) == [(2,)]


def test_ops25_disks_from_copies_do_not_outvote_one_with_a_confirmed_commit(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        *put_back, intact = cluster.workers
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        backup = back_up(cluster)
        await_replicas(cluster, cluster.workers)
        kill_all(cluster)
        for worker in put_back:
            shutil.copytree(worker.dir, tmp_path / worker.name)
        start_with(cluster, cluster.workers, empty_disk=False)
        run(cluster, "INSERT INTO t VALUES (2)")
        put_back[0].kill()
        run(cluster, "CREATE VIEW v AS SELECT 1")

        replace_catalog(cluster, backup)
        for worker in put_back:
            shutil.rmtree(worker.dir)
            shutil.copytree(tmp_path / worker.name, worker.dir)
        disk = intact.dir.rename(tmp_path / "not mounted")
        start_with(cluster, cluster.workers)
        run(cluster, "CREATE VIEW other AS SELECT 1")
        intact.kill()
        shutil.rmtree(intact.dir)
        disk.rename(intact.dir)
        cluster.restart(intact)
        await_state(cluster, [intact], AHEAD)
        assert state_of(cluster, NUMBERS) == "55000"

        replace_catalog(cluster, backup)
        for worker in put_back:
            shutil.rmtree(worker.dir)
        start_with(cluster, cluster.workers)
        await_state(cluster, [intact], AHEAD)
        assert [state_of(cluster, it) for it in (RECOVER, ACCEPT)] == ["55000", None]
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@pytest.mark.parametrize("how", ["restored", pytest.param("in place", marks=UNNOTICED)])
def test_ops26_workers_that_never_noticed_their_absence_vouch_for_no_backup(tmp_path, how):
    """The coordinator goes on at an address that only one worker is given."""
    with started(
        tmp_path, workers=3, **({"catalog": "sqlite"} if how == "in place" else {})
    ) as cluster:
        coordinator, went_on = cluster.coordinator, cluster.workers[0]
        run(cluster, "CREATE VIEW v AS SELECT 1")
        backup, elsewhere = back_up(cluster), ports.free_address()
        await_replicas(cluster, cluster.workers)
        if how == "in place":
            coordinator.kill()
            snapshot(cluster, tmp_path / "old.db")
        cluster.restart(with_flags(coordinator, listen=elsewhere))
        cluster.restart(with_flags(went_on, coordinator=elsewhere))
        await_workers(cluster, 1)
        run(cluster, ACCEPT)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")

        for node in coordinator, went_on:
            node.kill()
        if how == "in place":
            roll_back_in_place(cluster, tmp_path / "old.db")
        else:
            cluster.set_catalog_aside("lost")
            restore = [paths.PROGRAM, "restore", "--catalog", cluster.catalog, "--from", backup]
            subprocess.run([*restore, *disks.adopting(cluster)], check=True)
        cluster.restart(with_flags(coordinator, listen=coordinator.address), empty_disk=True)
        await_workers(cluster, 2)
        if how == "in place":
            assert ask(cluster, coordinator, VIEW) != [(1,)], "an old answer"
        assert state_of(cluster, SOON + VIEW) == "57014"
        cluster.restart(with_flags(went_on, coordinator=coordinator.address))
        assert run(cluster, RECOVER) == []
        assert run(cluster, VIEW) == [(2,)]


@pytest.mark.parametrize("disk", ["kept", pytest.param("emptied", marks=UNNOTICED)])
def test_ops61_a_given_up_worker_proves_no_backup_beside_the_one_that_went_on(tmp_path, disk):
    with started(tmp_path, workers=2) as cluster:
        went_on, given_up = cluster.workers
        run(cluster, "CREATE VIEW v AS SELECT 1")
        await_replicas(cluster, cluster.workers)
        backup = back_up(cluster)
        kill_all(cluster)
        start_with(cluster, [went_on], empty_disk=False)
        run(cluster, ACCEPT)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        replace_catalog(cluster, backup)
        cluster.restart(went_on, empty_disk=disk == "emptied")
        start_with(cluster, [given_up, went_on])
        state_of(cluster, RECOVER)
        assert ask(cluster, cluster.coordinator, VIEW) != [(1,)], "an old answer"
        assert disk == "emptied" or run(cluster, VIEW) == [(2,)]


def test_ops29_a_retirement_that_waits_for_a_quorum_obeys_a_timeout(tmp_path):
    with started(tmp_path, workers=4) as cluster:
        await_replicas(cluster, cluster.workers)
        kill(cluster, cluster.workers[1:])
        assert state_of(cluster, SOON + "ALTER WORKER 'worker-0' RETIRE") == "57014"
        for worker in cluster.workers[1:]:
            cluster.restart(worker)
        run(cluster, "CREATE VIEW v AS SELECT 1")
        await_state(cluster, cluster.workers, "active")


def test_ops33_no_function_answers_from_a_stale_catalog(tmp_path):
    calls = ["to_regclass('t')", "'t'::regclass", "pg_get_viewdef('v')", "pg_database_size('x')"]
    with started(tmp_path) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        backup = back_up(cluster)
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n; CREATE OR REPLACE VIEW v AS SELECT 2")
        lose_catalog(cluster, backup)
        assert {state_of(cluster, f"SELECT {it}") for it in calls} == {"55000"}
        assert run(cluster, "SELECT version(), current_user, name FROM system.workers")


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_ops34_a_backup_of_a_stale_catalog_replaces_no_other(tmp_path, catalog):
    with started(tmp_path, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        cluster.postgres.lag() if cluster.postgres else snapshot(cluster, tmp_path / "old.db")
        run(cluster, "CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
        good = (backup := back_up(cluster)).read_bytes()
        cluster.coordinator.kill()
        if cluster.postgres:
            cluster.postgres.fail_over()
        else:
            roll_back_in_place(cluster, tmp_path / "old.db")
        cluster.restart(cluster.coordinator)
        await_workers(cluster, 2)
        assert state_of(cluster, NUMBERS) == "55000"
        with pytest.raises(subprocess.CalledProcessError):
            back_up(cluster)
        assert backup.read_bytes() == good
        assert run(cluster, RECOVER) == []
        assert back_up(cluster).read_bytes() != good


@pytest.mark.parametrize("how", ["restored", "in place"])
def test_ops42_nor_does_that_of_an_old_catalog_which_no_coordinator_has_judged(tmp_path, how):
    with started(tmp_path, catalog="sqlite") as cluster:
        old = back_up(cluster, "sunday")
        snapshot(cluster, tmp_path / "old.db")
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        good = (backup := back_up(cluster)).read_bytes()
        if how == "restored":
            replace_catalog(cluster, old)
        else:
            cluster.stop()
            roll_back_in_place(cluster, tmp_path / "old.db")
        with pytest.raises(subprocess.CalledProcessError):
            back_up(cluster)
        assert backup.read_bytes() == good


def test_ops31_a_worker_that_was_retired_after_its_disk_was_forgotten_stays_so(tmp_path):
    def is_forgotten() -> bool:
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog:
            return not catalog.execute("SELECT 1 FROM disks WHERE name = 'worker-2'").fetchall()

    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        await_replicas(cluster, cluster.workers)
        (worker := cluster.workers[2]).kill()
        wait_until(is_forgotten, "its disk to be forgotten")
        run(cluster, "ALTER WORKER 'worker-2' RETIRE")
        cluster.restart(worker)
        await_state(cluster, [worker], "retired")


@known_issue("after two drains, changes wait for the worker that left last", fails_with="57014")
def test_ops32_changes_go_on_when_two_of_three_workers_run_again(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        await_replicas(cluster, cluster.workers)
        for worker in cluster.workers[:2]:
            os.kill(worker.pid, signal.SIGTERM)
            wait_until(lambda worker=worker: not worker.alive, "it to exit")
        cluster.restart(cluster.workers[0])
        await_state(cluster, cluster.workers[:1], "active")
        run(cluster, SOON + "CREATE VIEW v AS SELECT 1")


def test_sto13_a_new_cluster_outlives_a_kill_before_its_first_commit_reaches_a_disk(tmp_path):
    """A folder in the place of a replica's draft holds that commit back."""
    with started(tmp_path, workers=1, catalog="sqlite") as cluster:
        kill_all(cluster)
        cluster.set_catalog_aside("unused")
        shutil.rmtree((worker := cluster.workers[0]).dir)
        cluster.restart(worker)
        wait_until((worker.dir / "tables/stamp").exists, "its folder")
        (draft := worker.dir / ".pivotwell-archive.new").mkdir()
        cluster.restart(cluster.coordinator, empty_disk=True)
        await_workers(cluster, 1)
        await_replicas(cluster, [worker])
        kill_all(cluster)
        assert not records(worker)
        draft.rmdir()
        start_with(cluster, [worker], empty_disk=False)
        assert run(cluster, "CREATE VIEW v AS SELECT 1") == []


def test_sto15_a_worker_that_cannot_note_it_does_not_become_a_first_replica(tmp_path):
    """A folder in the place of its stamp holds the mark back, as a kill at that moment would."""
    with started(tmp_path, workers=1, catalog="sqlite") as cluster:
        kill_all(cluster)
        cluster.set_catalog_aside("unused")
        shutil.rmtree((worker := cluster.workers[0]).dir)
        cluster.restart(worker)
        wait_until((stamp := worker.dir / "tables/stamp").exists, "its folder")
        stamp.unlink()
        for path in (held := [stamp, worker.dir / ".pivotwell-archive.new"]):
            path.mkdir()
        cluster.restart(cluster.coordinator, empty_disk=True)
        await_state(cluster, [worker], "active")
        assert state_of(cluster, "SET statement_timeout = '1s'; CREATE VIEW w AS SELECT 1")
        kill_all(cluster)
        for path in held:
            path.rmdir()
        start_with(cluster, [worker], empty_disk=False)
        assert run(cluster, "CREATE VIEW v AS SELECT 1") == []


def test_ops66_a_worker_that_has_lost_its_clusters_id_keeps_no_others(tmp_path):
    with started(tmp_path / "own") as cluster, started(tmp_path / "other") as other:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        (worker := cluster.workers[0]).kill()
        for name in CLUSTER_FILES:
            (worker.dir / name).write_bytes(bytes(36))
        await_state(other, [stray := add_worker(other, "stray", worker.dir)], AHEAD)
        stray.kill()
        assert {(worker.dir / name).read_bytes() for name in CLUSTER_FILES} == {bytes(36)}
        cluster.restart(worker)
        await_state(cluster, [worker], "active")


UNKNOWING = known_issue("it cannot know a stranger", fails_with="it stopped the other")


@pytest.mark.parametrize(
    "damaged", [*([it] for it in CLUSTER_FILES), pytest.param(CLUSTER_FILES, marks=UNKNOWING)]
)
def test_ops66_nor_does_it_stop_another_cluster(tmp_path, damaged):
    with started(tmp_path / "own") as cluster, started(tmp_path / "other") as other:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        run(other, "CREATE TABLE t AS SELECT 2 AS n")
        (worker := cluster.workers[0]).kill()
        for name in damaged:
            (worker.dir / name).write_bytes(bytes(36))
        stray = add_worker(other, "stray", worker.dir)
        wait_until(
            lambda: not stray.alive or disks.worker_states(other).get("stray") == AHEAD,
            "it to be judged",
        )
        assert state_of(other, NUMBERS) is None, "it stopped the other cluster"
