"""Tables on the workers' own disks: what the statements mean, while nothing fails."""

import contextlib
import datetime
import decimal
import threading
import uuid

import duckdb
import psycopg
import pytest

from harness import datasets, disks
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.database import Database

JOIN = """
    SELECT s.shipment_id, s.price, c.name, i.invoice_id
    FROM freight('shipments', 0.05) s JOIN freight('customers', 0.05) c USING (customer_id)
    LEFT JOIN freight('invoices', 0.05) i USING (shipment_id)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    freight = datasets.dataset("freight", 0.1).folder
    with Cluster(tmp_path_factory.mktemp("stored"), allow=[freight]) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection
        for (name,) in connection.execute("SELECT name FROM system.tables").fetchall():
            connection.execute(f'DROP TABLE "{name}"')


def rows(db, sql: str) -> list[tuple]:
    return db.execute(sql).fetchall()


def state_of_error(db, sql: str) -> str:
    with pytest.raises(psycopg.Error) as raised:
        db.execute(sql)
    return raised.value.sqlstate


def differences(db, one: str, other: str) -> int:
    either = f"(({one}) EXCEPT ALL ({other})) UNION ALL (({other}) EXCEPT ALL ({one}))"
    return rows(db, f"SELECT count(*) FROM ({either})")[0][0]


def test_values_are_converted_as_postgresql_assigns_them(db):
    db.execute("""
        CREATE TABLE t (id INTEGER PRIMARY KEY, "Name" VARCHAR(20), price NUMERIC(8, 2),
                        day DATE, at TIMESTAMPTZ, ok BOOLEAN DEFAULT true, tags INT[], f FLOAT)
    """)
    inserted = db.execute("""
        INSERT INTO t VALUES (1, 'a', 1.005, '2024-02-29', '2024-01-01 12:00+02', 'f', [1, 2], 1),
                             ('2', 7, '3', DATE '2024-01-02', NULL, DEFAULT, NULL, -2.5)
    """)
    assert inserted.statusmessage == "INSERT 0 2"
    db.execute('INSERT INTO t ("Name", id) SELECT 10 * 4, 2.5')
    db.execute("INSERT INTO t VALUES (4)")
    db.execute("INSERT INTO t (id, day, price) VALUES (%s, %s, %s)", [5, "2024-03-01", 0.5])
    at = datetime.datetime(2024, 1, 1, 10, tzinfo=datetime.UTC)
    day, number = datetime.date, decimal.Decimal
    assert rows(db, "SELECT * FROM t ORDER BY id") == [
        (1, "a", number("1.01"), day(2024, 2, 29), at, False, [1, 2], 1.0),
        (2, "7", number("3.00"), day(2024, 1, 2), None, True, None, -2.5),
        (3, "40", None, None, None, True, None, None),
        (4, None, None, None, None, True, None, None),
        (5, None, number("0.50"), day(2024, 3, 1), None, True, None, None),
    ]


@pytest.mark.parametrize(
    "sql, state",
    [
        ("INSERT INTO t VALUES (1, 'a'), ('many', 'b')", "22P02"),
        ("INSERT INTO t VALUES (true, 'a')", "42804"),
        ("INSERT INTO t SELECT DATE '2024-01-01', 'a'", "42804"),
        ("INSERT INTO t VALUES (1, 'a'), (3000000000, 'b')", "22003"),
        (
            "INSERT INTO t SELECT nullif(value, 900000), 'a' FROM generate_series(1, 999999)",
            "23502",
        ),
        ("INSERT INTO t SELECT 1 / (value - 900000), 'a' FROM generate_series(1, 999999)", "22012"),
        ("INSERT INTO t VALUES (1, 'a', 2)", "42601"),
        ("INSERT INTO t (id, name) SELECT 1", "42601"),
        ("INSERT INTO t (id, nobody) VALUES (1, 2)", "42703"),
        ("INSERT INTO t (id, id) VALUES (1, 2)", "42701"),
        ("INSERT INTO t VALUES (1, 'a') ON CONFLICT (id) DO NOTHING", "42P10"),
        ("INSERT INTO nothing VALUES (1)", "42P01"),
        ("INSERT INTO system.queries VALUES (1)", "42501"),
        ("CREATE TABLE t (id INT)", "42P07"),
        ("CREATE OR REPLACE TABLE t AS SELECT 1 / (value - 9) FROM generate_series(1, 9)", "22012"),
        ("CREATE TABLE u WITH (copies = 0) AS SELECT 1", "22023"),
        ("CREATE TABLE u WITH (copies = 5) AS SELECT 1", "53000"),
        ("CREATE TABLE u (x INT) PARTITION BY RANGE (x)", "0A000"),
        ("CREATE TABLE u AS SELECT 1 AS x, 2 AS x", "42701"),
        ("CREATE TABLE u AS SELECT * FROM freight('parcels', 1)", "22023"),
    ],
)
def test_a_bad_statement_fails_and_changes_nothing(db, sql, state):
    db.execute("CREATE TABLE t (id INT NOT NULL, name TEXT); INSERT INTO t VALUES (0, 'before')")
    assert state_of_error(db, sql) == state
    assert rows(db, "SELECT * FROM t") == [(0, "before")]
    assert rows(db, "SELECT name FROM system.tables") == [("t",)]


def test_the_forms_of_create_table(db):
    assert db.execute("CREATE TABLE t AS VALUES (1, NULL), (2, NULL)").statusmessage == "SELECT 2"
    db.execute("CREATE TABLE IF NOT EXISTS t AS SELECT 3")
    assert len(rows(db, "SELECT * FROM t")) == 2
    db.execute("CREATE OR REPLACE TABLE t WITH (copies = 3) AS SELECT column1 * 2 AS x FROM t")
    db.execute("INSERT INTO t SELECT x + 1 FROM t")
    assert rows(db, "SELECT x FROM t ORDER BY x") == [(2,), (3,), (4,), (5,)]
    db.execute("CREATE TABLE typed (a INT, b TEXT) AS VALUES ('1', 2), (2.6, DATE '2024-01-01')")
    assert rows(db, "SELECT * FROM typed ORDER BY a") == [(1, "2"), (3, "2024-01-01")]
    db.execute("DROP TABLE typed")
    db.execute("CREATE TABLE empty AS SELECT * FROM t WHERE x < 0")
    assert rows(db, "SELECT count(*), max(x) FROM empty") == [(0, None)]
    listed = "SELECT name, kind, row_count, files, copies FROM system.tables ORDER BY name"
    assert rows(db, listed) == [("empty", "stored", 0, 0, 2), ("t", "stored", 4, 2, 3)]


def test_rollback_undoes_a_write(db):
    db.execute("CREATE TABLE t (x INT)")
    db.execute("BEGIN; INSERT INTO t VALUES (1)")
    assert rows(db, "SELECT * FROM t") == [(1,)]
    db.execute("ROLLBACK")
    assert rows(db, "SELECT * FROM t") == []


def test_the_table_function_gives_the_rows_that_generate_writes(db):
    folder = datasets.dataset("freight", 0.1).folder
    for table in sorted(path.name for path in folder.iterdir() if path.is_dir()):
        db.execute(f"CREATE EXTERNAL TABLE files STORED AS PARQUET LOCATION '{folder / table}'")
        db.execute(f"CREATE TABLE stored AS SELECT * FROM freight('{table}', 0.1, 1)")
        assert rows(db, "SELECT count(*) > 0 FROM stored") == [(True,)]
        assert differences(db, "SELECT * FROM files", "SELECT * FROM stored") == 0, table
        assert state_of_error(db, "INSERT INTO files SELECT * FROM stored") == "42809"
        db.execute("DROP TABLE files, stored")


def test_the_freight_joins_have_the_same_answers_on_stored_tables(cluster):
    with Database(cluster, datasets.dataset("freight", 0.1)) as database:
        for table in database.tables:
            database.client.execute(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table}")
        for number, sql in enumerate(datasets.queries("freight").values()):
            database.check(sql, pivot_chaos=number % 2 * number)


def test_integers_of_any_spread_are_found_again(db):
    scattered = "(value * 2654435761 % 4294967296 - 2147483648)"
    made = f"""(SELECT value AS n, {scattered}::int AS small, nullif(value / 5000, 7) AS steps,
                       {scattered} * 4294967296 + value % 2 * 4294967295 AS large
                FROM generate_series(1::int8, 300000))"""
    db.execute(f"CREATE TABLE t AS SELECT * FROM {made}")
    for condition in ["true", "n % 997 = 0", "n BETWEEN 123456 AND 123460", "small > 2147000000"]:
        assert not differences(db, *(f"SELECT * FROM {it} WHERE {condition}" for it in ("t", made)))


def test_a_write_keeps_the_memory_budget(tmp_path):
    with Cluster(tmp_path, workers=2, memory="192MiB") as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE wide AS SELECT * FROM freight('documents', 30)")
        db.execute("CREATE TABLE sorted AS SELECT * FROM freight('shipments', 1) ORDER BY price")
        assert rows(db, "SELECT count(*) FROM sorted") == [(1_000_000,)]
        assert all(worker.peak_memory_bytes <= 192 << 20 for worker in cluster.workers)


def test_a_write_happens_once_whatever_pivots_it_meets(cluster, db):
    client = Client(cluster)
    for seed in range(1, 7):
        tag = uuid.uuid4().hex
        client.execute(f"SET pivotwell.pivot_chaos = {seed}; SET application_name = '{tag}'")
        client.execute(f"CREATE OR REPLACE TABLE t AS {JOIN}")
        assert differences(db, "SELECT * FROM t", JOIN) == 0
    client.close()
    pivoted = "SELECT max(plan_version) FROM system.queries WHERE sql LIKE 'CREATE OR REPLACE%'"
    assert rows(db, pivoted)[0][0] > 1
    disks.wait_until_whole(cluster)


def test_stored_files_are_plain_parquet_on_two_disks(cluster, db):
    db.execute("CREATE TABLE t AS SELECT * FROM freight('scans', 0.3)")
    disks.wait_until_whole(cluster)
    assert all(disks.copies_on(worker) for worker in cluster.workers)
    total = "SELECT count(*), sum(depot_id) FROM"
    ((count, depots),) = rows(db, f"{total} t")

    def paths() -> list[str]:
        return [str(path) for worker in cluster.workers for path in disks.copies_on(worker)]

    def read_between_moves() -> list[tuple] | None:
        """A file that moves to an emptier disk has a third copy for a moment."""
        before = paths()
        disks.wait_until_whole(cluster)
        if before != paths():
            return None
        with contextlib.suppress(duckdb.IOException):
            return duckdb.sql(f"{total} read_parquet({before})").fetchall()

    assert wait_until(read_between_moves, "the files to rest") == [(2 * count, 2 * depots)]


def test_files_are_skipped_by_their_bounds_and_no_row_with_them(db):
    columns = """value AS n, 'PW' || lpad(value::text, 7, '0') AS code, value / 100.0 AS price,
        DATE '2024-01-01' + (value / 1000)::int AS day, nullif(value % 3, 0) AS few"""
    rows_from = f"SELECT {columns} FROM generate_series({{}}::int8, {{}})"
    everything = f"({rows_from.format(1, 210_000)})"
    db.execute(f"CREATE TABLE t AS {rows_from.format(1, 70_000)}")
    for start in (70_001, 140_001):
        db.execute(f"INSERT INTO t {rows_from.format(start, start + 69_999)}")
    for condition in [
        "n = 70000",
        "n > 139999 OR n IS NULL",
        "n IN (70001, 140001)",
        "n < 0",
        "code = 'PW0140000'",
        "code LIKE 'PW02%'",
        "price <= 700.01",
        "day = '2024-03-11'",
        "few IS NULL",
        "few IS DISTINCT FROM 1 AND NOT n > 5",
    ]:
        stored, made = (f"SELECT n FROM {it} WHERE {condition}" for it in ("t", everything))
        assert differences(db, stored, made) == 0, condition


def test_statistics_are_kept_as_for_an_external_table(db):
    db.execute("CREATE TABLE t AS SELECT * FROM freight('depots', 1)")
    believed = "SELECT row_count, analyzed_at IS NOT NULL FROM system.tables"
    assert rows(db, believed) == [(1000, False)]
    db.execute("ALTER TABLE t SET (row_count = 5)")
    assert rows(db, believed)[0][0] == 5
    assert rows(db, "SELECT count(*) FROM t") == [(1000,)]
    db.execute("ANALYZE t; INSERT INTO t SELECT * FROM t")
    assert rows(db, believed) == [(2000, True)]


def test_small_inserts_are_merged_while_readers_see_each_whole_and_once(cluster, db):
    db.execute("CREATE TABLE t (writer INT, n INT, half INT)")

    def write(writer: int) -> None:
        with cluster.connect() as own:
            for n in range(60):
                own.execute("INSERT INTO t VALUES (%s, %s, 0), (%s, %s, 1)", [writer, n] * 2)

    writers = [threading.Thread(target=write, args=[writer]) for writer in range(3)]
    for thread in writers:
        thread.start()
    prefixes = "SELECT count(*) = 2 * (max(n) + 1), sum(half) = max(n) + 1 FROM t GROUP BY writer"
    while any(thread.is_alive() for thread in writers):
        assert set(rows(db, prefixes)) <= {(True, True)}
    wait_until(lambda: rows(db, "SELECT files FROM system.tables")[0][0] < 22, "the merges")
    assert rows(db, "SELECT count(*), count(DISTINCT (writer, n, half)) FROM t") == [(360, 360)]
    disks.wait_until_whole(cluster)


def test_a_dropped_table_is_deleted_only_when_its_last_reader_ends(cluster, db):
    db.execute("CREATE TABLE t AS SELECT * FROM freight('shipments', 0.3)")
    disks.wait_until_whole(cluster)
    files = set(disks.copy_counts(cluster.workers))
    with cluster.connect() as reader:
        reader.execute("BEGIN; SET pivotwell.pivot_chaos = 1")
        reader.execute("DECLARE c CURSOR FOR SELECT repeat(tracking_number, 60) FROM t")
        assert len(rows(reader, "FETCH 1 FROM c")) == 1
        # By the time that the second table is gone from the disks, the first would be too.
        db.execute("DROP TABLE t; CREATE TABLE later AS SELECT 1; DROP TABLE later")
        wait_until(lambda: set(disks.copy_counts(cluster.workers)) == files, "the later to go")
        assert min(disks.copy_counts(cluster.workers).values()) >= 2
        assert reader.execute("MOVE ALL FROM c").statusmessage == "MOVE 299999"
    wait_until(lambda: not disks.copy_counts(cluster.workers), "the files to be deleted")
