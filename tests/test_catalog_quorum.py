"""A change needs a quorum of the catalog's replicas, and so does the proof of a catalog."""

import concurrent.futures
import contextlib
import os
import shutil
import signal
import sqlite3
import time

import psycopg
import pytest

from harness import disks
from harness.cluster import Cluster, Node, wait_until
from harness.preload import preloading
from tests.bugs import on_each_catalog, test_failover
from tests.bugs.test_catalog import kill_all, snapshot, state_of
from tests.bugs.test_failover import ask, await_service
from tests.bugs.test_recovery import (
    ACCEPT,
    RECOVER,
    SLOW_LISTING,
    await_workers,
    back_up,
    lose_catalog,
    records,
    replace_catalog,
    started,
)
from tests.bugs.test_storage import error_of, retire, run

SOON = "SET statement_timeout = '4s'; "


def in_catalog(cluster: Cluster, sql: str) -> list:
    """The values of one column, from the database itself."""
    opening = psycopg.connect if cluster.postgres else sqlite3.connect
    with contextlib.closing(opening(cluster.catalog)) as catalog:
        return [value for (value,) in catalog.execute(sql)]


def replicas(cluster: Cluster) -> list[str]:
    """While the set changes, some come twice."""
    return sorted(in_catalog(cluster, "SELECT worker FROM catalog_replicas"))


def await_replicas(cluster: Cluster, workers: list[Node]) -> None:
    wait_until(lambda: replicas(cluster) == sorted(it.name for it in workers), "the replicas")


def kill(cluster: Cluster, workers: list[Node]) -> None:
    """All at once, so that the set has no time to shrink."""
    left = cluster.active_workers() - len(workers)
    for worker in workers:
        worker.pause()
    for worker in workers:
        worker.kill()
    wait_until(lambda: cluster.active_workers() == left, "the coordinator to miss them")


def rename(worker: Node, name: str) -> None:
    worker.command = [name if it == worker.name else it for it in worker.command]
    worker.name = name


def roll_back_in_place(cluster: Cluster, old) -> None:
    for log in cluster.folder.glob("catalog.db-*"):
        log.unlink()
    shutil.copyfile(old, cluster.catalog)


@on_each_catalog
def test_without_a_quorum_a_change_is_refused_and_queries_go_on(tmp_path, catalog):
    with started(tmp_path, workers=3, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        kill(cluster, cluster.workers[1:])
        error = error_of(cluster, "CREATE VIEW v AS SELECT 1")
        assert error.sqlstate == "53000"
        assert "worker-1, worker-2." in error.diag.message_detail
        assert state_of(cluster, SOON + "DROP TABLE t") == "57014"
        assert run(cluster, "SELECT n FROM t") == [(1,)]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            waiting = pool.submit(run, cluster, "CREATE VIEW v AS SELECT 2")
            cluster.restart(cluster.workers[1])
            assert waiting.result() == []


def test_n34_nothing_commits_in_the_moment_after_the_quorum_is_seen_to_be_gone(tmp_path):
    with started(tmp_path, workers=1) as cluster, cluster.connect() as connection:
        (worker,) = cluster.workers
        for _ in range(5):
            await_replicas(cluster, [worker])
            connection.execute("BEGIN; CREATE VIEW v AS SELECT 1")
            connection.execute("SET LOCAL statement_timeout = '1s'")
            os.kill(worker.pid, signal.SIGKILL)
            # No sleep: the disk registry follows by itself within 20 ms.
            while cluster.active_workers() != 0:
                pass
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute("COMMIT")
            cluster.restart(worker)
            wait_until(lambda: cluster.active_workers() == 1, "the worker")
            assert state_of(cluster, "SELECT * FROM v") == "42P01"


def test_a_user_is_locked_out_without_any_worker_but_that_is_not_confirmed(tmp_path):
    def as_user(user: str, sql: str) -> str | None:
        try:
            with cluster.connect(user=user, password=user) as connection:
                connection.execute(sql)
        except psycopg.Error as error:
            return error.sqlstate

    with started(tmp_path) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        users = "CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'ada'"
        run(cluster, f"CREATE VIEW v AS SELECT 1; {users}; GRANT SELECT ON v TO ada")
        backup = back_up(cluster)
        kill(cluster, cluster.workers)
        revoking = pool.submit(as_user, "root", "REVOKE SELECT ON v FROM ada")
        wait_until(lambda: as_user("ada", SOON + "SELECT * FROM v") == "42501", "the lock", 30)
        assert revoking.result() == "08007"
        before = [records(worker) for worker in cluster.workers]
        for worker in cluster.workers:
            cluster.restart(worker)
        for worker, old in zip(cluster.workers, before, strict=True):
            wait_until(lambda worker=worker, old=old: records(worker) != old, "its replica")
        lose_catalog(cluster, backup)
        assert as_user("root", RECOVER) is None
        assert as_user("ada", "SELECT * FROM v") == "42501"


@pytest.mark.parametrize("zones", ["ab", "aab", "aaabb"])
def test_an_administrator_goes_on_after_a_zone_is_lost_for_good(tmp_path, zones):
    placed = "SELECT count(*) FROM system.workers WHERE state = 'active' AND zone IS NOT NULL"
    with started(tmp_path, workers=len(zones)) as cluster:
        for worker, zone in zip(cluster.workers, zones, strict=True):
            worker.command += ["--zone", zone]
            cluster.restart(worker)
        wait_until(lambda: run(cluster, placed) == [(len(zones),)], "the zones")
        left, lost = cluster.workers[: zones.count("a")], cluster.workers[zones.count("a") :]
        backup = back_up(cluster)
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        kill(cluster, lost)
        assert state_of(cluster, SOON + "CREATE VIEW v AS SELECT 0") == "57014"
        assert run(cluster, ACCEPT) == []
        assert replicas(cluster) == [it.name for it in left]
        run(cluster, "CREATE VIEW v AS SELECT n FROM t")
        replace_catalog(cluster, backup)
        cluster.restart(cluster.coordinator, empty_disk=True)
        for worker in left:
            cluster.restart(worker)
        await_workers(cluster, len(left))
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT n FROM v") == [(1,)]
        for worker in lost:
            cluster.restart(worker, empty_disk=True)
        await_replicas(cluster, cluster.workers)


@pytest.mark.parametrize("coordinators", [1, 2])
def test_workers_that_drain_at_once_hand_their_replicas_over(tmp_path, coordinators):
    with started(tmp_path, workers=5, coordinators=coordinators) as cluster:
        left, leaving = cluster.workers[:2], cluster.workers[2:]
        for worker in leaving:
            os.kill(worker.pid, signal.SIGTERM)
        wait_until(lambda: not any(it.alive for it in leaving), "them to exit")
        assert replicas(cluster) == [it.name for it in left]
        assert run(cluster, "CREATE VIEW v AS SELECT 1") == []


@pytest.mark.parametrize("coordinator", ["runs", "is emptied", "has a backup"])
def test_disks_that_all_come_back_under_new_names_keep_their_replicas(tmp_path, coordinator):
    """As in containers that are made again, with the same volumes."""
    with started(tmp_path, workers=3) as cluster:
        backup = back_up(cluster)
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        kill(cluster, cluster.workers)
        if coordinator == "has a backup":
            replace_catalog(cluster, backup)
        if coordinator != "runs":
            cluster.restart(cluster.coordinator, empty_disk=True)
        for worker in cluster.workers:
            rename(worker, f"new-{worker.name}")
            cluster.restart(worker)
        await_workers(cluster, 3)
        if coordinator == "has a backup":
            run(cluster, RECOVER)
        run(cluster, "INSERT INTO t VALUES (2)")
        await_replicas(cluster, cluster.workers)
        assert run(cluster, "SELECT sum(n) FROM t") == [(3,)]


def test_a_disk_does_not_vouch_under_the_name_of_a_replica_that_it_never_was(tmp_path):
    with started(tmp_path, workers=6) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        members = [it for it in cluster.workers if it.name in replicas(cluster)]
        (stranger,) = [it for it in cluster.workers if it not in members]
        wait_until((stranger.dir / "tables/stamp").read_text, "it to learn a commit")
        backup, told, missed = back_up(cluster), members[:3], members[3:]
        kill(cluster, [*missed, stranger])
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        replace_catalog(cluster, backup)
        rename(stranger, told[0].name)
        cluster.restart(cluster.coordinator, empty_disk=True)
        for worker in [*missed, stranger]:
            cluster.restart(worker)
        await_workers(cluster, 3)
        assert state_of(cluster, SOON + "SELECT * FROM v") == "57014"
        rename(told[0], "other")
        for worker in told:
            cluster.restart(worker)
        await_workers(cluster, 6)
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT * FROM v") == [(2,)]


def test_replicas_that_swap_their_names_still_prove_the_catalog(tmp_path):
    with started(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        kill_all(cluster)
        for worker, name in zip(cluster.workers, reversed(replicas(cluster)), strict=True):
            rename(worker, name)
        for node in cluster.nodes:
            cluster.restart(node, empty_disk=node is cluster.coordinator)
        await_workers(cluster, 2)
        run(cluster, "INSERT INTO t VALUES (2)")
        assert run(cluster, "SELECT sum(n) FROM t") == [(3,)]


@pytest.mark.parametrize("counts", [(4, 2, 4), (4, 1, 3), (8, 2, 1)])
def test_a_local_cluster_may_be_started_with_another_number_of_workers(tmp_path, counts):
    for turn, workers in enumerate(counts):
        with started(tmp_path, workers=workers, catalog="sqlite") as cluster:
            run(cluster, f"CREATE VIEW v{turn} AS SELECT {turn}")
            assert run(cluster, "SELECT * FROM v0") == [(0,)]


def test_a_cluster_shrinks_to_one_worker_by_retirements(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        for worker in cluster.workers[1:]:
            retire(cluster, worker)
            assert worker.name not in replicas(cluster)
            worker.kill()
        assert run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1") == []


@on_each_catalog
def test_a_recovery_follows_the_set_to_workers_that_the_backup_never_had(tmp_path, catalog):
    """At first only a disk without a replica is back, and says where the replicas are."""
    with started(tmp_path, workers=9, catalog=catalog) as cluster:
        backup, first = back_up(cluster), replicas(cluster)
        old = [it for it in cluster.workers if it.name in first]
        new = [it for it in cluster.workers if it.name not in first]
        assert (len(old), len(new)) == (5, 4)
        for worker in old:
            worker.kill()
            wait_until(lambda worker=worker: worker.name not in replicas(cluster), "a change")
            run(cluster, f"CREATE OR REPLACE VIEW v AS SELECT '{worker.name}'")
        bystander = new.pop()
        retire(cluster, bystander)
        await_replicas(cluster, new)
        told = bystander.dir / "tables/.pivotwell-replica-set"
        wait_until(lambda: told.read_text().split() == replicas(cluster), "it to learn the set")
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 'last'")
        replace_catalog(cluster, backup)
        cluster.restart(cluster.coordinator, empty_disk=True)
        cluster.restart(bystander)
        await_workers(cluster, 1)
        refusal = error_of(cluster, "SELECT * FROM v")
        assert refusal.sqlstate == "55000"
        assert all(it.name in refusal.diag.message_detail for it in new)
        assert state_of(cluster, SOON + RECOVER) in ("55000", "57014")
        for worker in new[:2]:
            cluster.restart(worker)
        await_workers(cluster, 3)
        assert state_of(cluster, SOON + RECOVER) == "57014"
        cluster.restart(new[2])
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT * FROM v") == [("last",)]


def test_a_disk_that_is_put_back_does_not_vouch_while_one_that_knows_better_is_away(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        missed, put_back, told = cluster.workers
        run(cluster, "CREATE VIEW v AS SELECT 1")
        snapshot(cluster, tmp_path / "old.db")
        shutil.copytree(put_back.dir, tmp_path / "old")
        missed.kill()
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        for node in [cluster.coordinator, put_back, told]:
            node.kill()
        roll_back_in_place(cluster, tmp_path / "old.db")
        shutil.rmtree(put_back.dir)
        shutil.copytree(tmp_path / "old", put_back.dir)
        cluster.restart(cluster.coordinator, empty_disk=True)
        for worker in [missed, put_back]:
            cluster.restart(worker)
        await_workers(cluster, 2)
        assert state_of(cluster, SOON + "SELECT * FROM v") == "57014"
        cluster.restart(told)
        await_workers(cluster, 3)
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT * FROM v") == [(2,)]


def test_a_disk_that_missed_a_commit_does_not_vouch_alone_once_the_others_are_emptied(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        missed, *told = cluster.workers
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1; CREATE VIEW v AS SELECT 1")
        snapshot(cluster, tmp_path / "old.db")
        missed.kill()
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        for node in [cluster.coordinator, *told]:
            node.kill()
        roll_back_in_place(cluster, tmp_path / "old.db")
        for node in cluster.nodes:
            cluster.restart(node, empty_disk=node is not missed)
        await_workers(cluster, 3)
        assert state_of(cluster, "SELECT * FROM v") == "55000"
        assert run(cluster, ACCEPT) == []
        assert run(cluster, "SELECT * FROM v") == [(1,)]


def test_a_change_waits_for_the_first_worker_once_it_has_joined(tmp_path):
    """The worker is slow to say what it has, and the backup is from before it joined."""
    source, slow = tmp_path / "slow.c", tmp_path / "slow"
    source.write_text(SLOW_LISTING)
    environment = preloading(source, tmp_path) | {"SLOW": str(slow)}
    with (
        started(tmp_path, workers=1, catalog="sqlite", environment=environment) as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        (worker,) = cluster.workers
        kill_all(cluster)
        cluster.set_catalog_aside("unused")
        shutil.rmtree(worker.dir)
        cluster.restart(worker)
        wait_until((worker.dir / "tables/disk").exists, "its disk")
        # It lists its disk once as it starts.
        time.sleep(1)
        slow.touch()
        worker.pause()
        cluster.restart(cluster.coordinator, empty_disk=True)
        wait_until(lambda: cluster.active_workers() is not None, "the coordinator")
        backup = back_up(cluster)
        worker.resume()
        await_workers(cluster, 1)
        creating = pool.submit(run, cluster, "CREATE VIEW v AS SELECT 1")
        if concurrent.futures.wait([creating], 3).not_done:
            slow.unlink()
        assert creating.result() == []
        cluster.coordinator.kill()
        slow.unlink(missing_ok=True)
        lose_catalog(cluster, backup)
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT * FROM v") == [(1,)]


def test_a_failover_past_a_synchronous_standby_gives_no_old_answer(tmp_path):
    """The server waits for one standby, and another is promoted."""
    with (
        test_failover.started(tmp_path) as (cluster, postgres),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        writer, other = cluster.coordinators
        run(cluster, "CREATE VIEW v AS SELECT 1")
        postgres.lag()
        settings = test_failover.SYNCHRONOUS.items()
        postgres.administer(*(f"ALTER SYSTEM SET {name} = '{value}'" for name, value in settings))
        postgres.crash()
        postgres.start()
        for node in cluster.coordinators:
            wait_until(lambda node=node: ask(cluster, node, "SELECT 1") == [(1,)], "the server")
        other.pause_fully()
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2; CREATE VIEW w AS SELECT 3")
        writer.kill()
        postgres.fail_over()
        statements = ["SELECT * FROM v", "SELECT * FROM w", "DROP VIEW v"]
        outcomes = [pool.submit(ask, cluster, other, sql) for sql in statements]
        other.resume()
        assert [it.result() for it in outcomes] == ["55000"] * 3
        assert ask(cluster, other, RECOVER) == []
        assert ask(cluster, other, "SELECT * FROM v, w") == [(2, 3)]


def test_a_failover_that_loses_nothing_ends_no_session(tmp_path):
    with test_failover.started(tmp_path) as (cluster, postgres), cluster.connect() as session:
        session.execute("CREATE TABLE t AS SELECT 1 AS n")
        disks.wait_until_whole(cluster)
        postgres.fail_over()
        await_service(cluster, cluster.coordinator)
        session.execute("INSERT INTO t VALUES (2)")
        assert session.execute("SELECT sum(n) FROM t").fetchall() == [(3,)]


@pytest.mark.parametrize("has_seen_it", [True, False])
def test_a_sleeper_uses_nothing_that_a_restore_in_place_took_back(tmp_path, has_seen_it):
    """`kept` is given the id that `lost` had."""
    with (
        test_failover.started(tmp_path) as (cluster, postgres),
        psycopg.connect(postgres.url, autocommit=True) as database,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        awake, asleep = cluster.coordinators
        run(cluster, "CREATE VIEW v AS SELECT 1")
        session = cluster.connect(asleep)
        session.execute("SELECT * FROM v")
        if not has_seen_it:
            # The copy must have all that it has seen. Even a query may commit, to reserve ids.
            asleep.pause_fully()
        listed = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
        tables = [name for (name,) in database.execute(listed)]
        database.execute("CREATE SCHEMA old; SET session_replication_role = replica")
        with database.transaction():
            database.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            database.execute(";".join(f"CREATE TABLE old.{it} AS TABLE {it}" for it in tables))
        if not has_seen_it:
            run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        run(cluster, "CREATE TABLE lost AS SELECT 111 AS n")
        if has_seen_it:
            assert ask(cluster, asleep, "SELECT n FROM lost") == [(111,)]
            asleep.pause()
        awake.kill()
        # Longer than its lease.
        time.sleep(4.5)
        back = (f"DELETE FROM {it}; INSERT INTO {it} TABLE old.{it}" for it in tables)
        database.execute(";".join(back))
        if not has_seen_it:
            for worker in cluster.workers:
                worker.pause()
            answer = pool.submit(session.execute, "SELECT * FROM pg_views WHERE viewname = 'v'")
            asleep.resume()
            concurrent.futures.wait([answer], 1)
            for worker in cluster.workers:
                worker.resume()
            assert getattr(answer.exception(), "sqlstate", None) == "55000"
            return
        cluster.restart(awake)
        wait_until(lambda: ask(cluster, awake, "SELECT * FROM v") == "55000", "a refusal")
        run(cluster, ACCEPT)
        run(cluster, "CREATE TABLE kept AS SELECT 222 AS n")
        for n in range(4):
            run(cluster, f"CREATE TABLE later_{n} (n INT)")
        asleep.resume()
        await_service(cluster, asleep)
        assert ask(cluster, asleep, "INSERT INTO lost VALUES (999)") == "42P01"
        assert run(cluster, "SELECT n FROM kept") == [(222,)]
