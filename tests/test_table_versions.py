"""Queries, journals and repair refer to a stored table by its revision, and not by its files."""

import itertools

import pyarrow.parquet
import pytest

from harness import disks
from harness.cluster import Cluster, wait_until
from harness.shell import Shell
from tests.bugs import on_each_catalog
from tests.bugs.test_upgrade import in_catalog

ROWS_AN_INSERT = 60_000


def insert(connection, number: int, rows: int = ROWS_AN_INSERT) -> None:
    first = number * rows
    connection.execute(f"INSERT INTO t SELECT * FROM generate_series({first}, {first + rows - 1})")


def files(connection) -> int:
    return connection.execute("SELECT files FROM system.tables WHERE name = 't'").fetchone()[0]


@on_each_catalog
@pytest.mark.parametrize("dropped", [False, True], ids=["kept", "dropped"])
def test_a_takeover_is_exact_after_an_insert_a_compaction_and_a_repair(tmp_path, catalog, dropped):
    with (
        Cluster(tmp_path, workers=3, coordinators=2, catalog=catalog) as cluster,
        cluster.connect(cluster.coordinators[1]) as admin,
    ):
        admin.execute("CREATE TABLE t (n BIGINT)")
        for number in range(7):
            insert(admin, number)
        with Shell(cluster.coordinators, "SELECT n, repeat(n::text, 60) FROM t") as shell:
            stream = shell.rows(int, len)
            rows = list(itertools.islice(stream, 1000))
            [(began,)] = in_catalog(cluster, "SELECT max(changed) FROM stored_files")
            for number in range(7, 16):
                insert(admin, number)
            admin.execute("ALTER WORKER 'worker-0' RETIRE")
            for change in f"replaced > {began}", "amendments IS NOT NULL":
                sql = f"SELECT 1 FROM stored_files WHERE added <= {began} AND {change}"
                wait_until(lambda sql=sql: in_catalog(cluster, sql), change)
            if dropped:
                admin.execute("DROP TABLE t")
            cluster.coordinators[0].kill()
            rows += stream
        taken = "SELECT takeovers FROM system.queries WHERE application_name = %s"
        assert admin.execute(taken, [shell.tag]).fetchone()[0] > 0
    assert sorted(n for n, _ in rows) == list(range(7 * ROWS_AN_INSERT))


def test_a_journal_does_not_grow_with_the_table(tmp_path):
    def journal_bytes() -> int:
        with Shell(cluster.coordinators, "SELECT n, repeat(n::text, 200) FROM t") as shell:
            next(shell.rows(int, len))
            sql = "SELECT length(entries) FROM journals WHERE part = 0 ORDER BY query_id DESC"
            return in_catalog(cluster, sql)[0][0]

    with Cluster(tmp_path, workers=2, coordinators=2) as cluster, cluster.connect() as admin:
        admin.execute("CREATE TABLE t (n BIGINT)")
        insert(admin, 0, 1_000_000)
        small = journal_bytes()
        for number in itertools.takewhile(lambda _: files(admin) < 50, itertools.count(1)):
            insert(admin, number, 1_000_000)
        assert journal_bytes() < small + 100


def test_every_column_of_a_new_file_has_its_id(tmp_path):
    columns = "a INT, b TEXT, c INTERVAL, d NUMERIC, e INT[], f UUID, g JSONB"
    with Cluster(tmp_path, workers=2) as cluster, cluster.connect() as admin:
        admin.execute(f"CREATE TABLE t ({columns})")
        admin.execute("INSERT INTO t (a, c) VALUES (1, '1 day')")
        admin.execute("CREATE TABLE reversed AS SELECT g, f, e, d, c, b, a FROM t")
        paths = disks.copies_on(cluster.workers[0])
        schemas = [pyarrow.parquet.read_schema(path) for path in paths]
    ids = [[int(field.metadata[b"PARQUET:field_id"]) for field in schema] for schema in schemas]
    assert ids == [list(range(1, 8))] * 2


@on_each_catalog
def test_a_large_listing_is_saved_once_and_a_takeover_reads_its_files(tmp_path, catalog):
    def write(number: int) -> None:
        numbers = pyarrow.table({"n": range(number * 100_000, (number + 1) * 100_000)})
        pyarrow.parquet.write_table(numbers, data / f"{number}.parquet", row_group_size=200)

    (data := tmp_path / "data").mkdir()
    for number in range(4):
        write(number)
    with (
        Cluster(tmp_path / "cluster", [data], 2, coordinators=2, catalog=catalog) as cluster,
        cluster.connect(cluster.coordinators[1]) as admin,
    ):
        admin.execute(f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{data}'")
        with Shell(cluster.coordinators, "SELECT n FROM t WHERE n = 7") as shell:
            assert list(shell.rows(int)) == [(7,)]
        with Shell(cluster.coordinators, "SELECT n, repeat(n::text, 60) FROM t") as shell:
            stream = shell.rows(int, len)
            rows = list(itertools.islice(stream, 1000))
            [(size,)] = in_catalog(cluster, "SELECT length(entries) FROM journals WHERE part = 0")
            assert size < 5000 and len(in_catalog(cluster, "SELECT part FROM listings")) == 1
            write(4)
            cluster.coordinators[0].kill()
            rows += stream
        taken = "SELECT takeovers FROM system.queries WHERE application_name = %s"
        assert admin.execute(taken, [shell.tag]).fetchone()[0] > 0
    assert sorted(n for n, _ in rows) == list(range(400_000))


def test_missing_copies_are_counted_under_the_name_that_a_table_has_now(tmp_path):
    short = "SELECT name, files FROM system.tables WHERE files_under_replicated > 0"
    with Cluster(tmp_path, workers=2) as cluster, cluster.connect() as admin:
        admin.execute("CREATE TABLE first AS SELECT 1 AS n; CREATE SCHEMA other")
        admin.execute("ALTER TABLE first RENAME TO second; ALTER TABLE second SET SCHEMA other")
        admin.execute("CREATE TABLE first (n INT)")
        cluster.workers[0].kill()
        found = wait_until(lambda: admin.execute(short).fetchall(), "the news")
    assert found == [("second", 1)]
