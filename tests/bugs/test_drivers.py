"""Sessions and Arrow's parameters, through real drivers. Expected values are PostgreSQL 15's."""

import asyncio
import contextlib
import datetime
import subprocess
import time
import uuid
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import asyncpg
import psycopg
import pyarrow as pa
import pyarrow.parquet
import pytest

from harness import maven
from harness.cluster import Cluster, wait_until
from harness.proxy import Proxy
from tests.bugs import on_each_catalog

SMALL = {"workers": 2, "slots": 2, "memory": "512MiB", "disk": "512MiB"}
#: 40 MB, which is more than waits for a reader.
LONG = "SELECT n, repeat('x', 200) FROM generate_series(1, 200000) g(n)"
FAILS_LATE = f"{LONG} WHERE 1 / (200000 - n) >= 0 ORDER BY n"


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, files):
    with Cluster(tmp_path_factory.mktemp("cluster"), allow=[files], **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """An autocommit connection. The table `t` has the key 1."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS a")
        yield connection


def keys(db) -> list[int]:
    return [a for (a,) in db.execute("SELECT a FROM t ORDER BY a")]


def over_flight(cluster, autocommit=True):
    return adbc.connect(f"grpc://{cluster.addresses['flight']}", autocommit=autocommit)


def ask(connection, sql, *values: pa.Array) -> list[tuple]:
    with connection.cursor() as cursor:
        names = [f"p{at}" for at in range(len(values))]
        cursor.execute(sql, pa.record_batch(list(values), names) if values else None)
        return cursor.fetchall()


def with_asyncpg(cluster, work):
    async def run():
        connection = await asyncpg.connect(cluster.url)
        try:
            return await work(connection)
        finally:
            await connection.close()

    return asyncio.run(run())


def test_k31_a_call_that_writes_gives_all_rows_of_its_query_in_order(cluster, db):
    with over_flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(f"INSERT INTO t VALUES (2); {LONG} ORDER BY n")
        assert keys(db) == [1, 2]
        assert cursor.fetch_arrow_table()["n"].to_pylist() == list(range(1, 200001))


def test_k31_a_call_that_ends_with_a_failing_fetch_changes_nothing(cluster, db):
    with over_flight(cluster) as connection:
        ask(connection, f"DECLARE c CURSOR WITH HOLD FOR {FAILS_LATE}")
        with pytest.raises(adbc.Error, match="division by zero"):
            ask(connection, "INSERT INTO t VALUES (2); FETCH ALL c")
    assert keys(db) == [1]


@pytest.mark.parametrize("nanoseconds", [1, 1400, -1, -1600])
@pytest.mark.parametrize("kind", ["interval", "duration"])
def test_k32_a_fine_interval_is_compared_exactly(cluster, kind, nanoseconds):
    fine = pa.array([nanoseconds], pa.duration("ns"))
    if kind == "interval":
        fine = pa.array([pa.MonthDayNano([0, 0, nanoseconds])])
    tests = "s < $1, s <= $1, $1 < s, $1 <= s, s = $1, $1 <> s, s BETWEEN $1 AND interval '1 day'"
    spans = "SELECT n, n * interval '1 microsecond' AS s FROM generate_series(-2, 2) g(n)"
    with over_flight(cluster) as connection:
        found = ask(connection, f"SELECT {tests} FROM ({spans}) z ORDER BY n", fine)
        with pytest.raises(adbc.Error, match="finer than microseconds"):
            ask(connection, "SELECT $1 * 1000", fine)
    less = [n * 1000 < nanoseconds for n in range(-2, 3)]
    assert found == [(it, it, not it, not it, False, True, not it) for it in less]


def test_k34_a_view_is_listed_from_its_making_to_its_drop(cluster, db):
    def views() -> list[str]:
        found = connection.adbc_get_objects(db_schema_filter="public", table_types_filter=["VIEW"])
        (schema,) = found.read_all().to_pylist()[0]["catalog_db_schemas"]
        return [table["table_name"] for table in schema["db_schema_tables"]]

    with over_flight(cluster, autocommit=False) as connection:
        ask(connection, "CREATE VIEW listed AS SELECT a FROM t")
        assert views() == ["listed"]
        connection.rollback()
        assert views() == []


@pytest.mark.parametrize("zone", ["UTC", "Asia/Kolkata"])
def test_k35_an_instant_of_nanoseconds_finds_only_its_own_row(cluster, db, files, zone):
    nanoseconds = [-1001, -1000, -999, -1, 0, 1, 1000, 1001]
    at, path = pa.array(nanoseconds, pa.timestamp("ns", "UTC")), files / "instants.parquet"
    pa.parquet.write_table(pa.table({"id": range(len(at)), "at": at}), path)
    db.execute("DROP TABLE IF EXISTS instants")
    db.execute(f"CREATE EXTERNAL TABLE instants STORED AS PARQUET LOCATION '{path}'")
    with over_flight(cluster) as connection:
        ask(connection, f"SET TIME ZONE '{zone}'")
        for row in range(len(at)):
            sql = "SELECT max(id) FILTER (WHERE at = $1), count(*) FROM instants WHERE at <= $1"
            assert ask(connection, sql, at[row : row + 1]) == [(row, row + 1)]
    before = "SELECT count(*) FROM instants WHERE at::timestamptz < '1970-01-01 00:00+00'"
    assert db.execute(before).fetchall() == [(4,)]


@pytest.mark.parametrize(
    ("name", "items"),
    [
        ("smallint", [1, None]),
        ("bigint", [2**62]),
        ("numeric", [Decimal("1.5")]),
        ("float8", [0.1]),
        ("boolean", [True]),
        ("date", [datetime.date(2020, 1, 2)]),
        ("timestamptz", [datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC)]),
        ("interval", [datetime.timedelta(1)]),
        ("uuid", [uuid.UUID(int=7)]),
        ("bytea", [b"\\"]),
        ("jsonb", ["[1]"]),
        ("int", []),
    ],
)
def test_k40_asyncpg_sends_and_reads_arrays(cluster, name, items):
    sql = f"SELECT $1::{name}[]"
    assert with_asyncpg(cluster, lambda connection: connection.fetchval(sql, items)) == items


@pytest.mark.parametrize("change", ["rewrite", "delete", "add"])
def test_k43_only_a_change_that_a_repeatable_query_could_see_fails_it(db, files, change):
    def write(day: int, name: str, *numbers: int) -> None:
        (folder / f"day={day}").mkdir(parents=True, exist_ok=True)
        pa.parquet.write_table(pa.table({"n": numbers}), folder / f"day={day}" / name)

    folder, sql = files / change, "SELECT sum(n) FROM days WHERE day = {}"
    for day, name in [(1, "a.parquet"), (2, "a.parquet"), (2, "b.parquet")]:
        write(day, name, day)
    db.execute("DROP TABLE IF EXISTS days")
    db.execute(f"CREATE EXTERNAL TABLE days STORED AS PARQUET LOCATION '{folder}'")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert db.execute(sql.format(1)).fetchall() == [(1,)]
    write(3, "a.parquet", 3)
    assert db.execute(sql.format(2)).fetchall() == [(4,)]
    if change == "delete":
        (folder / "day=2/b.parquet").unlink()
    else:
        write(2, "b.parquet" if change == "rewrite" else "c.parquet", 5, 6)
    with pytest.raises(psycopg.errors.SerializationFailure):
        db.execute(sql.format(2))
    db.execute("ROLLBACK")


def test_k47_a_value_that_flight_has_sent_can_be_bound(cluster, db, files):
    columns = {
        "big": pa.array([2**64 - 1, 2**64 - 2], pa.uint64()),
        "pair": pa.array([b"ab", b"cd"], pa.binary(2)),
    }
    pa.parquet.write_table(pa.table({"id": [1, 2], **columns}), files / "odd.parquet")
    db.execute(f"CREATE EXTERNAL TABLE odd STORED AS PARQUET LOCATION '{files}/odd.parquet'")
    rows = "(SELECT *, md5(id::text)::uuid AS key FROM odd) z"
    with over_flight(cluster) as connection:
        with connection.cursor() as cursor:
            cursor.execute(f"SELECT big, pair, key FROM {rows} WHERE id = 1")
            first = cursor.fetch_arrow_table()
        for name in first.column_names:
            sql = f"SELECT id FROM {rows} WHERE {name} = ?"
            assert ask(connection, sql, first[name].combine_chunks()) == [(1,)]
        assert ask(connection, "SELECT id FROM odd WHERE id = ANY(?)", pa.array([[]])) == []


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK", "COMMIT AND CHAIN"])
def test_k48_a_drivers_rollback_undoes_what_follows_an_ending_in_sql(cluster, db, ending):
    with over_flight(cluster, autocommit=False) as connection:
        for sql in (ending, "DROP TABLE t"):
            ask(connection, sql)
        connection.rollback()
        ask(connection, f"{ending}; INSERT INTO t VALUES (2)")
        assert keys(db) == [1]
        connection.commit()
        connection.adbc_connection.set_autocommit(True)
        ask(connection, "INSERT INTO t VALUES (3)")
        assert keys(db) == [1, 2, 3]


def test_k49_an_answer_that_is_left_unread_does_not_fail_its_transaction(cluster, db):
    endless = "SELECT n AS unread FROM generate_series(1, 1000000000000) g(n)"
    endless += " WHERE n < 10 OR n % 1000003 = 1000004"
    ended = "SELECT 1 FROM system.queries WHERE sql = %s AND finished_at IS NOT NULL"
    with over_flight(cluster, autocommit=False) as connection:
        ask(connection, "INSERT INTO t VALUES (2)")
        with connection.cursor() as cursor:
            cursor.execute(endless)
            cursor.fetchone()
        wait_until(lambda: db.execute(ended, [endless]).fetchall(), "the query's end")
        connection.commit()
    assert keys(db) == [1, 2]


@pytest.mark.parametrize("query", ["SELECT 1 / (a - 1) FROM t", "SELECT 1 / 0", FAILS_LATE])
def test_k50_a_flight_call_that_fails_keeps_no_setting(cluster, db, query):
    with over_flight(cluster) as connection:
        ask(connection, "SET TIME ZONE 'Europe/Oslo'; SELECT a FROM t")
        with pytest.raises(Exception, match="division by zero"):
            ask(connection, f"SET TIME ZONE 'Asia/Tokyo'; {query}")
        assert ask(connection, "SHOW timezone") == [("Europe/Oslo",)]


def test_k51_set_config_is_not_called_under_limit_0(db):
    db.execute("SELECT * FROM (SELECT set_config('timezone', 'Asia/Tokyo', false)) z LIMIT 0")
    assert db.execute("SHOW timezone").fetchall() == [("UTC",)]


def test_k52_a_rollback_to_a_savepoint_ends_the_portals_made_after_it(cluster, db):
    async def work(connection):
        async with connection.transaction():
            earlier = await connection.cursor("SELECT max(a) FROM t")
            with contextlib.suppress(KeyError):
                async with connection.transaction():
                    await connection.execute("INSERT INTO t VALUES (2)")
                    later = await connection.cursor("SELECT max(a) FROM t")
                    raise KeyError
            assert tuple(await earlier.fetchrow()) == (1,)
            with pytest.raises(asyncpg.InvalidCursorNameError):
                await later.fetchrow()

    with_asyncpg(cluster, work)


@pytest.mark.parametrize("undo", ["ROLLBACK", "ROLLBACK TO s"])
def test_k52_a_rollback_ends_a_cursor_that_has_taken_an_older_ones_name(db, undo):
    declare = "DECLARE c CURSOR WITH HOLD FOR SELECT a FROM t"
    db.execute(declare)
    db.execute(f"BEGIN; SAVEPOINT s; CLOSE c; INSERT INTO t VALUES (2); {declare}; {undo}")
    with pytest.raises(psycopg.errors.InvalidCursorName):
        db.execute("FETCH ALL c")


def test_k52_a_cursor_needs_no_block_within_one_text(db):
    found = db.execute("DECLARE c CURSOR FOR SELECT a FROM t; FETCH c; CLOSE ALL")
    assert found.nextset() and found.fetchall() == [(1,)]
    assert found.nextset() and found.statusmessage == "CLOSE CURSOR ALL"


@pytest.mark.parametrize(("count", "after"), [("5", [(6,)]), ("ALL", [])])
def test_k55_a_fetch_moves_its_cursor_however_little_of_it_is_read(cluster, count, after):
    async def work(connection):
        async with connection.transaction():
            await connection.execute("DECLARE c CURSOR FOR SELECT generate_series(1, 9) ORDER BY 1")
            await connection.fetchrow(f"FETCH {count} FROM c")
            return [tuple(row) for row in await connection.fetch("FETCH 1 FROM c")]

    assert with_asyncpg(cluster, work) == after


@pytest.mark.parametrize("rows", ["", "FROM t"])
def test_k15_a_cursor_calls_set_config_when_it_is_fetched_from(db, rows):
    call = f"SELECT set_config('application_name', 'called', false) {rows}"
    for sql, name in [(f"BEGIN; DECLARE c CURSOR FOR {call}", ""), ("FETCH 1 c", "called")]:
        db.execute(sql)
        assert db.execute("SHOW application_name").fetchall() == [(name,)]


def test_k15_set_config_is_not_lost_with_the_rows_that_are_skipped(db):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute("SELECT set_config('application_name', 'called', false) FROM t OFFSET 1")


def test_k15_a_portal_that_is_only_bound_sets_nothing(cluster, db):
    async def work(connection):
        async with connection.transaction():
            await connection.cursor("SELECT set_config('application_name', 'called', false) FROM t")
            return await connection.fetchval("SHOW application_name")

    assert with_asyncpg(cluster, work) == ""


def test_k17_a_portal_has_the_catalog_of_when_it_was_bound(cluster, db):
    async def work(connection):
        async with connection.transaction():
            cursor = await connection.cursor("SELECT 1 FROM pg_tables WHERE tablename = 'later'")
            await connection.execute("CREATE TABLE later (a INT)")
            rows = await cursor.fetch(10)
            await connection.execute("DROP TABLE later")
            return rows

    assert with_asyncpg(cluster, work) == []


def test_k57_a_list_of_lists_can_be_bound_over_flight(cluster):
    with over_flight(cluster) as connection:
        for lists in ([[1, 2], [3, None]], [[1], [], None, [2, 3]]):
            assert ask(connection, "SELECT $1", pa.array([lists])) == [(lists,)]


@pytest.mark.parametrize("rows", ["", "FROM t"])
def test_k61_json_inside_another_value_reaches_the_client_as_text(cluster, db, rows):
    sql = f"SELECT ARRAY['[1]'::jsonb, NULL], named_struct('a', '[2]'::json) {rows}"
    assert db.execute(sql).fetchall() == [([[1], None], "{a: [2]}")]
    with over_flight(cluster) as connection:
        assert ask(connection, sql) == [(["[1]", None], {"a": "[2]"})]


@pytest.mark.parametrize("how", ["executemany", "prepared"])
def test_k66_an_update_of_adbc_without_parameters_runs(cluster, db, how):
    url, sql = f"grpc://{cluster.addresses['flight']}", "INSERT INTO t VALUES (2)"
    with adbc.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        if how == "executemany":
            cursor.executemany(sql, [()])
        else:
            cursor.adbc_prepare(sql)
            cursor.adbc_statement.execute_update()
        cursor.executemany("INSERT INTO t VALUES (?)", [])
    assert db.execute("SELECT a FROM t ORDER BY a").fetchall() == [(1,), (2,)]


UPDATES = """
import java.sql.*;
public class Updates {
    public static void main(String[] arguments) throws Exception {
        String url = "jdbc:arrow-flight-sql://" + arguments[0] + "/?useEncryption=false"
            + "&pivotwell.arrow_jdbc_writes=on";
        Connection connection = DriverManager.getConnection(url);
        try {
            connection.createStatement().executeUpdate("INSERT INTO t VALUES (2)");
            connection.createStatement().execute("INSERT INTO t VALUES (3)");
            connection.prepareStatement("INSERT INTO t VALUES (4)").executeUpdate();
        } catch (Exception error) {
            error.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }
}
"""


def run_updates(cluster, folder, source: str) -> subprocess.CompletedProcess:
    (folder / "Updates.java").write_text(source)
    driver = maven.jar("org.apache.arrow:flight-sql-jdbc-driver:18.3.0")
    java = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", driver]
    command = [*java, folder / "Updates.java", cluster.addresses["flight"]]
    return subprocess.run(command, capture_output=True, text=True)


def test_k66_so_does_one_of_arrows_jdbc_driver(cluster, db, tmp_path):
    ran = run_updates(cluster, tmp_path, UPDATES)
    assert ran.returncode == 0, ran.stderr
    assert db.execute("SELECT a FROM t ORDER BY a").fetchall() == [(1,), (2,), (3,), (4,)]


def restart(cluster) -> None:
    """Leaves a driver time to notice that its connection has gone."""
    cluster.restart(cluster.coordinator)
    wait_until(lambda: cluster.active_workers() == 2, "the workers")
    time.sleep(1)


@on_each_catalog
@pytest.mark.parametrize("how", ["executemany", "executescript", "beside a stream"])
def test_k67_a_commit_of_adbc_fails_if_its_changes_were_lost(tmp_path, catalog, how):
    with Cluster(tmp_path, catalog=catalog, **SMALL) as cluster:
        with cluster.connect() as db:
            db.execute("CREATE TABLE t (a int)")
        connection = adbc.connect(f"grpc://{cluster.addresses['flight']}")
        reader, cursor = connection.cursor(), connection.cursor()
        if how == "executemany":
            cursor.executemany("INSERT INTO t VALUES (?)", [(1,), (2,)])
        elif how == "executescript":
            cursor.executescript("INSERT INTO t VALUES (1), (2)")
        else:
            reader.execute(LONG)
            cursor.execute("INSERT INTO t VALUES (1), (2)")
            reader.fetch_arrow_table()
        restart(cluster)
        with pytest.raises(adbc.Error):
            connection.commit()
        for it in (reader, cursor, connection):
            with contextlib.suppress(adbc.Error):
                it.close()


@pytest.mark.parametrize("autocommit", [True, False])
def test_k67_a_setting_that_an_update_has_made_outlives_its_session(tmp_path, autocommit):
    with Cluster(tmp_path, **SMALL) as cluster:
        url = f"grpc://{cluster.addresses['flight']}"
        with adbc.connect(url, autocommit=autocommit) as connection, connection.cursor() as cursor:
            cursor.executescript("SET timezone = 'Asia/Tokyo'")
            restart(cluster)
            with connection.cursor() as other:
                other.execute("SHOW timezone")
                assert other.fetchall() == [("Asia/Tokyo",)]


@pytest.mark.parametrize("option", ["rpc.call_header.timezone", "session.option.timezone"])
def test_k68_an_option_of_a_connection_outlasts_a_rollback(cluster, option):
    with adbc.connect(f"grpc://{cluster.addresses['flight']}") as connection:
        connection.adbc_connection.set_options(**{f"adbc.flight.sql.{option}": "Asia/Tokyo"})
        for _ in range(2):
            with connection.cursor() as cursor:
                cursor.execute("SELECT (timestamptz '2020-01-01 20:00+00')::date")
                assert cursor.fetchall() == [(datetime.date(2020, 1, 2),)]
            connection.rollback()


INSERT = "INSERT INTO t VALUES (?)"
REFUSALS = {
    "ingestion": lambda it: it.adbc_ingest("t", pa.table({"absent": [2]}), mode="append"),
    "two rows": lambda it: it.execute(INSERT, pa.record_batch({"a": [2, 3]})),
    "a struct": lambda it: it.execute(INSERT, [{"x": 1}]),
    "a long numeric": lambda it: [it.execute("SELECT avg(1e30 * n) FROM wide"), it.fetchall()],
}


@pytest.mark.parametrize("refused", REFUSALS.values(), ids=REFUSALS)
def test_k69_every_error_over_flight_fails_its_transaction(cluster, db, refused):
    db.execute("CREATE OR REPLACE TABLE wide AS SELECT 1::numeric AS n")
    connection = adbc.connect(f"grpc://{cluster.addresses['flight']}")
    with connection.cursor() as cursor:
        cursor.execute("CREATE OR REPLACE TABLE t (a int)")
        with pytest.raises((adbc.Error, OSError)):
            refused(cursor)
    with pytest.raises(adbc.Error):
        connection.commit()
    with contextlib.suppress(adbc.Error):
        connection.close()
    assert db.execute("SELECT a FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize("end", ["commit", "rollback"])
def test_k67_the_late_reply_to_a_binding_splits_no_transaction(tmp_path, end):
    with Cluster(tmp_path, **SMALL) as cluster:
        with cluster.connect() as db:
            db.execute("CREATE TABLE t (a int)")
        url = f"grpc://{cluster.addresses['flight']}"
        connection = adbc.connect(url, autocommit=end == "rollback")
        cursor = connection.cursor()
        cursor.execute(INSERT, [1])
        if end == "rollback":
            connection.adbc_connection.set_autocommit(False)
        restart(cluster)
        with contextlib.suppress(adbc.Error):
            cursor.execute(INSERT, [2])
            getattr(connection.adbc_connection, end)()
        for it in (cursor, connection):
            with contextlib.suppress(adbc.Error):
                it.close()
        with cluster.connect() as db:
            assert db.execute("SELECT a FROM t").fetchall() == ([] if end == "commit" else [(1,)])


HEADER = "adbc.flight.sql.rpc.call_header."


@pytest.fixture
def proxy(cluster):
    return Proxy(cluster.addresses["flight"])


def in_t(db) -> list[int]:
    return [a for (a,) in db.execute("SELECT a FROM t ORDER BY a")]


def test_k71_a_header_that_is_set_again_has_its_last_value(proxy):
    with adbc.connect(f"grpc://{proxy.address}") as connection:
        for zone in ["Asia/Tokyo", "America/New_York"]:
            connection.adbc_connection.set_options(**{HEADER + "timezone": zone})
            ask(connection, "SELECT 1")
        with connection.cursor() as cursor:
            for _ in range(4):
                cursor.execute("SELECT current_setting('timezone') || ?", [""])
                assert cursor.fetchall() == [("America/New_York",)]


def test_k71_a_new_session_does_not_revive_a_header_that_was_overridden(proxy):
    with adbc.connect(f"grpc://{proxy.address}", autocommit=True) as connection:
        connection.adbc_connection.set_options(**{HEADER + "timezone": "Asia/Tokyo"})
        ask(connection, "SET timezone = 'UTC'")
        proxy.cut()
        assert ask(connection, "SHOW timezone") == [("UTC",)]


def test_k71_a_header_that_changes_between_two_sessions_counts(proxy):
    with adbc.connect(f"grpc://{proxy.address}", autocommit=True) as connection:
        for zone in ["Europe/Paris", "Asia/Tokyo"]:
            connection.adbc_connection.set_options(**{HEADER + "timezone": zone})
            assert ask(connection, "SHOW timezone") == [(zone,)]
            proxy.cut()


@pytest.mark.parametrize("end", ["commit", "rollback"])
def test_k72_nothing_commits_by_itself_after_an_ending_has_failed(db, proxy, end):
    connection = adbc.connect(f"grpc://{proxy.address}")
    cursor = connection.cursor()
    cursor.execute(INSERT, [2])
    if end == "commit":
        with pytest.raises((adbc.Error, OSError)):
            ask(connection, "SELECT 1 / 0")
    else:
        proxy.cut()
    for call in (
        getattr(connection, end),
        lambda: cursor.execute(INSERT, [3]),
        connection.rollback,
    ):
        with contextlib.suppress(adbc.Error):
            call()
    assert in_t(db) == [1]


def test_k72_a_drivers_transaction_has_a_successor_after_it_was_lost(db, proxy):
    connection = adbc.connect(f"grpc://{proxy.address}")
    ask(connection, "INSERT INTO t VALUES (2)")
    proxy.cut()
    with pytest.raises(adbc.Error, match="has ended with its session"):
        ask(connection, "ROLLBACK")
    ask(connection, "ROLLBACK")
    ask(connection, "INSERT INTO t VALUES (3)")
    connection.rollback()
    assert in_t(db) == [1]


@pytest.mark.parametrize("error", ["header", "long text"])
def test_k69_so_does_one_that_comes_before_the_statement_is_read(db, proxy, error):
    large = {"adbc.flight.sql.client_option.with_max_msg_size": str(1 << 27)}
    connection = adbc.connect(f"grpc://{proxy.address}", db_kwargs=large)
    ask(connection, "INSERT INTO t VALUES (2)")
    cursor = connection.cursor()
    if error == "header":
        cursor.adbc_statement.set_options(**{HEADER + "statement_timeout": "abc"})
    with pytest.raises(adbc.Error):
        cursor.execute("INSERT INTO t VALUES (3) --" + "x" * (17 << 20) * (error == "long text"))
    with contextlib.suppress(adbc.Error):
        connection.commit()
    assert in_t(db) == [1]


def test_k73_a_driver_that_shows_no_pass_begins_no_transaction(cluster, db, tmp_path):
    ran = run_updates(cluster, tmp_path, UPDATES.replace("INSERT INTO t VALUES (2)", "BEGIN"))
    assert "0A000" in ran.stderr and in_t(db) == [1]


HALVES = """
import java.sql.*;
public class Halves {
    public static void main(String[] arguments) throws Exception {
        try {
            Connection connection = DriverManager.getConnection(arguments[0]);
            connection.%s;
            connection.createStatement().executeUpdate("INSERT INTO t VALUES (2)");
            System.out.println("halfway");
            System.in.read();
            connection.createStatement().executeUpdate("INSERT INTO t VALUES (3)");
            connection.createStatement().executeUpdate("COMMIT");
        } finally {
            System.exit(0);
        }
    }
}
"""
BEGINS = {
    "alone": 'createStatement().execute("BEGIN")',
    "prepared": 'prepareStatement("BEGIN").execute()',
    "with an insert": 'createStatement().executeUpdate("BEGIN; INSERT INTO t VALUES (0)")',
}


@pytest.mark.parametrize("login", ["", "&user=ada&password=x"], ids=["nameless", "named"])
@pytest.mark.parametrize("begin", BEGINS)
def test_k73_no_kind_of_begin_lets_half_a_transaction_commit(db, proxy, tmp_path, begin, login):
    (tmp_path / "Halves.java").write_text(HALVES % BEGINS[begin])
    driver = maven.jar("org.apache.arrow:flight-sql-jdbc-driver:18.3.0")
    url = f"jdbc:arrow-flight-sql://{proxy.address}/?useEncryption=false{login}"
    url += "&pivotwell.arrow_jdbc_writes=on"
    java = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", driver]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*java, tmp_path / "Halves.java", url], **pipes) as program:
        if program.stdout.readline():
            proxy.cut()
            time.sleep(0.5)
    assert in_t(db) in ([1], [1, 2, 3], [0, 1, 2, 3])


ZONES = """
import java.sql.*;
public class Zones {
    public static void main(String[] arguments) throws Exception {
        try {
            Connection connection = DriverManager.getConnection(arguments[0]);
            connection.%s;
            for (int turn = 0; turn < 2; turn++) {
                ResultSet zone = connection.createStatement().executeQuery("SHOW timezone");
                while (zone.next()) System.out.println(zone.getString(1));
                System.in.read();
            }
        } finally {
            System.exit(0);
        }
    }
}
"""
SETS = {
    "update": """createStatement().execute("SET timezone = 'Asia/Tokyo'")""",
    "prepared": """prepareStatement("SET timezone = 'Asia/Tokyo'").execute()""",
    "set_config": """createStatement()
        .executeQuery("SELECT set_config('timezone', 'Asia/Tokyo', false)").next()""",
}


@pytest.mark.parametrize("how", SETS)
def test_k67_a_zone_that_jdbc_has_set_outlives_its_session(proxy, tmp_path, how):
    (tmp_path / "Zones.java").write_text(ZONES % SETS[how])
    driver = maven.jar("org.apache.arrow:flight-sql-jdbc-driver:18.3.0")
    url = f"jdbc:arrow-flight-sql://{proxy.address}/?useEncryption=false&user=ada&password=x"
    java = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", driver]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*java, tmp_path / "Zones.java", url], **pipes) as program:
        assert program.stdout.readline() == "Asia/Tokyo\n"
        proxy.cut()
        time.sleep(0.5)
        assert program.communicate()[0] == "Asia/Tokyo\n"


@pytest.mark.parametrize("is_cut", [False, True], ids=["uncut", "cut"])
def test_k71_a_first_header_between_two_sessions_replaces_a_set(proxy, is_cut):
    with adbc.connect(f"grpc://{proxy.address}", autocommit=True) as connection:
        ask(connection, "SET timezone = 'America/Lima'")
        if is_cut:
            proxy.cut()
        connection.adbc_connection.set_options(**{HEADER + "timezone": "Asia/Tokyo"})
        assert ask(connection, "SHOW timezone") == [("Asia/Tokyo",)]


def test_k76_a_zone_of_a_driver_without_a_pass_is_refused_or_kept(proxy, tmp_path):
    (tmp_path / "Zones.java").write_text(ZONES % SETS["set_config"])
    driver = maven.jar("org.apache.arrow:flight-sql-jdbc-driver:18.3.0")
    url = f"jdbc:arrow-flight-sql://{proxy.address}/?useEncryption=false"
    java = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", driver]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*java, tmp_path / "Zones.java", url], **pipes) as program:
        if program.stdout.readline():
            proxy.cut()
        assert program.communicate()[0] in ("", "Asia/Tokyo\n")
