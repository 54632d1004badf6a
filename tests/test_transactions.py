"""A transaction changes everything or nothing, over both protocols and in both catalogs."""

import asyncio
import concurrent.futures
import contextlib
import random

import adbc_driver_flightsql.dbapi as adbc
import asyncpg
import psycopg
import pyarrow
import pyarrow.parquet
import pytest

from harness import disks, flight
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres

SMALL = {"workers": 2, "slots": 2, "memory": "512MiB", "disk": "512MiB"}
CONFLICT, ABORTED = "40001", "25P02"
EVERYTHING = [
    "SELECT name, catalog_rows, auto_analyze FROM system.table_statistics ORDER BY 1",
    "SELECT viewname, definition FROM pg_views WHERE schemaname = 'public' ORDER BY 1",
    "SELECT * FROM system.users ORDER BY 1",
    "SELECT * FROM system.grants ORDER BY 1, 2",
    "SELECT * FROM system.user_settings ORDER BY 1, 2",
    "SELECT a FROM t ORDER BY a",
]


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module", params=["sqlite", "postgres"])
def cluster(request, tmp_path_factory, files):
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder, allow=[files], catalog=request.param, coordinators=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """The table `t` has the keys 1 and 2."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("DROP TABLE IF EXISTS t, u CASCADE")
        connection.execute("CREATE TABLE t (a INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        yield connection


@pytest.fixture
def other(cluster, db):
    """A session at the other coordinator."""
    with cluster.connect(cluster.coordinators[1], prepare_threshold=None) as connection:
        yield connection


def column(db, sql: str = "SELECT a FROM t ORDER BY a") -> list:
    return [value for (value,) in db.execute(sql)]


def state_of(db, sql: str) -> str | None:
    try:
        db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_every_kind_of_change_waits_for_the_commit(tmp_path, catalog):
    (folder := tmp_path / "files").mkdir()
    pyarrow.parquet.write_table(pyarrow.table({"a": [7]}), folder / "a.parquet")
    changes = f"""
        CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{folder}';
        COPY t FROM '{folder}/a.parquet'; CREATE TABLE u AS SELECT a + 1 AS a FROM e;
        INSERT INTO t SELECT a FROM u; ANALYZE t; DROP TABLE old CASCADE;
        ALTER TABLE e SET (row_count = 50, auto_analyze = false);
        CREATE VIEW v AS SELECT a FROM u; CREATE USER ada SUPERUSER PASSWORD 'one';
        CREATE USER bob; GRANT SELECT ON ALL TABLES TO bob; REVOKE SELECT ON e FROM bob;
        ALTER USER bob SET statement_timeout = '1min'
    """
    with (
        Cluster(tmp_path / "cluster", allow=[folder], catalog=catalog, **SMALL) as cluster,
        cluster.connect() as db,
        cluster.connect() as other,
    ):

        def seen(connection) -> list:
            return [connection.execute(sql).fetchall() for sql in EVERYTHING]

        db.execute(
            "CREATE TABLE t (a INT); CREATE TABLE old (a INT); CREATE VIEW w AS SELECT * FROM old"
        )
        before = seen(db)
        db.execute(f"BEGIN; {changes}")
        after = seen(db)
        assert all(old != new for old, new in zip(before, after, strict=True))
        assert seen(other) == before
        db.execute("ROLLBACK")
        assert state_of(db, f"{changes}; SELECT 1 / (a - 7) FROM t") == "22012"
        assert seen(db) == seen(other) == before
        db.execute(changes)
        assert seen(db) == seen(other) == after


def test_a_savepoint_undoes_what_came_after_it_and_ends_a_failure(db, other):
    db.execute("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT s; DROP TABLE t; CREATE TABLE u (a INT)")
    assert [state_of(db, "SELECT * FROM t"), state_of(db, "RELEASE s")] == ["42P01", ABORTED]
    db.execute("ROLLBACK TO s; INSERT INTO t VALUES (4); COMMIT")
    assert (column(other), state_of(other, "SELECT * FROM u")) == ([1, 2, 3, 4], "42P01")


@pytest.mark.parametrize("error", ["SELEKT", "SELECT 1 / (a - 2) FROM t", "SET nonsense = 1"])
def test_a_commit_after_any_error_rolls_back(db, error):
    db.execute("BEGIN; SET application_name = kept; INSERT INTO t VALUES (3)")
    assert state_of(db, error)
    with pytest.raises(psycopg.errors.InFailedSqlTransaction):
        db.execute("SELECT %s", [1])
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    assert column(db) == [1, 2] and column(db, "SHOW application_name") != ["kept"]


@pytest.mark.parametrize(
    ("ours", "theirs", "state", "left"),
    [
        ("INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (4)", None, [1, 2, 3, 4]),
        ("INSERT INTO t VALUES (3), (5)", "INSERT INTO t VALUES (3)", CONFLICT, [1, 2, 3]),
        ("INSERT INTO t VALUES (3)", "CREATE OR REPLACE TABLE t AS SELECT 9 a", CONFLICT, [9]),
        ("DROP TABLE t; CREATE TABLE t (a INT)", "INSERT INTO t VALUES (3)", CONFLICT, [1, 2, 3]),
        ("DROP TABLE t", "CREATE OR REPLACE TABLE t AS SELECT 9 a", CONFLICT, [9]),
        ("CREATE TABLE u (a INT); DROP TABLE t", "CREATE TABLE u (b INT)", CONFLICT, [1, 2]),
        ("GRANT SELECT ON t TO PUBLIC", "DROP TABLE t; CREATE TABLE t (a INT)", CONFLICT, []),
        ("ANALYZE t", "CREATE OR REPLACE TABLE t AS SELECT 9 a", None, [9]),
        ("CREATE OR REPLACE TABLE t AS SELECT -a a FROM t", "ANALYZE t", None, [-2, -1]),
    ],
)
def test_a_commit_checks_what_it_rests_on(db, other, ours, theirs, state, left):
    db.execute(f"BEGIN; {ours}")
    other.execute(theirs)
    assert (state_of(db, "COMMIT"), column(db)) == (state, left)


def test_a_table_that_was_copied_is_not_dropped_with_later_rows(db, other):
    db.execute("BEGIN; CREATE TABLE u AS SELECT * FROM t")
    other.execute("INSERT INTO t VALUES (3)")
    db.execute("DROP TABLE t; CREATE TABLE t AS SELECT * FROM u")
    assert (state_of(db, "COMMIT"), column(db)) == (CONFLICT, [1, 2, 3])


def test_a_merge_does_not_fail_a_replacement(db, other):
    db.execute("CREATE TABLE u (a INT)")
    db.execute("INSERT INTO u VALUES (1);" * 9)
    db.execute("BEGIN; CREATE OR REPLACE TABLE u AS SELECT a + 1 AS a FROM u")
    files = "SELECT files FROM system.tables WHERE name = 'u'"
    wait_until(lambda: column(other, files)[0] < 8, "a merge")
    db.execute("COMMIT")
    assert column(other, "SELECT a FROM u") == [2] * 9


def test_updates_by_replacement_lose_none_of_each_other(cluster, db):
    def update(number: int) -> int:
        with cluster.connect(cluster.coordinators[number % 2]) as connection:
            sql = "CREATE OR REPLACE TABLE u AS SELECT a + 1 AS a FROM u"
            states = [state_of(connection, sql) for _ in range(5)]
        assert set(states) <= {None, CONFLICT}
        return states.count(None)

    db.execute("CREATE TABLE u AS SELECT 0 AS a")
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        confirmed = sum(pool.map(update, range(3)))
    assert column(db, "SELECT a FROM u") == [confirmed] and confirmed >= 5


def test_inserts_beside_updates_by_replacement_all_succeed_and_stay(cluster, db, other):
    def insert() -> None:
        for number in range(1, 21):
            other.execute("INSERT INTO u VALUES (%s)", [number])

    db.execute("CREATE TABLE u (a INT)")
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        inserting = pool.submit(insert)
        for _ in range(8):
            assert state_of(db, "CREATE OR REPLACE TABLE u AS SELECT a FROM u") in (None, CONFLICT)
        inserting.result()
    assert column(db, "SELECT a FROM u ORDER BY a") == list(range(1, 21))


def test_a_write_after_settings_is_not_failed_by_another(cluster, db):
    def replace(number: int) -> None:
        with cluster.connect(cluster.coordinators[number % 2]) as connection:
            for _ in range(6):
                connection.execute(
                    "SET application_name = kept; CREATE OR REPLACE TABLE u AS SELECT 1 AS a"
                )
            assert column(connection, "SHOW application_name") == ["kept"]

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(replace, range(4)))


def test_writers_of_different_keys_all_commit(cluster, db):
    def insert(number: int) -> None:
        with cluster.connect(cluster.coordinators[number % 2], autocommit=False) as connection:
            for key in range(10 * number, 10 * number + 4):
                connection.execute("INSERT INTO t VALUES (%s)", [key])
                connection.commit()

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        list(pool.map(insert, [1, 2, 3]))
    assert len(column(db)) == 14


def test_a_pipeline_commits_at_its_sync_and_at_one_time(cluster, db):
    async def insert():
        connection = await asyncpg.connect(cluster.url)
        await connection.executemany("INSERT INTO u VALUES ($1, now())", [(a,) for a in range(20)])
        await connection.close()

    db.execute("CREATE TABLE u (a INT, at TIMESTAMPTZ)")
    asyncio.run(insert())
    assert db.execute("SELECT count(*), count(DISTINCT at) FROM u").fetchall() == [(20, 1)]


def test_a_load_has_its_transactions_time_and_a_statement_its_own(db, files, tmp_path):
    file = files / f"{tmp_path.name}.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"a": [7]}), file)
    assert column(db, "SELECT statement_timestamp() = now()") == [True]
    db.execute("BEGIN; CREATE TABLE u (a INT, at TIMESTAMPTZ DEFAULT now())")
    db.execute(f"COPY u (a) FROM '{file}'")
    assert column(db, "SELECT at = now() AND statement_timestamp() > at FROM u") == [True]


def test_a_long_transaction_merges_its_files_and_still_rolls_back_to_a_savepoint(db, other):
    def inserts(keys: range) -> str:
        return "".join(f"INSERT INTO t VALUES ({key});" for key in keys)

    db.execute(f"BEGIN; {inserts(range(3, 20))} SAVEPOINT s; {inserts(range(20, 40))}")
    assert column(db, "SELECT files FROM system.tables WHERE name = 't'")[0] < 10
    assert (column(db), state_of(db, inserts(range(5, 6)))) == (list(range(1, 40)), "23505")
    db.execute(f"ROLLBACK TO s; {inserts(range(20, 36))} COMMIT")
    assert column(other) == list(range(1, 36))


@pytest.mark.parametrize(
    ("sql", "is_called"),
    [
        ("SELECT {}, a FROM t", True),
        ("SELECT {}, a FROM t WHERE a > 2", False),
        ("SELECT {} FROM pg_settings WHERE name = 'no such thing'", False),
        ("SELECT coalesce('given', {})", False),
        ("SELECT coalesce(NULL, {})", True),
        ("SELECT {}, 1 / (a - 2) FROM t", False),
        ("EXPLAIN SELECT {} FROM t", False),
        ("CREATE TABLE u (x TEXT); INSERT INTO u VALUES ({})", True),
        ("CREATE TABLE u AS SELECT {} FROM t WHERE a > 2", False),
    ],
)
def test_set_config_counts_if_it_is_called_and_its_statement_succeeds(db, sql, is_called):
    assert state_of(db, sql.format("set_config('application_name', 'called', false)")) != "0A000"
    assert (column(db, "SHOW application_name") == ["called"]) == is_called


def test_a_cursor_with_hold_reads_the_rows_of_its_transaction_afterwards(db):
    db.execute("BEGIN; INSERT INTO t VALUES (3)")
    db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT a FROM t ORDER BY a; DROP TABLE t; COMMIT")
    assert column(db, "FETCH ALL c") == [1, 2, 3]


def test_a_text_under_a_repeatable_default_still_writes(db):
    db.execute("SET default_transaction_isolation = serializable")
    db.execute(
        "SELECT * FROM t; CREATE TABLE u AS SELECT * FROM t; INSERT INTO u VALUES (3); SELECT 1"
    )
    assert column(db, "SELECT a FROM u ORDER BY a") == [1, 2, 3]


def test_a_repeatable_read_is_not_failed_by_a_view_that_it_does_not_read(db, other):
    other.execute("CREATE VIEW v AS SELECT a FROM t; CREATE VIEW w AS SELECT a FROM v")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    other.execute("CREATE OR REPLACE VIEW v AS SELECT a FROM t WHERE a > 1")
    assert (column(db), state_of(db, "SELECT a FROM w")) == ([1, 2], CONFLICT)


def test_flight_commits_rolls_back_and_fails_a_transaction(cluster, db):
    with flight.connect(cluster) as connection, connection.cursor() as cursor:
        cursor.executemany("INSERT INTO t VALUES (?)", [[3], [4]])
        cursor.execute("CREATE TABLE u AS SELECT max(a) AS a FROM t")
        assert connection.adbc_get_table_schema("u").names == ["a"]
        assert column(db) == [1, 2]
        connection.commit()
        cursor.execute("DROP TABLE t")
        connection.rollback()
        cursor.execute("INSERT INTO t VALUES (5)")
        with pytest.raises(adbc.Error, match="22012"):
            cursor.execute("SELECT 1 / (a - 2) FROM t")
            cursor.fetchall()
        with pytest.raises(adbc.Error, match=ABORTED):
            cursor.execute("SELECT 1")
        with pytest.raises(adbc.Error, match=ABORTED):
            connection.commit()
    with flight.connect(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO t VALUES (6)")
    assert (column(db), column(db, "SELECT a FROM u")) == ([1, 2, 3, 4], [4])


def test_a_flight_call_that_ends_with_a_query_is_one_transaction(cluster, db):
    client = flight.bare(cluster)
    with pytest.raises(pyarrow.ArrowException, match="22012"):
        client.get_flight_info(flight.query("INSERT INTO t VALUES (3); SELECT 1 / (a - 3) FROM t"))
    info = client.get_flight_info(
        flight.query("INSERT INTO t VALUES (4); SELECT * FROM t ORDER BY a")
    )
    assert column(db) == [1, 2, 4]
    assert client.do_get(info.endpoints[0].ticket).read_all()["a"].to_pylist() == [1, 2, 4]


def test_a_dead_coordinator_leaves_nothing_and_a_driver_is_told(tmp_path):
    def copies() -> int:
        return sum(len(disks.copies_on(worker)) for worker in cluster.workers)

    def answers(cursor) -> str:
        try:
            cursor.execute("SELECT count(*) FROM t")
            return str(cursor.fetchall())
        except adbc.Error as error:
            return ABORTED if ABORTED in str(error) else ""

    with Cluster(tmp_path, **SMALL) as cluster:
        with cluster.connect() as db:
            db.execute("CREATE TABLE t AS SELECT 1 AS a")
        with (
            flight.connect(cluster) as writer,
            flight.connect(cluster) as reader,
            writer.cursor() as writing,
            reader.cursor() as reading,
        ):
            writing.executemany("INSERT INTO t VALUES (?)", [[2]])
            assert (answers(writing), answers(reading), copies()) == ("[(2,)]", "[(1,)]", 4)
            cluster.restart(cluster.coordinators[0])
            assert wait_until(lambda: answers(writing), "the writer to reconnect") == ABORTED
            with pytest.raises(adbc.Error, match=ABORTED):
                writer.commit()
            assert wait_until(lambda: answers(reading), "the reader to reconnect") == "[(1,)]"
        wait_until(lambda: copies() == 2, "the transaction's files to be deleted")


def test_an_open_transaction_outlives_every_disk_that_first_had_its_files(tmp_path):
    with Cluster(tmp_path, **SMALL) as cluster, cluster.connect() as db:
        db.execute("BEGIN; CREATE TABLE t AS SELECT 1 AS a; INSERT INTO t VALUES (2)")
        short = "SELECT files_under_replicated FROM system.tables WHERE files_under_replicated > 0"
        states = "SELECT state FROM system.workers"

        def is_whole() -> bool:
            with cluster.connect() as other:
                return column(other, states) == ["active"] * 2 and column(other, short) == []

        for worker in cluster.workers:
            cluster.restart(worker, empty_disk=True)
            wait_until(lambda worker=worker: len(disks.copies_on(worker)) == 2, "the repair")
            wait_until(is_whole, "the copies to be listed")
        assert column(db) == [1, 2]
        db.execute("COMMIT")
        assert column(db) == [1, 2]


def test_k30_a_rollback_to_a_savepoint_loses_no_column_of_a_new_table(db, files):
    (folder := files / f"{db.info.port}").mkdir()
    pyarrow.parquet.write_table(pyarrow.table({"a": [1]}), folder / "a.parquet")
    db.execute(f"BEGIN; CREATE EXTERNAL TABLE u STORED AS PARQUET LOCATION '{folder}'; SAVEPOINT s")
    pyarrow.parquet.write_table(pyarrow.table({"a": [2], "b": [5]}), folder / "b.parquet")
    for ending in ("ROLLBACK TO s", "COMMIT", ""):
        assert db.execute("SELECT * FROM u ORDER BY a").fetchall() == [(1, None), (2, 5)]
        db.execute(ending)


def test_q39_a_default_of_a_load_has_the_time_of_its_transaction(db, files):
    (files / "one.csv").write_text("1\n")
    db.execute("BEGIN; CREATE TABLE u (a INT, at TIMESTAMPTZ DEFAULT now())")
    db.execute(f"COPY u (a) FROM '{files}/one.csv'")
    assert column(db, "SELECT at = now() FROM u") == [True]


def random_statement(draw: random.Random) -> str:
    table, source, key = draw.choice("tu"), draw.choice("tu"), draw.randrange(12)
    return draw.choice(
        [f"INSERT INTO {table} VALUES ({key})"] * 6
        + [f"INSERT INTO u SELECT {key} + 100"] * 2
        + [f"DROP TABLE {table}; CREATE TABLE {table} (a INT PRIMARY KEY)"]
        + [
            "CREATE TABLE c AS SELECT * FROM u; DROP TABLE u; "
            "CREATE TABLE u AS SELECT * FROM c; DROP TABLE c"
        ]
        + [f"SELECT count(*) FROM {source}", "SAVEPOINT s", "SAVEPOINT s", "ROLLBACK TO s"]
    )


@pytest.fixture(scope="module")
def referee():
    with (
        contextlib.closing(Postgres()) as server,
        psycopg.connect(server.url, autocommit=True) as connection,
    ):
        yield connection


@pytest.mark.parametrize("seed", range(3))
def test_interleaved_transactions_leave_what_postgres_makes_of_those_that_commit(
    cluster, referee, seed
):
    """PostgreSQL would make one wait for another. So it runs each whole, as we commit it."""
    draw, tables = random.Random(seed), "CREATE TABLE t (a INT PRIMARY KEY); CREATE TABLE u (a INT)"
    with contextlib.ExitStack() as stack:
        nodes = [cluster.coordinators[number % 2] for number in range(4)]
        watcher, *sessions = [stack.enter_context(cluster.connect(node)) for node in nodes]
        for connection in (watcher, referee):
            connection.execute(f"DROP TABLE IF EXISTS t, u CASCADE; {tables}")
        done, commits = {session: [] for session in sessions}, 0
        for _ in range(150):
            session = draw.choice(sessions)
            if not done[session] or draw.random() < 0.6:
                sql = random_statement(draw) if done[session] else "BEGIN"
                # What fails is rolled back later, so PostgreSQL need not run it.
                state = state_of(session, sql)
                assert state in (None, CONFLICT, ABORTED, "23505", "3B001")
                done[session] += [] if state else [sql]
                continue
            try:
                ending = session.execute(draw.choice(["COMMIT"] * 5 + ["ROLLBACK"])).statusmessage
            except psycopg.errors.SerializationFailure:
                ending = "ROLLBACK"
            if ending == "COMMIT":
                commits += 1
                referee.execute("; ".join([*done[session], "COMMIT"]))
            done[session] = []
            for rows in ("SELECT a FROM t ORDER BY a", "SELECT a FROM u ORDER BY a"):
                assert column(watcher, rows) == column(referee, rows)
        for session in sessions:
            session.execute("ROLLBACK")
    assert commits > 10
