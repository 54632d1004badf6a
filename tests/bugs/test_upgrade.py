"""A cluster that was made by `2a11e0a` opens with all that it had, also if its upgrade is killed.

`made_by_2a11e0a.tar.gz` has its folder after a kill, and a backup of it. To make another,
run `python -m tests.bugs.test_upgrade PROGRAM`.
"""

import contextlib
import itertools
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest

from harness import disks, paths
from harness.cluster import Cluster, wait_until
from harness.preload import preloading
from tests.bugs import on_each_catalog
from tests.bugs.test_recovery import RECOVER, back_up, lose_catalog, started

EARLIER = Path(__file__).with_name("made_by_2a11e0a.tar.gz")
SCRIPTS = paths.ROOT / "crates" / "catalog" / "src" / "migrations"
#: What the later migrations change, in their order.
CHANGED = [
    "views",
    "disks",
    "stored_tables",
    "coordinators",
    "counters",
    "queries",
    "users",
    "journals",
    "grants",
    "stored_files",
]
MADE = [
    "CREATE USER root SUPERUSER PASSWORD 'root'",
    "CREATE USER ada PASSWORD 'ada'",
    "CREATE TABLE t (n INT PRIMARY KEY, x TEXT DEFAULT 'x')",
    *(f"INSERT INTO t (n) VALUES ({n})" for n in range(5)),
    "CREATE VIEW v AS SELECT n FROM t WHERE n > 7",
    "GRANT SELECT ON v TO ada",
]
MADE_AFTER_THE_BACKUP = [f"INSERT INTO t (n) VALUES ({n})" for n in range(5, 10)]
#: The process is killed at the write to the catalog that `KILL_AT_WRITE` counts to.
KILL_AT_WRITE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    static int writes;
    char own[64], path[4096] = "";
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    if (strstr(path, "catalog.db-wal") && ++writes == atoi(getenv("KILL_AT_WRITE"))) {
        syscall(SYS_pwrite64, fd, bytes, count / 2, at);
        kill(getpid(), SIGKILL);
    }
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
"""


def make_earlier(program: str) -> None:
    with tempfile.TemporaryDirectory() as name, started(Path(name), program=program) as cluster:
        with cluster.connect() as connection:
            connection.execute(MADE[0])
        with cluster.connect(user="root", password="root") as root:
            backup = [program, "backup", "--catalog", cluster.catalog, "--to", f"{name}/old.db"]
            for sql in [*MADE[1:], None, *MADE_AFTER_THE_BACKUP]:
                root.execute(sql) if sql else subprocess.run(backup, check=True)
            merged = "SELECT 1 FROM system.tables WHERE files < 5"
            wait_until(lambda: root.execute(merged).fetchall(), "a merge")
        for node in cluster.nodes:
            node.kill()
        with tarfile.open(EARLIER, "w:gz") as archive:
            for pattern in ["old.db", "cluster/catalog.db*", "cluster/worker-*"]:
                for path in Path(name).glob(pattern):
                    archive.add(path, path.relative_to(name))


@contextlib.contextmanager
def earlier(folder: Path, catalog: str):
    """That cluster, not yet started."""
    with tarfile.open(EARLIER) as archive:
        archive.extractall(folder, filter="data")
    cluster = started(folder, catalog=catalog)
    with contextlib.ExitStack() as stack:
        stack.push(cluster)
        if cluster.postgres:
            move_to_postgres(cluster)
        yield cluster


def move_to_postgres(cluster: Cluster) -> None:
    """Without the program, which would bring the layout up to date."""
    with (
        contextlib.closing(sqlite3.connect(cluster.folder / "catalog.db")) as source,
        psycopg.connect(cluster.catalog) as target,
    ):
        target.execute("CREATE TABLE migrations (name TEXT PRIMARY KEY)")
        for (name,) in source.execute("SELECT name FROM migrations ORDER BY rowid").fetchall():
            target.execute((SCRIPTS / f"{name}.sql").read_text())
        for (table,) in source.execute("SELECT name FROM sqlite_schema WHERE type = 'table'"):
            for row in source.execute(f"SELECT * FROM {table}"):
                target.execute(f"INSERT INTO {table} VALUES ({', '.join(['%s'] * len(row))})", row)


def in_catalog(cluster: Cluster, sql: str) -> list[tuple]:
    connect = psycopg.connect if cluster.postgres else sqlite3.connect
    with contextlib.closing(connect(cluster.catalog)) as catalog:
        cursor = catalog.execute(sql)
        rows = cursor.fetchall() if cursor.description else []
        catalog.commit()
        return rows


def migrations_of(cluster: Cluster) -> int:
    return in_catalog(cluster, "SELECT count(*) FROM migrations")[0][0]


def upgrading(cluster: Cluster) -> list:
    """Any opening of the catalog brings its layout up to date."""
    to = cluster.folder.with_name("upgraded.db")
    return [paths.PROGRAM, "backup", "--catalog", cluster.catalog, "--to", to]


def as_user(cluster: Cluster, user: str, sql: str) -> list[tuple]:
    with cluster.connect(user=user, password=user) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


def check_all_is_there(cluster: Cluster) -> None:
    cluster.start()
    assert as_user(cluster, "ada", "SELECT n FROM v ORDER BY n") == [(8,), (9,)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        as_user(cluster, "root", "INSERT INTO t (n) VALUES (3)")
    backup = back_up(cluster)
    as_user(cluster, "root", "INSERT INTO t (n) VALUES (10)")
    lose_catalog(cluster, backup)
    assert as_user(cluster, "root", RECOVER) == []
    assert as_user(cluster, "root", "SELECT * FROM t ORDER BY n") == [(n, "x") for n in range(11)]


def test_an_upgrade_of_sqlite_that_is_killed_at_any_write_is_whole_or_not_there(tmp_path):
    source = tmp_path / "kill.c"
    source.write_text(KILL_AT_WRITE)
    environment, all_of_them = preloading(source, tmp_path), len(list(SCRIPTS.glob("*.sql")))
    with earlier(tmp_path, "sqlite") as cluster:
        before = migrations_of(cluster)
        for write in itertools.count(1):
            killing = environment | {"KILL_AT_WRITE": str(write)}
            assert subprocess.run(upgrading(cluster), env=killing).returncode == -9
            if migrations_of(cluster) != before:
                break
        assert write > 10 and migrations_of(cluster) == all_of_them
        check_all_is_there(cluster)


def test_an_upgrade_of_postgres_that_is_killed_in_any_migration_is_not_there(tmp_path):
    waiting = "SELECT pid FROM pg_locks WHERE NOT granted"
    with earlier(tmp_path, "postgres") as cluster:
        before = migrations_of(cluster)
        for table in CHANGED:
            with psycopg.connect(cluster.catalog) as holder:
                holder.execute(f"LOCK TABLE {table} IN EXCLUSIVE MODE")
                with subprocess.Popen(upgrading(cluster)) as upgrade:
                    wait_until(lambda: holder.execute(waiting).fetchall(), "the migration")
                    upgrade.kill()
            wait_until(lambda: not in_catalog(cluster, waiting), "its end")
            assert migrations_of(cluster) == before
        check_all_is_there(cluster)


@on_each_catalog
def test_a_backup_from_before_an_upgrade_is_still_restored(tmp_path, catalog):
    with earlier(tmp_path, catalog) as cluster:
        cluster.start()
        as_user(cluster, "root", "DROP VIEW v; DROP TABLE t")
        wait_until(lambda: len(disks.copy_counts(cluster.workers)) == 5, "the later files to go")
        lose_catalog(cluster, tmp_path / "old.db")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            as_user(cluster, "root", "SELECT n FROM t")
        assert as_user(cluster, "root", "ALTER SYSTEM ACCEPT CATALOG") == []
        assert as_user(cluster, "root", "SELECT n FROM t ORDER BY n") == [(n,) for n in range(5)]


@on_each_catalog
def test_s50_a_backup_from_before_an_upgrade_catches_up_with_later_changes(tmp_path, catalog):
    with earlier(tmp_path, catalog) as cluster:
        cluster.start()
        as_user(cluster, "root", "INSERT INTO t (n) VALUES (10); REVOKE SELECT ON v FROM ada")
        lose_catalog(cluster, tmp_path / "old.db")
        assert as_user(cluster, "root", RECOVER) == []
        assert as_user(cluster, "root", "SELECT count(*), max(n) FROM t") == [(11, 10)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            as_user(cluster, "ada", "SELECT * FROM v")


@contextlib.contextmanager
def earlier_without_users(folder):
    with earlier(folder, "sqlite") as cluster:
        for file in cluster.catalog, folder / "old.db":
            with contextlib.closing(sqlite3.connect(file)) as catalog:
                catalog.executescript("DELETE FROM users; DELETE FROM grants; DELETE FROM secrets")
        yield cluster


def test_ops30_a_password_file_does_not_make_the_only_backup_useless(tmp_path):
    (password := tmp_path / "password").write_text("admin\n")
    with earlier_without_users(tmp_path) as cluster:
        cluster._command += ["--admin-password-file", password]
        with pytest.raises(RuntimeError, match="a new backup before its first user"):
            cluster.start()
        backup = back_up(cluster)
        cluster.start()
        as_user(cluster, "admin", "CREATE VIEW later AS SELECT 2")
        lose_catalog(cluster, backup)
        assert as_user(cluster, "admin", RECOVER) == []
        assert as_user(cluster, "admin", "SELECT * FROM later") == [(2,)]


def test_ops37_a_backup_outlasts_the_recovery_of_one_without_a_key(tmp_path):
    """Each of the three has another key, and must read what each other one has sealed."""
    with earlier_without_users(tmp_path) as cluster:
        cluster.start()
        backups = [back_up(cluster)]
        for day in "tuesday", "wednesday":
            lose_catalog(cluster, tmp_path / "old.db")
            assert as_user(cluster, "root", RECOVER) == []
            backups.append(back_up(cluster, day))
        as_user(cluster, "root", "CREATE USER root SUPERUSER PASSWORD 'root'")
        for n, backup in enumerate(backups):
            as_user(cluster, "root", f"CREATE OR REPLACE VIEW later AS SELECT {n}")
            lose_catalog(cluster, backup)
            assert as_user(cluster, "root", RECOVER) == []
            assert as_user(cluster, "root", "SELECT * FROM later") == [(n,)]
        # It knows no more than a worker does.
        lose_catalog(cluster, tmp_path / "old.db")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="lacks its key"):
            as_user(cluster, "root", RECOVER)


def test_s50_each_start_asks_for_a_new_backup_until_one_can_read_the_replicas(tmp_path):
    """An earlier release has upgraded it without users, and then let it have some."""

    def warnings() -> int:
        cluster.start()
        cluster.stop()
        logs = (cluster.folder / "logs").glob("coordinator*")
        return sum(log.read_text().count("make a new backup") for log in logs)

    with earlier(tmp_path, "sqlite") as cluster:
        assert warnings() == 0
        in_catalog(cluster, "INSERT INTO counters VALUES ('backups lack the key', 1)")
        assert [warnings(), warnings()] == [1, 2]
        back_up(cluster)
        assert warnings() == 2


def test_s50_so_does_one_without_users_until_a_newer_one_lets_users_be_made(tmp_path):
    with earlier_without_users(tmp_path) as cluster:
        cluster.start()
        as_user(cluster, "root", "CREATE VIEW later AS SELECT 2")
        lose_catalog(cluster, tmp_path / "old.db")
        assert as_user(cluster, "root", RECOVER) == []
        assert as_user(cluster, "root", "SELECT * FROM later") == [(2,)]
        create = "CREATE USER root SUPERUSER PASSWORD 'root'"
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="a new backup"):
            as_user(cluster, "root", create)
        backup = back_up(cluster)
        as_user(cluster, "root", create)
        lose_catalog(cluster, backup)
        assert as_user(cluster, "root", RECOVER) == []


def test_s50_so_does_one_whose_cluster_was_given_a_random_key(tmp_path):
    with earlier(tmp_path, "sqlite") as cluster:
        in_catalog(cluster, "INSERT INTO secrets VALUES ('archive', randomblob(32))")
        cluster.start()
        as_user(cluster, "root", "CREATE VIEW later AS SELECT 2")
        lose_catalog(cluster, tmp_path / "old.db")
        assert as_user(cluster, "root", RECOVER) == []
        assert as_user(cluster, "root", "SELECT * FROM later") == [(2,)]


@on_each_catalog
def test_s36_a_backup_that_is_the_first_to_open_an_earlier_catalog_can_catch_up(tmp_path, catalog):
    with earlier(tmp_path, catalog) as cluster:
        backup = back_up(cluster)
        cluster.start()
        as_user(cluster, "root", "INSERT INTO t (n) VALUES (10)")
        lose_catalog(cluster, backup)
        assert as_user(cluster, "root", RECOVER) == []
        assert as_user(cluster, "root", "SELECT count(*), max(n) FROM t") == [(11, 10)]


def test_s40_an_earlier_view_keeps_columns_that_are_now_named_otherwise(tmp_path):
    """They are put into its catalog as that version kept them, had it called each column `n`."""
    definitions = [
        "SELECT n AS Übergabe FROM t WHERE n = 1",
        "SELECT (SELECT n FROM t WHERE n = 1 UNION SELECT 1) + 0",
        "(SELECT 1 AS Ö FROM t) UNION SELECT n FROM t WHERE n = 1",
        "SELECT * FROM unnest(ARRAY[1])",
    ]
    with earlier(tmp_path, "sqlite") as cluster:
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog, catalog:
            for at, sql in enumerate(definitions):
                catalog.execute(
                    "INSERT INTO views SELECT ?, owner, ?, ?, schema FROM views WHERE name = 'v'",
                    [f"v{at}", sql, f'SELECT "n" FROM ({sql}) AS __view'],
                )
        cluster.start()
        for at in range(len(definitions)):
            assert as_user(cluster, "root", f"SELECT n FROM v{at}") == [(1,)]


@pytest.mark.parametrize("is_marked", [True, False])
def test_ops43_a_start_lowers_no_name_in_a_view_of_the_system_catalog(tmp_path, is_marked):
    """Without its mark, the view is as `3936fd77` stored it."""
    sql = "CREATE VIEW v AS SELECT Ö FROM (SELECT 1 AS Ö, 2 AS ö FROM pg_type LIMIT 1) x"
    with started(tmp_path, workers=1) as cluster:
        as_user(cluster, "root", sql)
        cluster.stop()
        if not is_marked:
            in_catalog(cluster, "UPDATE views SET query = replace(query, '/* dialect 2 */ ', '')")
        cluster.start()
        assert as_user(cluster, "root", "SELECT * FROM v") == [(1,)]


def test_s40_an_earlier_default_that_is_now_refused_locks_nobody_out(tmp_path):
    with earlier(tmp_path, "sqlite") as cluster:
        cluster.start()
        as_user(cluster, "root", "ALTER USER ALL SET DateStyle = 'ISO, MDY'")
        cluster.stop()
        in_catalog(cluster, "UPDATE user_settings SET value = 'ISO, YMD'")
        cluster.start()
        assert as_user(cluster, "root", "SHOW DateStyle") == [("ISO, MDY",)]


@on_each_catalog
def test_s33_no_layout_changes_under_a_coordinator_that_renews_its_lease(tmp_path, catalog):
    stop, later = threading.Event(), itertools.count(2**62)

    def renew() -> None:
        in_catalog(cluster, f"UPDATE coordinators SET gone = 0, renewed_at = {next(later)}")

    def keep_renewing() -> None:
        while not stop.wait(0.2):
            renew()

    with earlier(tmp_path, catalog) as cluster:
        before, coordinator = migrations_of(cluster), threading.Thread(target=keep_renewing)
        renew()
        coordinator.start()
        refusal = subprocess.run(upgrading(cluster), capture_output=True, text=True).stderr
        stop.set()
        coordinator.join()
        assert "an earlier version is using" in refusal and migrations_of(cluster) == before
        assert subprocess.run(upgrading(cluster)).returncode == 0


if __name__ == "__main__":
    make_earlier(sys.argv[1])


def test_ops38_a_backup_from_before_the_first_user_reads_a_later_snapshot(tmp_path):
    """A recovery gives each replica a new snapshot."""
    with started(tmp_path) as cluster:
        backup = back_up(cluster)
        as_user(cluster, "root", "CREATE USER root SUPERUSER PASSWORD 'root'")
        for n in 1, 2:
            as_user(cluster, "root", f"CREATE OR REPLACE VIEW v AS SELECT {n}")
            lose_catalog(cluster, backup)
            assert as_user(cluster, "root", RECOVER) == []
            assert as_user(cluster, "root", "SELECT * FROM v") == [(n,)]
