"""Between the engine and its clients. Expected values are PostgreSQL 15's."""

import asyncio
import contextlib
import os
import signal
import socket
import struct
import subprocess
import time
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import asyncpg
import pandas
import psycopg
import pyarrow
import pyarrow.parquet
import pytest
import sqlalchemy
from playwright.sync_api import expect

from harness import paths
from harness.browser import chromium
from harness.cluster import Cluster
from harness.terminal import Terminal

SMALL = {"workers": 2, "slots": 2, "memory": "512MiB", "disk": "512MiB"}
#: The date is the 2nd in Tokyo, and the 1st in UTC.
DAY = "SELECT timestamptz '2020-01-01 20:00+00'::date"
REFUSED = object()


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, files):
    with Cluster(tmp_path_factory.mktemp("cluster"), allow=[files], **SMALL) as cluster:
        yield cluster


@pytest.fixture
def pair(tmp_path):
    """A cluster of two coordinators, for one test."""
    with Cluster(tmp_path, coordinators=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """An autocommit connection. The table `t` has the keys 1 and 2."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t (a INT PRIMARY KEY)")
        connection.execute("INSERT INTO t VALUES (1), (2)")
        yield connection


def keys(db) -> list[int]:
    return [a for (a,) in db.execute("SELECT a FROM t ORDER BY a")]


def answer(db, sql, parameters=None):
    """The rows, or `REFUSED` after a clear error."""
    try:
        cursor = db.execute(sql, parameters)
    except psycopg.Error as error:
        assert not error.sqlstate.startswith("XX"), error
        return REFUSED
    return cursor.fetchall() if cursor.description else []


def with_asyncpg(cluster, work):
    async def run():
        connection = await asyncpg.connect(cluster.url)
        try:
            return await work(connection)
        finally:
            await connection.close()

    return asyncio.run(run())


def shell(cluster, script, *flags, **environment) -> subprocess.Popen:
    servers = ",".join(node.doors["flight"] for node in cluster.coordinators)
    command = [paths.PROGRAM, "sql", "--server", servers, "--format", "csv", *flags, "-c", script]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
    return subprocess.Popen(command, env=os.environ | environment, **pipes)


def through_a_kill(cluster, before, after, meanwhile=lambda: None):
    """Kills the shell's coordinator in a long answer, which comes between `before` and `after`.
    Returns the exit status, and the lines that `after` printed."""
    long = "SELECT g, repeat('x', 100) FROM generate_series(1, 200000) s(g)"
    with shell(cluster, f"{before}; {long}; {after}") as process:
        next((line for line in process.stdout if "xxx" in line), None)
        cluster.coordinators[0].kill()
        meanwhile()
        lines = [line.strip() for line in process.stdout if "xxx" not in line]
    return process.returncode, lines


# k1: a transaction that never commits. Refusing to write in one would pass these too.


def test_k1_a_failed_replace_by_pandas_keeps_the_old_rows(cluster, db):
    engine = sqlalchemy.create_engine(cluster.url.replace("postgresql:", "postgresql+psycopg:"))
    frame, types = pandas.DataFrame({"a": ["no number"]}), {"a": sqlalchemy.Integer}
    with pytest.raises((pandas.errors.DatabaseError, sqlalchemy.exc.DBAPIError)):
        frame.to_sql("t", engine, if_exists="replace", index=False, dtype=types)
    engine.dispose()
    assert keys(db) == [1, 2]


@pytest.mark.parametrize("change", ["INSERT INTO t VALUES (3)", "DROP TABLE t"])
@pytest.mark.parametrize("ending", ["exception", "close"])
def test_k1_a_transaction_that_is_not_committed_changes_nothing(cluster, db, change, ending):
    with contextlib.suppress(KeyError), cluster.connect(autocommit=False) as connection:
        answer(connection, change)
        if ending == "exception":
            raise KeyError
        connection.close()
    assert answer(db, "SELECT a FROM t ORDER BY a") == [(1,), (2,)]


def test_k1_nobody_sees_a_row_before_its_commit(cluster, db):
    with cluster.connect(autocommit=False) as connection:
        answer(connection, "INSERT INTO t VALUES (3)")
        assert keys(db) == [1, 2]


def test_k1_a_transaction_with_an_error_commits_no_part(db):
    for sql in ["BEGIN", "INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (1)", "COMMIT"]:
        answer(db, sql)
    assert keys(db) == [1, 2]


# k2: one call with several writes, outside any BEGIN.


def test_k2_a_text_of_statements_that_fails_changes_nothing(db):
    assert answer(db, "DROP TABLE t; CREATE TABLE t AS SELECT 1 / 0 AS a") is REFUSED
    assert answer(db, "SELECT a FROM t ORDER BY a") == [(1,), (2,)]


def test_k2_a_pipeline_that_fails_changes_nothing(cluster, db):
    rows = [(3,), (4,), (1,)]
    with pytest.raises(asyncpg.PostgresError):
        with_asyncpg(cluster, lambda it: it.executemany("INSERT INTO t VALUES ($1)", rows))
    assert keys(db) == [1, 2]


def test_k2_a_flight_update_that_fails_changes_nothing(cluster, db):
    url = f"grpc://{cluster.addresses['flight']}"
    with (
        adbc.connect(url, autocommit=True) as connection,
        connection.cursor() as cursor,
        pytest.raises(adbc.Error),
    ):
        cursor.executemany("INSERT INTO t VALUES (?)", [[3], [4], [1]])
    assert keys(db) == [1, 2]


# k3: a prepared statement whose table has been replaced.


def test_k3_rows_have_the_types_that_a_portal_was_described_with(cluster, db):
    """The messages of JDBC, which describes only its first portal and then asks for binary."""
    db.execute("CREATE OR REPLACE TABLE r AS SELECT 42::bigint AS kg")
    host, port = cluster.addresses["sql"].split(":")
    with socket.create_connection((host, int(port)), 60) as link, link.makefile("rb") as replies:

        def talk(*messages) -> dict[bytes, bytes]:
            link.sendall(b"".join(k + struct.pack("!i", len(b) + 4) + b for k, b in messages))
            heard = {}
            while b"Z" not in heard:
                kind, length = struct.unpack("!ci", replies.read(5))
                heard[kind] = replies.read(length - 4)
            return heard

        talk((b"", b"\0\3\0\0user\0analyst\0database\0pivotwell\0\0"))
        parse, bind = (b"P", b"s\0SELECT kg FROM r\0\0\0"), (b"B", b"\0s\0\0\0\0\0\0\1\0\1")
        execute, sync = (b"E", bytes(5)), (b"S", b"")
        assert talk(parse, bind, (b"D", b"P\0"), execute, sync)[b"D"][6:] == struct.pack("!q", 42)
        db.execute("CREATE OR REPLACE TABLE r AS SELECT 42::float8 AS kg")
        row = talk(bind, execute, sync).get(b"D")
    assert row is None or struct.unpack("!q", row[6:]) == (42,)


def test_k3_values_stay_under_their_names_when_columns_move(cluster, db):
    async def work(connection):
        db.execute("CREATE OR REPLACE TABLE r AS SELECT 10 AS debit, 99 AS credit")
        await connection.fetchrow("SELECT * FROM r")
        db.execute("CREATE OR REPLACE TABLE r AS SELECT 99 AS credit, 10 AS debit")
        with contextlib.suppress(asyncpg.FeatureNotSupportedError):
            return dict(await connection.fetchrow("SELECT * FROM r"))

    assert with_asyncpg(cluster, work) in (None, {"debit": 10, "credit": 99})


def test_k3_a_driver_is_told_to_prepare_again(cluster, db):
    async def work(connection):
        db.execute("CREATE OR REPLACE TABLE r AS SELECT 1 AS a")
        await connection.fetchval("SELECT a FROM r")
        db.execute("CREATE OR REPLACE TABLE r AS SELECT 2::bigint AS a")
        for _ in range(3):
            with contextlib.suppress(asyncpg.FeatureNotSupportedError):
                return await connection.fetchval("SELECT a FROM r")

    assert with_asyncpg(cluster, work) == 2


# k4: the shell's transaction, when its coordinator fails. An error would pass these.


@pytest.fixture
def survivor(pair):
    with pair.connect(pair.coordinators[1]) as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS a")
        yield connection


def test_k4_a_repeatable_read_does_not_go_on_without_its_snapshot(pair, survivor):
    count = "SELECT count(*) FROM t"
    before = f"BEGIN ISOLATION LEVEL REPEATABLE READ; {count}"
    _, lines = through_a_kill(
        pair, before, f"{count}; COMMIT", lambda: survivor.execute("INSERT INTO t VALUES (2)")
    )
    assert "2" not in lines


def test_k4_a_read_only_transaction_never_writes(pair, survivor):
    through_a_kill(pair, "BEGIN READ ONLY", "INSERT INTO t VALUES (2); COMMIT")
    assert keys(survivor) == [1]


def test_k4_a_transaction_that_has_read_stays_read_only(pair, survivor):
    after = "SET TRANSACTION READ WRITE; INSERT INTO t VALUES (2); COMMIT"
    through_a_kill(pair, "BEGIN READ ONLY", after)
    assert keys(survivor) == [1]


def test_k4_a_rollback_that_undid_nothing_does_not_succeed(pair, survivor):
    status, _ = through_a_kill(pair, "BEGIN; INSERT INTO t VALUES (2)", "ROLLBACK")
    assert status != 0 or keys(survivor) == [1]


def test_k4_a_local_setting_ends_with_its_transaction(pair):
    _, lines = through_a_kill(pair, "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'", f"COMMIT; {DAY}")
    assert "2020-01-02" not in lines


def test_k5_text_that_is_not_utf8_is_refused(db):
    db.execute("CREATE OR REPLACE TABLE r (name TEXT)")
    db.pgconn.exec_("INSERT INTO r VALUES ('Müller'), ('Möller')".encode("latin-1"))
    assert db.execute("SELECT name FROM r").fetchall() == []


def test_k6_a_numeric_parameter_is_stored_with_all_its_digits(db):
    given = Decimal("0.000000123456789012345678901")  # Python writes it with an exponent.
    db.execute("CREATE OR REPLACE TABLE r (a NUMERIC(38, 30))")
    db.execute("INSERT INTO r VALUES (%s)", [given])
    assert db.execute("SELECT a FROM r").fetchall() == [(given,)]


@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        (
            "WITH late AS (SELECT * FROM r WHERE at >= %(p)s) "
            "SELECT id FROM late WHERE day = %(p)s::date",
            "2020-01-02 12:00",
            [(2,)],
        ),
        ("SELECT id FROM r GROUP BY id HAVING sum(kg) > %(p)s", "0.1", [(2,)]),
    ],
    ids=["used twice", "sum of real"],
)
def test_k7_a_parameter_gets_the_type_that_postgres_gives_it(db, sql, value, expected):
    db.execute("CREATE OR REPLACE TABLE r (id INT, day DATE, at TIMESTAMP, kg REAL)")
    db.execute(
        "INSERT INTO r VALUES (1, '2020-01-02', '2020-01-02 03:00', 0.1), "
        "(2, '2020-01-02', '2020-01-02 15:00', 5)"
    )
    assert answer(db, sql, {"p": value}) in (expected, REFUSED)


def test_k7_a_parameter_that_is_stored_twice_keeps_its_time(db):
    db.execute("CREATE OR REPLACE TABLE r (day DATE, at TIMESTAMP)")
    answer(db, "INSERT INTO r VALUES (%(p)s, %(p)s)", {"p": "2020-01-02 12:30"})
    assert answer(db, "SELECT at::text FROM r") in ([], [("2020-01-02 12:30:00",)])


def test_k8_a_bound_timestamp_of_nanoseconds_finds_its_own_row(cluster, db, files):
    at = pyarrow.array([1577934245678901234, 1577934245678901000], pyarrow.timestamp("ns"))
    pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2], "at": at}), files / "ns.parquet")
    db.execute(f"CREATE EXTERNAL TABLE ns STORED AS PARQUET LOCATION '{files}/ns.parquet'")
    written = db.execute("SELECT id FROM ns WHERE at = '2020-01-02 03:04:05.678901234'").fetchall()
    assert (1,) in written
    url = f"grpc://{cluster.addresses['flight']}"
    with (
        adbc.connect(url, autocommit=True) as connection,
        connection.cursor() as cursor,
        contextlib.suppress(adbc.Error),
    ):
        cursor.execute("SELECT id FROM ns WHERE at = ?", pyarrow.record_batch({"p": at[:1]}))
        assert sorted(cursor.fetchall()) == sorted(written)


@pytest.mark.parametrize(
    ("prepared", "arguments", "expected"),
    [
        ("(varchar(3)) AS SELECT $1 = 'abc'", "'abcdef'", [(False,)]),
        ("(numeric(5, 1)) AS SELECT $1 > 1.2", "1.23", [(True,)]),
        ("(float8) AS SELECT count(DISTINCT $1 + 0 * a) FROM t", "random()", [(1,)]),
        (" AS SELECT a / $1 FROM t ORDER BY a", "2.0", [(0,), (1,)]),
        (" AS SELECT a, -a AS b FROM t ORDER BY $1, a", "2", [(1, -1), (2, -2)]),
        ("(int) AS SELECT count(*) FROM t WHERE a = $1", "a", REFUSED),
    ],
    ids=["length", "scale", "computed once", "type", "no position", "no column"],
)
def test_k9_the_arguments_of_execute_are_values(db, prepared, arguments, expected):
    if answer(db, f"PREPARE p{prepared}") is not REFUSED:
        assert answer(db, f"EXECUTE p({arguments})") in (expected, REFUSED)


@pytest.mark.parametrize("trouble", ["new password", "long setting"])
def test_k10_the_shell_keeps_its_time_zone_or_fails(pair, trouble):
    before, user, secret = "SET TIME ZONE 'Asia/Tokyo'", "ada", "correct horse"
    with pair.connect(pair.coordinators[1]) as connection:
        connection.execute(f"CREATE USER {user} SUPERUSER PASSWORD '{secret}'")
    url = f"postgresql://{user}@{pair.coordinators[1].doors['sql']}/pivotwell"

    def meanwhile():
        # It voids the shell's pass, as does the pass's expiry after a day.
        if trouble == "new password":
            with psycopg.connect(url, password=secret, autocommit=True) as connection:
                connection.execute(f"ALTER USER {user} PASSWORD '{secret}'")

    if trouble == "long setting":
        before += f"; SET application_name = '{'a' * 2100}'"
    script = f"{before}; SELECT repeat('x', 1000000); {DAY}"
    with shell(pair, script, "--user", user, PIVOTWELL_PASSWORD=secret) as process:
        process.stdout.read(100)
        meanwhile()
        pair.coordinators[0].kill()
        printed = process.stdout.read()
    assert "2020-01-01" not in printed[-30:]


def test_k11_the_console_says_that_an_answer_was_cut(cluster):
    with chromium() as browser:
        page = browser.new_page()
        page.goto(f"http://{cluster.addresses['http']}/editor")
        page.get_by_role("textbox", name="SQL").click()
        page.keyboard.insert_text("BEGIN; SELECT * FROM generate_series(1, 5000); COMMIT")
        page.keyboard.press("Control+Enter")
        expect(page.get_by_role("status")).not_to_contain_text("Running", timeout=60_000)
        assert not page.get_by_role("status").inner_text().startswith("1,000 rows")


def test_k12_the_shell_prints_the_answer_of_every_statement(cluster):
    script = "SELECT 'x' ||-- the depot's name\n 'y' AS a; SELECT 2 AS b; SELECT 3 AS c"
    with shell(cluster, script) as process:
        lines = process.stdout.read().split()
    assert process.returncode != 0 or lines == ["a", "xy", "b", "2", "c", "3"]


def test_k13_a_carriage_return_ends_a_comment(db):
    assert answer(db, "SELECT a FROM t -- only the first\rWHERE a = 1") in ([(1,)], REFUSED)


def test_k14_a_date_style_that_is_accepted_is_obeyed(db):
    if answer(db, "SET DateStyle = 'ISO, YMD'") is not REFUSED:
        assert answer(db, "SELECT '01-02-03'::date::text") in ([("2001-02-03",)], REFUSED)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {} WHERE false",
        "SELECT CASE WHEN a > 100 THEN {} END FROM t",
        "EXPLAIN SELECT {}",
        "PREPARE p AS SELECT {}",
    ],
)
def test_k15_a_set_config_that_is_not_called_sets_nothing(db, sql):
    answer(db, sql.format("set_config('timezone', 'Asia/Tokyo', false)"))
    assert answer(db, f"{DAY}::text") == [("2020-01-01",)]


@pytest.mark.parametrize(
    "change",
    [
        ["CREATE OR REPLACE VIEW v AS SELECT a FROM u WHERE a < 0"],
        ["DROP TABLE u", "CREATE VIEW u AS SELECT a FROM t"],
    ],
    ids=["view", "table"],
)
def test_k16_a_repeatable_read_gives_the_same_rows_or_fails(cluster, db, change):
    for sql in ["DROP VIEW IF EXISTS u", "CREATE OR REPLACE TABLE u AS SELECT 7 AS a"]:
        answer(db, sql)
    db.execute("CREATE OR REPLACE VIEW v AS SELECT a FROM u")
    with contextlib.closing(cluster.connect()) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert answer(reader, "SELECT a FROM v") == [(7,)]
        db.execute("SET statement_timeout = '10s'")  # A fix may make the change wait.
        for sql in change:
            answer(db, sql)
        assert answer(reader, "SELECT a FROM v") in ([(7,)], REFUSED)


def test_k17_a_cursor_has_the_rows_of_when_it_was_opened(cluster, db):
    async def work(connection):
        async with connection.transaction():
            cursor = await connection.cursor("SELECT a FROM t ORDER BY a")
            db.execute("INSERT INTO t VALUES (3)")
            return [a for (a,) in await cursor.fetch(10)]

    assert with_asyncpg(cluster, work) == [1, 2]


def test_k18_a_fetch_over_flight_obeys_the_statement_timeout(cluster, db):
    endless = "SELECT count(*) FROM generate_series(1, 1000000000000) s(g) WHERE g % 1000003 = 5"
    script = f"SET statement_timeout = '2s'; BEGIN; DECLARE c CURSOR FOR {endless}; FETCH ALL c"
    with shell(cluster, script) as process:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(30)
        status = process.poll()
        process.kill()
    unended = "SELECT query_id FROM system.queries WHERE finished_at IS NULL AND sql LIKE 'DECL%'"
    for (query,) in db.execute(unended).fetchall():
        db.execute(f"CANCEL QUERY {query}")
    assert status == 1


@pytest.mark.parametrize(
    "item", ["coalesce(a, $1)", "CASE WHEN a = 1 THEN a ELSE $1 END", "greatest(a, $1)"]
)
def test_k19_a_described_parameter_takes_the_type_of_what_it_meets(cluster, db, item):
    sql = f"SELECT {item} FROM t WHERE a = 1"
    assert with_asyncpg(cluster, lambda connection: connection.fetchval(sql, 0)) == 1


def test_k20_no_statement_of_a_script_starts_after_ctrl_c(cluster, db):
    with shell(cluster, "SELECT repeat('x', 1000000); DROP TABLE t") as process:
        process.stdout.read(100)  # The rest does not fit the pipe, so the shell waits for us.
        process.send_signal(signal.SIGINT)
        time.sleep(1)
        process.stdout.read()
    assert answer(db, "SELECT a FROM t ORDER BY a") == [(1,), (2,)]


def test_k21_a_prepared_query_of_the_shell_outlives_its_coordinator(pair):
    query = "SELECT g, repeat('x', 100) FROM generate_series(1, 200000) s(g) WHERE g > $1"
    with shell(pair, f"PREPARE p(int) AS {query}; EXECUTE p(0)") as process:
        process.stdout.readline(), process.stdout.readline()
        pair.coordinators[0].kill()
        rows = 1 + sum(1 for _ in process.stdout)
    assert (process.returncode, rows) == (0, 200000)


def test_k22_a_cancel_of_an_idle_session_misses_its_next_statement(cluster, db):
    async def work(connection):
        await connection.prepare("SELECT a FROM t")
        db.execute(f"SELECT pg_cancel_backend({connection.get_server_pid()})")
        await asyncio.sleep(1)
        return await connection.fetchval("SELECT 5")

    assert with_asyncpg(cluster, work) == 5


def test_k23_fetch_0_repeats_the_current_row(db):
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT a FROM t ORDER BY a; FETCH 1 c")
    assert answer(db, "FETCH 0 c") in ([(1,)], REFUSED)


def test_k24_now_is_the_same_throughout_a_transaction(db):
    db.execute("BEGIN")
    assert answer(db, "SELECT now()") == answer(db, "SELECT now()")


@pytest.mark.parametrize("spelling", ['"NA"', "$$NA$$"])
def test_k25_an_option_of_copy_loses_its_quotes(db, spelling):
    sql = f"COPY (SELECT NULL::int) TO STDOUT (FORMAT csv, NULL {spelling})"
    with contextlib.suppress(psycopg.Error), db.cursor().copy(sql) as copy:
        assert b"".join(copy) == b"NA\n"


def test_k26_a_binary_parameter_of_no_stated_type_is_stored_as_it_is(db):
    given = rb"C:\\new\101"
    db.execute("CREATE OR REPLACE TABLE r (b BYTEA)")
    db.pgconn.exec_params(b"INSERT INTO r VALUES ($1)", [given], param_formats=[1])
    assert answer(db, "SELECT b FROM r") in ([], [(given,)])


def test_k27_a_default_is_not_a_parameter_of_a_later_statement(db):
    db.execute("DROP TABLE IF EXISTS r")
    if answer(db, "CREATE TABLE r (a INT, b TEXT DEFAULT %s)", ["first"]) is not REFUSED:
        db.execute("INSERT INTO r VALUES (%s, DEFAULT)", ["5"])
        assert answer(db, "SELECT b FROM r") == [("first",)]


def test_k27_set_does_not_take_a_placeholder_for_its_value(db):
    answer(db, "SET application_name = %s", ["report"])
    assert answer(db, "SHOW application_name") != [("$1",)]


def test_k28_a_transaction_can_be_made_repeatable_at_a_terminal(cluster, tmp_path):
    command = [paths.PROGRAM, "sql", "--server", cluster.addresses["flight"]]
    with Terminal(command, tmp_path) as terminal:
        terminal.enter("BEGIN;")
        terminal.enter("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;")
        terminal.wait_for_prompt()
        assert "ERROR" not in terminal.text


def test_k3_a_client_that_asks_each_time_is_told_of_the_new_columns(cluster, db):
    with cluster.connect(prepare_threshold=0) as connection:
        for value in ("1", "'a'", "1"):
            db.execute(f"CREATE OR REPLACE TABLE r AS SELECT {value} AS a")
            assert str(connection.execute("SELECT a FROM r").fetchone()[0]) == value.strip("'")


def test_k3_the_columns_of_a_statement_do_not_change_with_its_values(cluster):
    async def work(connection):
        statement = await connection.prepare("SELECT $1::text[], $2 * 1.5, $3, (SELECT $3)")
        values = [([], Decimal("1.25"), None), (["a"], Decimal("1E+30"), "a"), (None, None, "b")]
        return [(await statement.fetchrow(*it))[0] for it in values]

    assert with_asyncpg(cluster, work) == [[], ["a"], None]


def test_k5_no_string_of_any_message_is_read_lossily(db):
    latin = "SELECT 'ü'".encode("latin-1")
    for send in (
        lambda: db.pgconn.exec_params(latin, []),
        lambda: db.pgconn.prepare(b"\xfc", b"SELECT 1"),
        lambda: db.pgconn.exec_params(b"SELECT $1", [b"\xfc"]),
        lambda: db.pgconn.exec_params(b"SELECT $1", [b"a\0b"], [25], [1]),
    ):
        assert send().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"22021"


def test_k13_a_carriage_return_stays_in_a_constant(cluster, db):
    sql = "SELECT 'a\rb' -- it's\r, 2 --\r, $$--\r$$"
    assert answer(db, sql) == [("a\rb", 2, "--\r")]
    with shell(cluster, "SELECT 1 AS a --\r; SELECT 2 AS b") as process:
        assert process.stdout.read().split() == ["a", "1", "b", "2"]


def test_k23_a_cursor_has_a_current_row_only_between_its_ends(db):
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT a FROM t ORDER BY a")
    steps = ["FETCH 0", "MOVE 2", "MOVE 0", "FETCH 0", "FETCH 1", "FETCH 0"]
    assert [db.execute(f"{step} c").statusmessage[-1] for step in steps] == list("021100")


def test_k25_a_setting_loses_its_quotes(db):
    for spelling in ("$$a b$$", "$x$a b$x$", '"a b"', "U&'a b'"):
        db.execute(f"SET application_name = {spelling}")
        assert answer(db, "SHOW application_name") == [("a b",)]


def test_k29_a_portal_can_be_fetched_from_in_sql(cluster, db):
    async def work(connection):
        async with connection.transaction():
            cursor = await connection.cursor("SELECT unnest(ARRAY[1, 2, 3])")
            first = await connection.fetchval(f"FETCH 1 {cursor._portal_name}")
            return [first, *(n for (n,) in await cursor.fetch(5))]

    assert with_asyncpg(cluster, work) == [1, 2, 3]


def test_k29_a_portal_can_be_moved(cluster, db):
    async def work(connection):
        async with connection.transaction():
            cursor = await connection.cursor("SELECT a FROM t ORDER BY a")
            await cursor.forward(1)
            return tuple(await cursor.fetchrow())

    assert with_asyncpg(cluster, work) == (2,)


@pytest.mark.parametrize("last", ["view", "drop"])
@pytest.mark.parametrize("how", ["restrict", "cascade"])
@pytest.mark.parametrize("kind", ["table", "view"])
def test_k42_a_view_and_the_drop_of_its_table_do_not_both_commit(cluster, db, last, how, kind):
    table, view = f"k42_{last}_{how}_{kind}", f"k42_{last}_{how}_{kind}_view"
    db.execute(f"CREATE {kind} {table} AS SELECT 1 AS a WHERE false")
    changes = {
        "view": f"CREATE VIEW {view} AS SELECT a FROM {table}",
        "drop": f"DROP {kind} {table} {how}",
    }
    with cluster.connect() as other:
        other.execute("BEGIN")
        other.execute(changes.pop(last))
        answer(db, *changes.values())
        answer(other, "COMMIT")
    found = answer(db, f"SELECT 1 FROM information_schema.tables WHERE table_name = '{view}'")
    assert found == [] or answer(db, f"SELECT a FROM {view}") == []


def test_k42_views_that_are_replaced_at_once_close_no_circle(cluster, db):
    db.execute("CREATE VIEW k42_a AS SELECT 1 AS n; CREATE VIEW k42_b AS SELECT 2 AS n")
    db.execute("CREATE VIEW k42_c AS SELECT n FROM k42_b")
    with cluster.connect() as other:
        other.execute("BEGIN; CREATE OR REPLACE VIEW k42_a AS SELECT n FROM k42_c")
        db.execute("CREATE OR REPLACE VIEW k42_b AS SELECT n FROM k42_a")
        with pytest.raises(psycopg.errors.SerializationFailure):
            other.execute("COMMIT")
    assert db.execute("SELECT n FROM k42_c").fetchall() == [(1,)]


def test_k42_a_view_does_not_commit_once_its_table_has_been_made_again(cluster, db):
    db.execute("CREATE TABLE k42_again (a int)")
    with cluster.connect() as other:
        other.execute("BEGIN; CREATE VIEW k42_again_view AS SELECT a FROM k42_again")
        db.execute("DROP TABLE k42_again CASCADE; CREATE TABLE k42_again (z int)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            other.execute("COMMIT")


def test_k65_a_pool_of_asyncpg_takes_its_connection_back(cluster, db):
    async def run():
        async with asyncpg.create_pool(cluster.url, min_size=1, max_size=1) as pool:
            async with pool.acquire() as connection:
                await connection.execute("SET application_name = 'first'")
                pid = connection.get_server_pid()
            async with pool.acquire() as connection:
                assert connection.get_server_pid() == pid
                assert await connection.fetchval("SHOW application_name") != "first"
            assert await pool.fetchval("SELECT count(*) FROM t") == 2

    asyncio.run(run())
