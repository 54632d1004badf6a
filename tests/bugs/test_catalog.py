"""More cases of the bugs in the catalog's files, in backups, and with a catalog that is old."""

import concurrent.futures
import contextlib
import os
import shutil
import signal
import sqlite3
import subprocess
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet
import pytest

from harness import disks, flight, paths
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.preload import preloading
from tests.bugs import on_each_catalog
from tests.bugs.test_promises import stage
from tests.bugs.test_storage import (
    LOG_SYNCS,
    catalog_command,
    error_of,
    remove_catalog,
    retire,
    run,
    small_cluster,
    start_another,
)

LINES = "CREATE OR REPLACE EXTERNAL TABLE k (line TEXT) STORED AS CSV LOCATION '{}'"
#: No sync of the catalog's log ends while the file that `STALL` names is there.
STALL_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    char own[64], path[4096] = "";
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    while (strstr(path, "-wal") && access(getenv("STALL"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, fd);
}
"""


@pytest.fixture
def cluster(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        yield cluster


def state_of(cluster: Cluster, sql: str) -> str | None:
    error = error_of(cluster, sql)
    return error and error.sqlstate


def pivotwell(*arguments) -> bool:
    return subprocess.run([paths.PROGRAM, *arguments], timeout=60).returncode == 0


def snapshot(cluster: Cluster, to: Path) -> None:
    with contextlib.closing(sqlite3.connect(cluster.folder / "catalog.db")) as catalog:
        catalog.execute(f"VACUUM INTO '{to}'")


def tries(database: psycopg.Connection, sql: str) -> bool:
    with contextlib.suppress(psycopg.errors.DeadlockDetected, psycopg.errors.UniqueViolation):
        return bool(database.execute(sql))
    return False


def kill_all(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()


def test_x13_no_name_leads_to_a_file_of_the_cluster(tmp_path, monkeypatch):
    password, settings = tmp_path / "password.txt", tmp_path / "pivotwell.toml"
    password.write_text("correct horse\n")
    settings.write_text('log = "info"\n')
    monkeypatch.setenv("PGPASSWORD", "correct horse")
    flags = ["--admin-password-file", password, "--config", settings]
    with small_cluster(tmp_path, flags=flags) as cluster, cluster.connect(user="admin") as admin:
        names = "catalog.db catalog.db-wal catalog.db-shm cluster.json certificates/tls.key"
        names += " catalog.url"
        names += " logs/worker-0.log worker-1/tables/disk worker-0/cluster coordinator-0/stamp"
        own = [password, settings, *(cluster.folder / name for name in names.split())]
        (tmp_path / "soft.csv").symlink_to(cluster.folder / "catalog.db")
        os.link(password, tmp_path / "hard.csv")
        own += [tmp_path / "soft.csv", tmp_path / "hard.csv", cluster.folder / "catalog.db-journal"]
        own += [cluster.folder / "logs/../worker-0/new.csv", cluster.folder / "worker-0"]
        admin.execute("CREATE TABLE lines (line TEXT)")
        for path in own:
            to, load = f"COPY (SELECT 1) TO '{path}' (FORMAT csv)", f"COPY lines FROM '{path}'"
            for sql in (LINES.format(path), to, f"{load} (FORMAT csv)"):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    admin.execute(sql)
        beside = cluster.folder / "beside.csv"
        admin.execute(f"COPY (SELECT 'a' AS line) TO '{beside}' (FORMAT csv, HEADER)")
        admin.execute(LINES.format(beside))
        assert admin.execute("SELECT line FROM k").fetchall() == [("a",)]


def test_s2_a_table_above_the_cluster_has_only_the_files_of_the_user(cluster, tmp_path):
    cluster.log.unlink()
    run(cluster, f"COPY (SELECT 7 AS n) TO '{tmp_path}/own.parquet'")
    run(cluster, f"CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{tmp_path}/'")
    assert run(cluster, "SELECT n FROM e") == [(7,)]


def test_s2_a_log_that_is_deleted_takes_no_confirmed_write_with_it(cluster):
    (cluster.folder / "catalog.db-wal").unlink()
    wait_until(lambda: not error_of(cluster, "INSERT INTO t VALUES (2)"), "a write")
    kill_all(cluster)
    cluster.stop()
    cluster.start()
    assert run(cluster, "SELECT DISTINCT n FROM t ORDER BY n") == [(1,), (2,)]


@pytest.mark.parametrize("coordinators", [1, 2])
def test_s3_a_clean_stop_leaves_all_in_the_one_file(tmp_path, coordinators):
    with small_cluster(tmp_path, coordinators=coordinators) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        for node in cluster.coordinators:
            os.kill(node.pid, signal.SIGTERM)
            wait_until(lambda node=node: not node.alive, "it to stop")
        cluster.stop()
        shutil.copy(cluster.folder / "catalog.db", tmp_path / "copy.db")
        remove_catalog(cluster)
        assert catalog_command(cluster, "restore", "--from", tmp_path / "copy.db")
        cluster.start()
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_s3_the_log_of_a_killed_catalog_is_neither_destroyed_nor_ignored(cluster, tmp_path):
    catalog, moved = cluster.folder / "catalog.db", tmp_path / "moved.db"
    assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
    run(cluster, "INSERT INTO t VALUES (2)")
    kill_all(cluster)
    cluster.stop()
    catalog.rename(moved)
    assert not catalog_command(cluster, "restore", "--from", tmp_path / "monday.db")
    with pytest.raises(RuntimeError, match="latest commits"):
        cluster.start()
    shutil.copy(tmp_path / "monday.db", catalog)
    with pytest.raises(RuntimeError):
        cluster.start()
    Path(f"{catalog}-wal").rename(f"{moved}-wal")
    remove_catalog(cluster)
    assert catalog_command(cluster, "restore", "--from", moved)
    cluster.start()
    assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_s3_a_file_that_has_no_catalog_is_not_restored(tmp_path):
    (tmp_path / "empty.db").touch()
    assert not pivotwell("restore", "--catalog", tmp_path / "new", "--from", tmp_path / "empty.db")


def test_s3_a_restore_does_not_overwrite_the_only_record_of_users(tmp_path):
    with small_cluster(tmp_path) as cluster:
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
        run(cluster, "CREATE USER root SUPERUSER PASSWORD 'root'")
        cluster.stop()
        assert not catalog_command(cluster, "restore", "--from", tmp_path / "monday.db")


def test_s13_a_backup_replaces_an_earlier_one_and_no_file_of_a_catalog(cluster, tmp_path):
    catalog, backup = cluster.folder / "catalog.db", tmp_path / "monday.db"
    (tmp_path / "link.db").symlink_to(catalog)
    for target in (f"{catalog}-wal", f"{catalog}-shm", tmp_path / "link.db"):
        assert not catalog_command(cluster, "backup", "--to", target)
    assert all(catalog_command(cluster, "backup", "--to", backup) for _ in range(2))
    run(cluster, "INSERT INTO t VALUES (2)")
    cluster.stop()
    assert not pivotwell("backup", "--catalog", backup, "--to", catalog)
    cluster.start()
    assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


@pytest.mark.parametrize(
    "name",
    ["worker-0/outputs/q3.csv", "worker-1/spills/a/b", "coordinator-0/spool/mail"],
)
def test_s11_a_node_empties_no_folder_that_it_has_not_used(tmp_path, name):
    own = tmp_path / "cluster" / name
    own.parent.mkdir(parents=True)
    own.write_text("the only copy")
    with pytest.raises(RuntimeError, match="not Pivotwell's to delete"), small_cluster(tmp_path):
        pass
    assert own.exists()


def test_s11_a_lone_key_is_set_aside(tmp_path):
    folder = tmp_path / "cluster" / "certificates"
    folder.mkdir(parents=True)
    (folder / "tls.key").write_text("the only copy")
    with small_cluster(tmp_path):
        assert "the only copy" in [file.read_text() for file in folder.iterdir()]


@pytest.mark.parametrize("witness", ["the coordinator", "the workers"])
def test_p8_an_old_catalog_gives_back_no_right_and_lists_no_table(cluster, tmp_path, witness):
    run(cluster, "CREATE VIEW v AS SELECT 1; CREATE USER root SUPERUSER PASSWORD 'root'")

    def run_as(user: str, sql: str) -> str | None:
        try:
            with cluster.connect(user=user, password=user) as connection:
                connection.execute(sql)
        except psycopg.Error as error:
            return error.sqlstate or "no connection"

    assert not run_as("root", "CREATE USER ada PASSWORD 'ada'; GRANT SELECT ON v TO ada")
    snapshot(cluster, tmp_path / "old.db")
    assert not run_as("root", "REVOKE SELECT ON v FROM ada")
    kill_all(cluster)
    remove_catalog(cluster)
    (tmp_path / "old.db").rename(cluster.folder / "catalog.db")
    cluster.restart(cluster.coordinator, empty_disk=witness == "the workers")
    for worker in cluster.workers:
        cluster.restart(worker, empty_disk=witness == "the coordinator")
    wait_until(lambda: not run_as("root", "SELECT * FROM system.workers"), "the coordinator")
    assert run_as("ada", "SELECT * FROM v") == "55000"
    for sql in ["SELECT * FROM pg_tables", "SELECT * FROM system.tables", "DROP VIEW v"]:
        assert run_as("root", sql) == "55000"
    with (
        flight.connect(cluster, username="root", password="root") as driver,
        pytest.raises(Exception, match="55000"),
    ):
        driver.adbc_get_objects().read_all()
    assert not run_as("root", "ALTER SYSTEM ACCEPT CATALOG")
    assert not run_as("ada", "SELECT * FROM v")


def test_p8_a_worker_that_missed_a_commit_does_not_vouch_for_a_catalog_without_it(tmp_path):
    """The coordinator is back with a copy of all its files, and at first only that worker is."""
    with small_cluster(tmp_path, workers=3) as cluster:
        away, *told = cluster.workers
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT 1")
        snapshot(cluster, tmp_path / "old.db")
        shutil.copytree(cluster.coordinator.dir, tmp_path / "old")
        away.kill()
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        for node in [cluster.coordinator, *told]:
            node.kill()
        remove_catalog(cluster)
        shutil.rmtree(cluster.coordinator.dir)
        (tmp_path / "old.db").rename(cluster.folder / "catalog.db")
        (tmp_path / "old").rename(cluster.coordinator.dir)
        cluster.restart(cluster.coordinator)
        cluster.restart(away)
        wait_until(cluster.active_workers, "the worker")
        assert state_of(cluster, "SET statement_timeout = '4s'; SELECT * FROM v") == "57014"
        cluster.restart(told[0])
        assert state_of(cluster, "SELECT * FROM v") == "55000"


@pytest.mark.parametrize("empty_disk", [False, True])
def test_p8_the_latest_catalog_is_believed_with_half_of_the_workers(cluster, empty_disk):
    disks.wait_until_whole(cluster)
    run(cluster, "CREATE VIEW v AS SELECT n FROM t")
    cluster.workers[0].kill()
    cluster.restart(cluster.coordinator, empty_disk)
    wait_until(cluster.active_workers, "the coordinator")
    assert run(cluster, "SELECT n FROM v") == [(1,)]


def test_p8_a_database_that_goes_back_under_a_running_coordinator_is_not_believed(tmp_path):
    """As after a failover to a standby that lagged."""
    with Cluster(tmp_path, workers=2, slots=1, memory="512MiB", catalog="postgres") as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        with psycopg.connect(cluster.postgres.url, autocommit=True) as database:
            names = ["views", "directory", "counters", "epochs"]
            for name in names:
                database.execute(f"CREATE TEMP TABLE old_{name} AS TABLE {name}")
            run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
            back = (f"DELETE FROM {it}; INSERT INTO {it} TABLE old_{it}" for it in names)
            wait_until(lambda: tries(database, "; ".join(back)), "the database to go back")
        assert error_of(cluster, "CREATE VIEW w AS SELECT 3")
        wait_until(lambda: state_of(cluster, "SELECT * FROM v") == "55000", "a refusal")
        run(cluster, "ALTER SYSTEM ACCEPT CATALOG")
        assert run(cluster, "SELECT * FROM v") == [(1,)]


def test_s27_a_change_is_not_shown_before_it_is_synced(tmp_path):
    source, stall = tmp_path / "stall.c", tmp_path / "stall"
    source.write_text(STALL_SYNCS)
    environment = preloading(source, tmp_path) | {"STALL": str(stall)}
    with small_cluster(tmp_path, environment=environment) as cluster:

        def is_in_the_log() -> bool:
            with contextlib.closing(sqlite3.connect(cluster.folder / "catalog.db")) as catalog:
                return bool(catalog.execute("SELECT name FROM views").fetchall())

        with concurrent.futures.ThreadPoolExecutor() as pool, cluster.connect() as reader:
            listing = "SELECT viewname FROM pg_views WHERE viewname = 'v'"
            reader.execute(listing)
            stall.touch()
            try:
                pool.submit(run, cluster, "CREATE VIEW v AS SELECT 1")
                wait_until(is_in_the_log, "the commit")
                seen = pool.submit(lambda: reader.execute(listing).fetchall())
                with contextlib.suppress(TimeoutError):
                    assert seen.result(2) == []
            finally:
                stall.unlink()


@on_each_catalog
def test_p21_a_catalog_that_one_coordinator_has_accepted_is_believed_by_all(tmp_path, catalog):
    with small_cluster(tmp_path, coordinators=2, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
        run(cluster, "INSERT INTO t VALUES (2)")
        cluster.stop()
        remove_catalog(cluster)
        assert catalog_command(cluster, "restore", "--from", tmp_path / "monday.db")
        cluster.start()
        with cluster.connect(cluster.coordinators[1]) as other:
            run(cluster, "ALTER SYSTEM ACCEPT CATALOG")
            assert other.execute("SELECT n FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize("source", ["an empty file", "an empty database", "a new catalog"])
def test_s31_a_lost_catalog_is_not_backed_up_over_the_last_backup(cluster, tmp_path, source):
    backup, catalog = tmp_path / "nightly.db", tmp_path / "new" / "cluster" / "catalog.db"
    assert catalog_command(cluster, "backup", "--to", backup)
    before = backup.read_bytes()
    catalog.parent.mkdir(parents=True)
    catalog.touch()
    with contextlib.ExitStack() as stack:
        if source == "an empty database":
            catalog = stack.enter_context(contextlib.closing(Postgres())).url
        elif source == "a new catalog":
            stack.enter_context(small_cluster(tmp_path / "new", workers=1))
        assert not pivotwell("backup", "--catalog", catalog, "--to", backup)
    assert backup.read_bytes() == before


def test_s31_a_backup_changes_no_file_that_is_neither_a_catalog_nor_its_backup(cluster, tmp_path):
    own, copy = tmp_path / "own.db", disks.copies_on(cluster.workers[0])[0]
    with contextlib.closing(sqlite3.connect(own)) as database:
        database.execute("CREATE TABLE mail (text)")
    files = [own, copy, cluster.folder / "certificates" / "tls.key"]
    before = [file.read_bytes() for file in files]
    assert not pivotwell("backup", "--catalog", own, "--to", tmp_path / "new.db")
    assert not any(catalog_command(cluster, "backup", "--to", file) for file in files)
    assert [file.read_bytes() for file in files] == before


@pytest.mark.parametrize(
    "damage", ["a bit", "its end", "a part of a page", "a page", "zeros", "none"]
)
def test_s32_a_damaged_backup_is_not_restored(cluster, tmp_path, damage):
    backup = tmp_path / "monday.db"
    run(cluster, "CREATE VIEW v AS SELECT 1234567 AS n")
    assert catalog_command(cluster, "backup", "--to", backup)
    whole = backup.read_bytes()
    damaged = {"a bit": whole.replace(b"1234567", b"1234566"), "none": whole}
    damaged["zeros"] = whole[:-5000] + bytes(5000)
    backup.write_bytes(
        damaged.get(damage) or whole[: -{"its end": 1, "a page": 4096}.get(damage, 100)]
    )
    restored = pivotwell("restore", "--catalog", tmp_path / "new.db", "--from", backup)
    assert restored == (damage == "none")


def test_s9_a_new_folder_is_synced_into_those_above_it(tmp_path):
    source, syncs = tmp_path / "syncs.c", tmp_path / "syncs"
    source.write_text(LOG_SYNCS)
    environment = preloading(source, tmp_path) | {"SYNCS": str(syncs)}
    with small_cluster(tmp_path, workers=1, environment=environment) as cluster:
        own = tmp_path / "a" / "b" / "worker"
        start_another(cluster, own)
        wait_until(lambda: cluster.active_workers() == 2, "the worker")
        folders = [own / "tables", own, *list(own.parents)[:3]]
        assert set(map(str, folders)) <= set(syncs.read_text().splitlines())


@on_each_catalog
def test_s5_a_worker_is_not_retired_while_a_query_needs_its_copy_of_a_dropped_table(
    tmp_path, catalog
):
    with stage(tmp_path, workers=2, catalog=catalog) as it:
        first, second = it.cluster.workers
        it.run(f"ALTER WORKER '{second.name}' RETIRE")
        assert it.run("CREATE TABLE t WITH (copies = 1) AS SELECT 7::bigint AS n") == []
        files = disks.copy_counts([first])
        reading = it.hold("SELECT n FROM t WHERE n <> (SELECT max(n + 0) FROM gated)")
        wait_until(lambda: it.gate.has_held.value, "the query")
        assert it.run(f"DROP TABLE t; ALTER WORKER '{second.name}' RESUME") == []
        retire(it.cluster, first)
        assert disks.copy_counts([second]) == files
        it.release()
        assert reading.result() == [(7,)]


@pytest.mark.parametrize("scheme", ["postgresql+psycopg", "jdbc:postgresql", "POSTGRES"])
def test_s35_a_url_of_another_kind_is_not_taken_for_a_file(tmp_path, scheme):
    url = f"{scheme}://ada:hunter2@127.0.0.1:1/db"
    command = [paths.PROGRAM, "backup", "--catalog", url, "--to", "backup.db"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert done.returncode != 0 and "hunter2" not in done.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "server",
    [
        "host=127.0.0.1 port=1 user=ada password=hunter2",
        " password = hunter2 dbname = db",
        "postgres:/ada:hunter2@127.0.0.1:1/db",
        "postgresql:ada:hunter2@127.0.0.1",
    ],
)
def test_s37_no_other_way_to_name_a_server_is_taken_for_a_file(tmp_path, server):
    with small_cluster(tmp_path / "earlier", workers=1) as cluster:
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
    (here := tmp_path / "here").mkdir()
    command = [paths.PROGRAM, "restore", "--catalog", server, "--from", tmp_path / "monday.db"]
    done = subprocess.run(command, cwd=here, capture_output=True, text=True, timeout=60)
    assert done.returncode != 0 and "hunter2" not in done.stderr
    assert not list(here.iterdir())


def test_s43_a_database_that_holds_something_else_is_not_backed_up(tmp_path):
    tables = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
    with (
        contextlib.closing(Postgres()) as server,
        psycopg.connect(server.url, autocommit=True) as database,
    ):
        database.execute("CREATE TABLE invoices (n INT)")
        assert not pivotwell("backup", "--catalog", server.url, "--to", tmp_path / "monday.db")
        assert database.execute(tables).fetchall() == [("invoices",)]
        assert not list(tmp_path.iterdir())


def test_s43_no_catalog_is_made_in_a_database_that_cannot_hold_every_text(tmp_path):
    cluster = small_cluster(tmp_path, catalog="postgres")
    with contextlib.closing(cluster.postgres) as server:
        latin = "CREATE DATABASE postgres ENCODING LATIN1 LOCALE 'C' TEMPLATE template0"
        server.administer("DROP DATABASE postgres", latin)
        with pytest.raises(RuntimeError, match="LATIN1"), contextlib.ExitStack() as stack:
            stack.callback(cluster.stop)
            cluster.start()


def test_p49_a_write_waits_for_a_worker_that_is_slower_to_restart_than_its_coordinator(cluster):
    late = cluster.workers[1]
    late.kill()
    cluster.restart(cluster.coordinator)
    wait_until(cluster.active_workers, "the other worker")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(run, cluster, "INSERT INTO t VALUES (2)")
        concurrent.futures.wait([writing], 5)
        cluster.restart(late)
        assert writing.result() == []


def nested(depth: int) -> pyarrow.Table:
    value = 1
    for _ in range(depth):
        value = {"reply": value}
    return pyarrow.table({"id": [2], "thread": [value]})


@pytest.mark.parametrize("depth", [33, 70])
def test_sto1_columns_that_could_not_be_read_back_are_not_committed(cluster, tmp_path, depth):
    (folder := tmp_path / "events").mkdir()
    create = f"CREATE EXTERNAL TABLE {{}} STORED AS PARQUET LOCATION '{folder}'"
    pyarrow.parquet.write_table(pyarrow.table({"id": [1]}), folder / "a.parquet")
    run(cluster, create.format("events"))
    pyarrow.parquet.write_table(nested(depth), folder / "b.parquet", store_schema=False)
    assert state_of(cluster, "SELECT id FROM events") == "54000"
    assert state_of(cluster, create.format("again")) == "54000"
    run(cluster, create.format("ids (id BIGINT)"))
    assert run(cluster, "SELECT sum(id) FROM ids") == [(3,)]
    (folder / "b.parquet").unlink()
    assert run(cluster, "SELECT * FROM events, t") == [(1, 1)]
    assert state_of(cluster, f"CREATE VIEW v AS SELECT {'ARRAY[' * 61}1{']' * 61}") == "54000"


def test_sto1_a_row_that_cannot_be_read_fails_only_its_own_name(cluster):
    damages = {
        "a": "tables SET schema = x'ffffffff0800000001020304050607'",
        "b": "tables SET format = x'7f'",
        "c": "stored_tables SET layout = x'7f'",
        "v": "views SET schema = x'ffffffff0800000001020304050607'",
        "w": "views SET reads = '{'",
    }
    run(cluster, ";".join(f"CREATE TABLE {name} AS SELECT 1 AS n" for name in "abc"))
    run(cluster, ";".join(f"CREATE VIEW {name} AS SELECT n FROM t" for name in "vw"))
    run(cluster, "CREATE VIEW above AS SELECT n FROM v; ANALYZE t")
    cluster.stop()
    # A view's row is named by the id of its query.
    query_of = (
        """SELECT record ->> '$.kind.View.body' FROM directory WHERE record ->> 'name' = ?1"""
    )
    with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog, catalog:
        for name, damage in (damages | {"t": "tables SET statistics = x'ff'"}).items():
            sql = f"UPDATE {damage} WHERE name = coalesce(({query_of}), ?1)"
            assert catalog.execute(sql, [name]).rowcount == 1
        assert catalog.execute("UPDATE table_samples SET sample = x'ff'").rowcount > 0
    cluster.start()
    for name in [*damages, "above"]:
        assert state_of(cluster, f"SELECT count(*) FROM {name}") == "XX001"
    assert state_of(cluster, "INSERT INTO c VALUES (2)") == "XX001"
    run(cluster, "INSERT INTO t VALUES (2); ANALYZE; SELECT * FROM information_schema.columns")
    assert run(cluster, "SELECT count(*) FROM system.tables WHERE kind <> 'view'") == [(4,)]
    run(cluster, "DROP TABLE a, b; DROP VIEW v CASCADE; CREATE OR REPLACE TABLE c AS SELECT 3 AS n")
    run(cluster, "CREATE OR REPLACE VIEW w AS SELECT n FROM t UNION SELECT n FROM c")
    assert run(cluster, "SELECT sum(n) FROM w") == [(6,)]


@pytest.fixture
def backup(tmp_path) -> Path:
    """Of the empty catalog beside it."""
    (catalog := tmp_path / "catalog.db").touch()
    assert pivotwell("backup", "--catalog", catalog, "--to", tmp_path / "backup.db")
    return tmp_path / "backup.db"


def test_ops13_a_backup_follows_a_link_and_refuses_a_pipe(tmp_path, backup):
    command, before = ["backup", "--catalog", tmp_path / "catalog.db", "--to"], backup.read_bytes()
    os.mkfifo(pipe := tmp_path / "pipe")
    for target, succeeds in [("backup.db", True), ("new.db", True), ("pipe", False)]:
        (link := tmp_path / f"to-{target}").symlink_to(target)
        assert (pivotwell(*command, link), link.is_symlink()) == (succeeds, True)
    assert not pivotwell(*command, pipe)
    assert pipe.is_fifo() and (tmp_path / "new.db").is_file() and backup.read_bytes() != before


def test_led17_a_backup_that_is_named_as_the_catalog_stays_a_backup(tmp_path, backup):
    catalog, before = tmp_path / "catalog.db", backup.read_bytes()
    assert not pivotwell("restore", "--catalog", backup, "--from", catalog)
    assert not pivotwell("backup", "--catalog", backup, "--to", backup)
    assert pivotwell("backup", "--catalog", backup, "--to", tmp_path / "second.db")
    assert backup.read_bytes() == before
    assert pivotwell("backup", "--catalog", catalog, "--to", backup)


def test_s48_a_login_with_a_slash_makes_no_file(tmp_path, backup, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert not pivotwell("restore", "--catalog", "ada/secret@host", "--from", backup)
    assert not (tmp_path / "ada").exists()


def test_ops9_a_replica_whose_disk_is_forgotten_can_be_retired(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        cluster.workers[1].kill()
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog:
            listed = "SELECT count(*) FROM disks"
            wait_until(lambda: catalog.execute(listed).fetchone() == (1,), "it to be forgotten")
        assert state_of(cluster, "ALTER WORKER 'worker-9' RETIRE") == "42704"
        run(cluster, "ALTER WORKER 'worker-1' RETIRE")
        run(cluster, "DROP VIEW v")


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_sto4_a_flipped_bit_in_the_last_commit_of_one_node_stops_nothing(cluster, role):
    cluster.stop()
    stamps = {"worker": cluster.workers[0].dir / "tables", "coordinator": cluster.coordinator.dir}
    line = bytearray((stamp := stamps[role] / "stamp").read_bytes())
    line[12] ^= 1
    stamp.write_bytes(line)
    cluster.start()
    run(cluster, "INSERT INTO t VALUES (2)")
    assert run(cluster, "SELECT sum(n) FROM t") == [(3,)]


@pytest.mark.parametrize("damage", ["another digit", "no text", "zeros", "noise"])
def test_ops53_a_worker_whose_note_of_its_cluster_is_damaged_joins_and_mends_it(cluster, damage):
    cluster.stop()
    whole = (note := cluster.workers[0].dir / "cluster").read_bytes()
    damaged = bytearray(whole)
    damaged[14] ^= 1 if damage == "another digit" else 0x80
    overwritten = {"zeros": bytes(len(whole)), "noise": bytes(range(256)) * 16}
    note.write_bytes(overwritten.get(damage, damaged))
    cluster.start()
    run(cluster, "INSERT INTO t VALUES (2)")
    wait_until(lambda: note.read_bytes() == whole, "it to be mended")
