"""Ways in which stored data is lost or changed."""

import concurrent.futures
import contextlib
import itertools
import shutil
import subprocess
import threading
import time
from pathlib import Path

import psycopg
import pytest

from harness import disks, paths
from harness.cluster import Cluster, Node, wait_until
from harness.postgres import Postgres
from harness.preload import preloading

ROWS = 10_000_000
#: It takes some seconds, and its files come one after another.
SLOW_ROWS = (
    f"SELECT value::bigint AS n FROM generate_series(1, {ROWS}) WHERE md5(md5(value::text)) <> ''"
)
#: It takes some seconds, and has no row.
SLOW_NOTHING = "SELECT value FROM generate_series(1, 30000000) WHERE md5(md5(value::text)) = ''"
RUNNING = "SELECT 1 FROM system.queries WHERE state = 'running' AND sql LIKE '{}%'"
A_FILE_IS_WRITTEN = RUNNING.format("INSERT") + " AND rows_streamed > 0"

#: As on Linux, only the first sync of a file reports that its pages did not reach the disk.
FAIL_ONE_SYNC = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int fsync(int fd) {
    char own[64], path[4096] = "", *order = getenv("FAIL_ONE_SYNC");
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    if ((strstr(path, ".parquet") || strstr(path, "/drafts/")) && unlink(order) == 0) {
        linkat(AT_FDCWD, own, AT_FDCWD, getenv("NOT_ON_DISK"), AT_SYMLINK_FOLLOW);
        return errno = EIO, -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}
"""

#: The same for the catalog's log. It notes which bytes the failed sync should have written.
FAIL_ONE_SYNC_OF_THE_LOG = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    static long synced;
    char own[64], path[4096] = "";
    struct stat now;
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    if (strstr(path, "-wal") && fstat(fd, &now) == 0) {
        if (now.st_size > synced + 3 * 4096 && unlink(getenv("FAIL_ONE_SYNC")) == 0) {
            FILE *note = fopen(getenv("NOT_ON_DISK"), "w");
            fprintf(note, "%ld", (synced / 4096 + 1) * 4096);
            fclose(note);
            return errno = EIO, -1;
        }
        synced = now.st_size;
    }
    return syscall(SYS_fdatasync, fd);
}
"""

LOG_SYNCS = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char own[64], path[4096] = "";
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    int log = open(getenv("SYNCS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log, "%s\n", path);
    close(log);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
"""


def small_cluster(folder: Path, workers: int = 2, **options) -> Cluster:
    sizes = {"slots": 1, "memory": "512MiB", "disk": "512MiB", "catalog": "sqlite"}
    return Cluster(folder / "cluster", allow=[folder], workers=workers, **sizes | options)


#: For a bug in the handling of the catalog's own file.
only_in_sqlite = pytest.mark.parametrize("catalog", ["sqlite"])


@pytest.fixture(params=["sqlite", "postgres"])
def catalog(request) -> str:
    return request.param


@pytest.fixture
def cluster(tmp_path, catalog):
    with small_cluster(tmp_path, catalog=catalog) as cluster:
        yield cluster


def run(cluster: Cluster, sql: str) -> list[tuple]:
    with cluster.connect() as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


def error_of(cluster: Cluster, sql: str) -> psycopg.Error | None:
    try:
        run(cluster, sql)
    except psycopg.Error as error:
        return error
    return None


@contextlib.contextmanager
def meanwhile(cluster: Cluster, sql: str, until: str):
    """Runs the block once the query `until` has a row. The future has the statement's error."""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(error_of, cluster, sql)
        wait_until(lambda: running.done() or run(cluster, until), "the statement to get going")
        assert not running.done(), "the statement was already over"
        yield running


def catalog_command(cluster: Cluster, verb: str, *flags) -> bool:
    command = [paths.PROGRAM, verb, "--catalog", cluster.catalog, *flags]
    command += disks.adopting(cluster) if verb == "restore" else []
    return subprocess.run(command).returncode == 0


def remove_catalog(cluster: Cluster) -> None:
    if cluster.postgres:
        cluster.postgres.administer("DROP DATABASE postgres (FORCE)", "CREATE DATABASE postgres")
    for path in cluster.folder.glob("catalog.db*"):
        path.unlink()


def restore_and_accept(cluster: Cluster, backup: Path) -> None:
    cluster.stop()
    remove_catalog(cluster)
    assert catalog_command(cluster, "restore", "--from", backup)
    cluster.start()
    run(cluster, "ALTER SYSTEM ACCEPT CATALOG")


def holders(cluster: Cluster) -> list[Node]:
    return [worker for worker in cluster.workers if disks.copies_on(worker)]


def retire(cluster: Cluster, worker: Node) -> None:
    run(cluster, f"ALTER WORKER '{worker.name}' RETIRE")
    wait_until(lambda: disks.worker_states(cluster).get(worker.name) == "retired", "it to retire")


def start_another(cluster: Cluster, folder: Path) -> None:
    """Returns once it is active, or has been kept out."""
    command = list(cluster.workers[0].command)
    for flag, value in {"--name": "worker-9", "--listen": "127.0.0.1:0", "--dir": folder}.items():
        command[command.index(flag) + 1] = value
    process = cluster._spawn(command)
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: process.poll() or disks.worker_states(cluster).get("worker-9") == "active",
            "it to join",
            15,
        )


def stores(cluster: Cluster, script: list[str], expected: list[str]) -> None:
    """The column `x` of `t` has these values, unless a statement was refused."""
    with cluster.connect() as connection:
        try:
            for statement in script:
                connection.execute(statement)
        except psycopg.Error as error:
            assert error.sqlstate[:2] in ("0A", "22"), error
            return
    assert sorted(x for (x,) in run(cluster, "SELECT x::text FROM t")) == sorted(expected)


def test_s1_replacing_a_table_from_itself_keeps_a_confirmed_insert(cluster):
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    update = f"CREATE OR REPLACE TABLE t AS SELECT n FROM t WHERE n NOT IN ({SLOW_NOTHING})"
    with meanwhile(cluster, update, RUNNING.format("CREATE OR REPLACE")):
        refused = error_of(cluster, "INSERT INTO t VALUES (2)")
    assert run(cluster, "SELECT n FROM t ORDER BY n") == ([(1,)] if refused else [(1,), (2,)])


def test_s2_a_table_over_the_folder_of_the_catalog_loses_no_later_write(cluster, tmp_path):
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    error_of(cluster, f"CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{tmp_path}/'")
    assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
    run(cluster, "INSERT INTO t VALUES (2)")
    cluster.stop()
    cluster.start()
    assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


@only_in_sqlite
def test_s3_a_catalog_that_is_moved_away_for_a_restore_can_be_put_back(cluster, tmp_path):
    catalog, backup = cluster.folder / "catalog.db", tmp_path / "monday.db"
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    assert catalog_command(cluster, "backup", "--to", backup)
    run(cluster, "INSERT INTO t VALUES (2)")
    cluster.stop()
    latest = catalog.rename(tmp_path / "latest.db")
    if catalog_command(cluster, "restore", "--from", backup):
        remove_catalog(cluster)
    latest.rename(catalog)
    cluster.start()
    assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_s4_a_retired_worker_gets_no_copy_of_a_write_that_was_under_way(cluster):
    run(cluster, "CREATE TABLE t (n BIGINT) WITH (copies = 1)")
    with meanwhile(cluster, f"INSERT INTO t {SLOW_ROWS}", A_FILE_IS_WRITTEN) as writing:
        worker = holders(cluster)[0]
        retire(cluster, worker)
        refused = writing.result()
        cluster.restart(worker, empty_disk=True)
    assert run(cluster, "SELECT count(*) FROM t WHERE n % 1 = 0") == [(0 if refused else ROWS,)]


def test_s5_the_files_of_the_last_backup_outlast_the_retirement_of_their_holders(tmp_path, catalog):
    with small_cluster(tmp_path, workers=4, catalog=catalog) as cluster:
        old, new = cluster.workers[:2], cluster.workers[2:]
        run(cluster, "; ".join(f"ALTER WORKER '{worker.name}' RETIRE" for worker in new))
        run(cluster, "CREATE TABLE t (n INT)" + "; INSERT INTO t VALUES (1)" * 5)
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
        run(cluster, "INSERT INTO t VALUES (2);" * 3)
        wait_until(lambda: run(cluster, "SELECT files FROM system.tables") == [(1,)], "a merge")
        run(cluster, "; ".join(f"ALTER WORKER '{worker.name}' RESUME" for worker in new))
        for worker in old:
            retire(cluster, worker)
            worker.kill()
            shutil.rmtree(worker.dir)
        restore_and_accept(cluster, tmp_path / "monday.db")
        assert run(cluster, "SELECT n FROM t") == [(1,)] * 5


def test_s6_a_catalog_behind_a_link_is_synced_before_a_write_is_confirmed(tmp_path):
    source, syncs, real = tmp_path / "syncs.c", tmp_path / "syncs", tmp_path / "elsewhere.db"
    source.write_text(LOG_SYNCS)
    real.touch()
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster" / "catalog.db").symlink_to(real)
    environment = preloading(source, tmp_path) | {"SYNCS": str(syncs)}
    with small_cluster(tmp_path, environment=environment) as cluster:
        run(cluster, "CREATE TABLE t (n INT)")
        syncs.write_text("")
        run(cluster, "INSERT INTO t VALUES (1)")
        assert real.name in syncs.read_text()


def test_s7_a_confirmed_write_outlasts_a_crash_of_a_database_that_commits_lazily(tmp_path):
    lazy = Postgres(synchronous_commit="off", wal_writer_delay="10s")
    flags = ["--catalog", lazy.url]
    with contextlib.closing(lazy), small_cluster(tmp_path, flags=flags) as cluster:
        run(cluster, "CREATE TABLE t (n INT)")
        with psycopg.connect(lazy.url, autocommit=True) as database:
            database.execute("CHECKPOINT")
        run(cluster, "INSERT INTO t VALUES (1)")
        lazy.crash()
        lazy.start()
        cluster.stop()
        cluster.start()
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_s8_two_workers_on_one_folder_delete_no_confirmed_file(tmp_path, catalog):
    with small_cluster(tmp_path, workers=1, catalog=catalog) as cluster:
        # Two that start together on a new folder often both find no id in it.
        (cluster.workers[0].dir / "tables" / "disk").write_text("")
        start_another(cluster, cluster.workers[0].dir)
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        time.sleep(8)
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_s9_a_copy_whose_sync_has_failed_is_not_believed(tmp_path, catalog):
    source, order, unsynced = tmp_path / "sync.c", tmp_path / "order", tmp_path / "unsynced"
    source.write_text(FAIL_ONE_SYNC)
    names = {"FAIL_ONE_SYNC": str(order), "NOT_ON_DISK": str(unsynced)}
    with small_cluster(
        tmp_path, environment=preloading(source, tmp_path) | names, catalog=catalog
    ) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        (holder,) = holders(cluster)
        order.touch()
        run(cluster, f"ALTER WORKER '{holder.name}' RETIRE")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not disks.copies_on(holder), "the file to move", 30)
        cluster.stop()
        # The cache is gone, and the disk never had these bytes.
        unsynced.write_bytes(bytes(unsynced.stat().st_size))
        cluster.start()
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_s9_no_write_is_confirmed_on_top_of_a_log_whose_sync_has_failed(tmp_path):
    source, order, note = tmp_path / "sync.c", tmp_path / "order", tmp_path / "note"
    source.write_text(FAIL_ONE_SYNC_OF_THE_LOG)
    names = {"FAIL_ONE_SYNC": str(order), "NOT_ON_DISK": str(note)}
    with small_cluster(tmp_path, environment=preloading(source, tmp_path) | names) as cluster:
        log = cluster.folder / "catalog.db-wal"
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        generation = log.read_bytes()[:32]
        order.touch()
        wait_until(lambda: error_of(cluster, "SELECT n FROM t") or note.exists(), "a failed sync")
        if error_of(cluster, "INSERT INTO t VALUES (2)"):
            return
        cluster.coordinator.kill()
        cluster.stop()
        # Unless the log has been begun anew, the disk never had this page of it.
        with log.open("r+b") as file:
            if file.read(32) == generation:
                file.seek(int(note.read_text()))
                file.write(bytes(4096))
        cluster.start()
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


@pytest.mark.parametrize(
    "script",
    [
        ["BEGIN", "CREATE TABLE u AS SELECT n / 0 AS n FROM t", "DROP TABLE t", "COMMIT"],
        ["BEGIN", "INSERT INTO t VALUES (2)"],
        ["INSERT INTO t VALUES (2); INSERT INTO t VALUES (1 / 0)"],
    ],
    ids=["after an error", "disconnected", "one string"],
)
def test_s10_a_transaction_that_does_not_commit_changes_nothing(cluster, script):
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    with contextlib.closing(cluster.connect()) as connection:
        for statement in script:
            with contextlib.suppress(psycopg.Error):
                connection.execute(statement)
    assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_s11_a_cluster_deletes_no_file_that_it_did_not_make(tmp_path):
    own = tmp_path / "cluster" / "certificates" / "authority" / "ca.key"
    own.parent.mkdir(parents=True)
    own.write_text("the only copy")
    with contextlib.suppress(RuntimeError), small_cluster(tmp_path):
        pass
    assert own.exists()


def test_s12_copy_does_not_overwrite_the_files_of_a_stored_table(cluster):
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    copies = [copy for worker in cluster.workers for copy in disks.copies_on(worker)]
    error_of(cluster, "; ".join(f"COPY (SELECT 2 AS n) TO '{copy}'" for copy in copies))
    assert run(cluster, "SELECT n FROM t") == [(1,)]


@only_in_sqlite
def test_s13_a_backup_does_not_replace_the_catalog_that_it_reads(cluster):
    catalog = cluster.folder / "catalog.db"
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    before = catalog.stat().st_ino
    catalog_command(cluster, "backup", "--to", catalog)
    assert catalog.stat().st_ino == before, "the coordinator now has a deleted file open"


@pytest.mark.parametrize("since", ["an update", "a merge and another backup"])
def test_s14_a_restored_table_is_as_it_was_at_the_backup(cluster, tmp_path, since):
    run(cluster, "CREATE TABLE t (n INT)" + "; INSERT INTO t VALUES (1)" * 5)
    assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
    if since == "an update":
        run(cluster, "CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t")
    else:
        run(cluster, "INSERT INTO t VALUES (2);" * 3)
        wait_until(lambda: run(cluster, "SELECT files FROM system.tables") == [(1,)], "a merge")
        assert catalog_command(cluster, "backup", "--to", tmp_path / "tuesday.db")
    time.sleep(8)
    restore_and_accept(cluster, tmp_path / "monday.db")
    assert run(cluster, "SELECT n FROM t") == [(1,)] * 5


@pytest.mark.parametrize(
    ("column", "rows", "expected"),
    [
        ("BIGINT", "(9007199254740993), (floor(7))", ["9007199254740993", "7"]),
        ("NUMERIC(20, 2)", "(123456789012345678.91), (pi())", ["123456789012345678.91", "3.14"]),
    ],
)
def test_s15_a_row_of_values_is_not_changed_by_the_other_rows(cluster, column, rows, expected):
    stores(cluster, [f"CREATE TABLE t (x {column})", f"INSERT INTO t VALUES {rows}"], expected)


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        ("TEXT DEFAULT 'a''''b'", "a''b"),
        ("INT DEFAULT 2 + 3 ^ 2", "11"),
        ("TIMESTAMPTZ DEFAULT '2020-01-01 00:00'", "2020-01-01 00:00:00+00"),
    ],
)
def test_s16_a_default_keeps_the_value_that_it_was_written_with(cluster, column, expected):
    script = [f"CREATE TABLE t (n INT, x {column})", "SET timezone = 'Asia/Tokyo'"]
    script += ["INSERT INTO t (n) VALUES (1)", "INSERT INTO t VALUES (2, DEFAULT)"]
    stores(cluster, script, [expected] * 2)


@pytest.mark.parametrize(
    ("table", "value", "expected"),
    [
        ("AS SELECT sum(1.25) AS x HAVING false", "1.2345", "1.2345"),
        ("AS SELECT 0.0 AS x WHERE false", "0.25", "0.25"),
        ("(x NUMERIC)", "1e-25", "0.0000000000000000000000001"),
        ("(x NUMERIC(5, -2))", "1250", "1300"),
    ],
)
def test_s17_a_numeric_is_rounded_only_as_its_column_was_declared(cluster, table, value, expected):
    stores(cluster, [f"CREATE TABLE t {table}", f"INSERT INTO t VALUES ({value})"], [expected])


def test_s18_a_long_constant_is_stored_exactly(cluster):
    insert = "INSERT INTO t VALUES (123456789012345678.91000000000000000000000)"
    stores(cluster, ["CREATE TABLE t (x NUMERIC(20, 2))", insert], ["123456789012345678.91"])


@pytest.mark.parametrize(
    ("column", "value"), [("TEXT[]", """{"",NULL,"a, b"}"""), ("DATE", "0044-03-15 BC")]
)
def test_s19_a_table_that_is_copied_to_csv_can_be_copied_back(cluster, tmp_path, column, value):
    run(cluster, f"CREATE TABLE t (x {column}); CREATE TABLE back (x {column})")
    run(cluster, f"INSERT INTO t VALUES ('{value}')")
    if not error_of(cluster, f"COPY t TO '{tmp_path}/t.csv'"):
        run(cluster, f"COPY back FROM '{tmp_path}/t.csv'")
        assert run(cluster, "SELECT x::text FROM back") == [(value,)]


def test_s20_a_write_that_has_lost_its_new_file_asks_to_be_run_again(tmp_path, catalog):
    with small_cluster(tmp_path, workers=3, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t (n BIGINT)")
        insert = f"INSERT INTO t SELECT 1 UNION ALL {SLOW_NOTHING}"
        with meanwhile(cluster, insert, A_FILE_IS_WRITTEN) as writing:
            emptied, other = holders(cluster)[:2]
            # So does the keeper, once the write's coordinator has been silent for 10 s.
            for copy in disks.copies_on(other):
                copy.unlink()
            cluster.restart(emptied, empty_disk=True)
        error = writing.result()
        assert error is None or error.sqlstate == "40001", error


def test_s21_a_write_uses_a_disk_that_has_replaced_another(cluster):
    run(cluster, "CREATE TABLE t (n BIGINT)")
    with meanwhile(cluster, f"INSERT INTO t {SLOW_ROWS}", A_FILE_IS_WRITTEN) as writing:
        cluster.restart(cluster.workers[0], empty_disk=True)
    assert writing.result() is None
    assert run(cluster, "SELECT count(*) FROM t WHERE n % 1 = 0") == [(ROWS,)]


def test_s22_a_clone_of_a_folder_does_not_hide_the_files_of_the_original(tmp_path, catalog):
    with small_cluster(tmp_path, workers=1, catalog=catalog) as cluster:
        shutil.copytree(cluster.workers[0].dir, tmp_path / "clone")
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        start_another(cluster, tmp_path / "clone")
        time.sleep(3)
        assert run(cluster, "SELECT files_under_replicated FROM system.tables") == [(0,)]
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_s23_an_insert_that_ends_in_an_error_has_added_no_row(cluster):
    run(cluster, "CREATE TABLE t (x TEXT)")
    insert = "INSERT INTO t VALUES (set_config('transaction_isolation', 'serializable', false))"
    refused = error_of(cluster, f"BEGIN; SELECT 1; {insert}")
    assert run(cluster, "SELECT count(*) FROM t") == [(0 if refused else 1,)]


def test_s24_a_copy_on_a_disk_that_cannot_be_read_is_not_counted(cluster):
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    # As after the death of the disk, every call on the folder fails, and the worker lives on.
    folder = cluster.workers[0].dir / "tables"
    shutil.rmtree(folder)
    folder.write_text("")
    short = "SELECT files_under_replicated FROM system.tables"
    wait_until(lambda: run(cluster, short) == [(1,)], "the lost copy to be shown", 30)


def test_s25_an_insert_drops_no_field_of_a_struct(cluster):
    run(cluster, "CREATE TABLE t AS SELECT named_struct('depot', 1, 'weight', 2) AS x WHERE false")
    if not error_of(cluster, "INSERT INTO t SELECT named_struct('depot', 7, 'wieght', 8)"):
        assert run(cluster, "SELECT x['depot'], x['weight'] FROM t") == [(7, 8)]


@pytest.mark.parametrize("form", ["BEGIN; {}; COMMIT", "{}"])
def test_sto5_a_write_of_new_keys_commits_beside_steady_writers(tmp_path, form):
    def write_steadily(first: int) -> int:
        with cluster.connect(cluster.coordinators[1]) as connection:
            for count in itertools.count(1):
                connection.execute(f"INSERT INTO scans VALUES ({first - 2 * count})")
                if done.is_set():
                    return count

    bulk, done = "INSERT INTO scans SELECT * FROM generate_series(1, 500000)", threading.Event()
    with (
        small_cluster(tmp_path, coordinators=2) as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        run(cluster, "CREATE TABLE scans (id BIGINT PRIMARY KEY)")
        others = [pool.submit(write_steadily, first) for first in [0, 1]]
        try:
            wait_until(lambda: run(cluster, "SELECT 1 FROM scans"), "the others")
            run(cluster, f"SET statement_timeout = '60s'; {form.format(bulk)}")
        finally:
            done.set()
        rows = 500_000 + sum(it.result() for it in others)
        assert run(cluster, "SELECT count(*), count(DISTINCT id) FROM scans") == [(rows, rows)]
        assert run(cluster, f"SELECT count(*) FROM system.queries WHERE sql = '{bulk}'") == [(1,)]


def repeat_beside(cluster: Cluster, sql: str, times: int, others: list[str]) -> None:
    def repeat_others() -> None:
        with cluster.connect() as connection:
            for other in itertools.takewhile(lambda _: not done.is_set(), itertools.cycle(others)):
                connection.execute(other)

    done = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool, cluster.connect() as connection:
        repeating = pool.submit(repeat_others)
        try:
            for _ in range(times):
                connection.execute(sql)
        finally:
            done.set()
        repeating.result()


def test_sto7_an_insert_outlasts_many_replacements_of_its_table(tmp_path):
    tries = "SELECT count(*) FROM system.queries WHERE sql LIKE 'INSERT%'"
    insert = f"INSERT INTO t SELECT count(*) FROM ({SLOW_NOTHING.replace('30000000', '1000000')}) a"
    with small_cluster(tmp_path) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        run(cluster, "CREATE TABLE t (n BIGINT)")
        inserting = pool.submit(error_of, cluster, insert)
        while not inserting.done() and run(cluster, tries) < [(9,)]:
            run(cluster, "CREATE OR REPLACE TABLE t (n BIGINT)")
        assert inserting.result() is None


def test_sto8_a_table_may_go_while_it_is_altered_if_it_exists(tmp_path):
    others = ["CREATE TABLE t (n INT)", "CREATE OR REPLACE TABLE t (n INT)", "DROP TABLE t"]
    with small_cluster(tmp_path) as cluster:
        repeat_beside(cluster, "ALTER TABLE IF EXISTS t SET (row_count = 5)", 1000, others)


def test_sto9_json_is_refused_as_a_key(tmp_path):
    with small_cluster(tmp_path) as cluster:
        with pytest.raises(psycopg.errors.UndefinedObject):
            run(cluster, "CREATE TABLE t (n INT, x json, UNIQUE (n, x))")
        run(
            cluster, "CREATE TABLE t (x jsonb PRIMARY KEY, y json); INSERT INTO t VALUES ('1', '1')"
        )
