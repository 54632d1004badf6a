"""What is accepted is obeyed: each clause, option and setting is carried out or refused."""

import concurrent.futures
import json
import urllib.error
import urllib.request

import psycopg
import pyarrow.flight
import pytest

from harness import flight
from harness.cluster import Cluster

UNSUPPORTED, SYNTAX, NO_AGGREGATE, READ_ONLY = "0A000", "42601", "42809", "25006"


def state_of(connection: psycopg.Connection, sql: str) -> str | None:
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def state_in_savepoint(connection: psycopg.Connection, sql: str) -> str | None:
    """An open transaction goes on after it, also if it fails."""
    if connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
        return state_of(connection, sql)
    connection.execute("SAVEPOINT attempt")
    state = state_of(connection, sql)
    connection.execute("ROLLBACK TO attempt; RELEASE attempt" if state else "RELEASE attempt")
    return state


def value(connection: psycopg.Connection, sql: str):
    return connection.execute(sql).fetchone()[0]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    allow = [tmp_path_factory.getbasetemp()]
    with Cluster(tmp_path_factory.mktemp("obeyed"), allow, workers=2) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """It has the stored table `t`, with one row, and the view `v` of it."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS x")
        connection.execute("CREATE OR REPLACE VIEW v AS SELECT x FROM t")
        yield connection


REFUSED = {
    UNSUPPORTED: [
        "SELECT * FROM t FOR UPDATE",
        "SELECT * FROM t FOR SHARE SKIP LOCKED",
        "SELECT * FROM t FOR JSON AUTO",
        "SELECT * FROM t ORDER BY x FORMAT JSON",
        "SELECT * FROM t ORDER BY x WITH FILL",
        "SELECT x FROM t GROUP BY x WITH TOTALS",
        "SELECT x FROM t GROUP BY ALL WITH ROLLUP",
        "SELECT x FROM t GROUP BY x WITH ROLLUP WITH CUBE",
        "SELECT x FROM t GROUP BY x GROUPING SETS (())",
        "SELECT x INTO u FROM t UNION SELECT 2",
        "SELECT * FROM t WITH (NOLOCK)",
        "SELECT * FROM t PARTITION (p0)",
        "SELECT * FROM t WITH ORDINALITY",
        "SELECT * FROM freight('depots', 0.01) WITH ORDINALITY",
        "SELECT * FROM t AS u (x text)",
        "SELECT * FROM t, LATERAL generate_series(stop => 5, start => 1)",
        "SELECT * FROM t TABLESAMPLE (10 ROWS)",
        "SELECT * FROM t TABLESAMPLE BERNOULLI (10) OFFSET 1",
        "SELECT * FROM t TABLESAMPLE (BUCKET 1 OUT OF 2)",
        "SELECT * FROM t TABLESAMPLE BERNOULLI ((SELECT 1))",
        "SELECT * FROM t TABLESAMPLE BERNOULLI (random())",
        "SELECT * FROM v TABLESAMPLE BERNOULLI (10)",
        "SELECT * FROM (SELECT 1) s TABLESAMPLE BERNOULLI (10)",
        "WITH w AS (SELECT 1) SELECT * FROM w TABLESAMPLE BERNOULLI (10)",
        "SELECT * FROM generate_series(1, 9) TABLESAMPLE SYSTEM (10)",
        "SELECT * FROM system.workers TABLESAMPLE SYSTEM (10)",
        "SELECT * FROM pg_class TABLESAMPLE SYSTEM (10)",
        "SELECT sum(2)(x) FROM t",
        "SELECT sum(x) IGNORE NULLS OVER () FROM t",
        "SELECT percentile_disc(DISTINCT 0.5) WITHIN GROUP (ORDER BY x) FROM t",
        "SELECT percentile_cont(x, 0.5 ORDER BY -x) FROM t",
        "SELECT trim('abc', 'a', 'c')",
        "SELECT TRY_CAST('abc' AS varchar(1))",
        "SELECT '{abc}'::varchar(1)[]",
        "SELECT 123::int(1)",
        "SELECT 'abc'::name(1)",
        "SELECT 1L",
        "EXPLAIN VERBOSE SELECT * FROM t",
        "EXPLAIN (FORMAT pgjson) SELECT * FROM t",
        "EXPLAIN (COSTS off) SELECT * FROM t",
        "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 1",
        "INSERT INTO t VALUES (2) ON DUPLICATE KEY UPDATE x = 3",
        "INSERT LOW_PRIORITY INTO t VALUES (2)",
        "UPDATE t SET x = 2 LIMIT 1",
        "UPDATE OR IGNORE t SET x = 2",
        "UPDATE t JOIN t u ON true SET x = 2",
        "DELETE FROM t ORDER BY x LIMIT 1",
        "DELETE FROM t, t u",
        "MERGE INTO t USING t u ON true WHEN MATCHED THEN UPDATE SET x = 2 WHERE false",
        "WITH gone AS (DELETE FROM t RETURNING x) SELECT * FROM gone",
        "WITH gone AS (DELETE FROM t RETURNING x) UPDATE t SET x = 2",
        "CREATE TABLE u (x int REFERENCES t)",
        "CREATE TABLE u (x int, UNIQUE NULLS NOT DISTINCT (x))",
        "CREATE OR REPLACE TABLE IF NOT EXISTS t (x int)",
        "CREATE EXTERNAL TABLE e (x int PRIMARY KEY) STORED AS PARQUET LOCATION '/e'",
        "CREATE EXTERNAL TABLE e (x int, CHECK (x > 0)) STORED AS PARQUET LOCATION '/e'",
        "CREATE EXTERNAL TABLE e (x int) STORED AS PARQUET LOCATION '/e' WITH ORDER (x)",
        "ALTER TABLE t ON CLUSTER c SET (row_count = 5)",
        "DROP TABLE t PURGE",
        "DROP TEMPORARY TABLE t",
        "ANALYZE t NOSCAN",
    ],
    NO_AGGREGATE: [
        "SELECT abs(DISTINCT x) FROM t",
        "SELECT abs(x) FILTER (WHERE false) FROM t",
        "SELECT abs(x ORDER BY x) FROM t",
        "SELECT abs(x) OVER () FROM t",
        "SELECT abs(x) WITHIN GROUP (ORDER BY x) FROM t",
        "SELECT quote_literal(x) FILTER (WHERE false) FROM t",
        "SELECT lag(DISTINCT x) OVER () FROM t",
        "SELECT rank() FILTER (WHERE false) OVER () FROM t",
    ],
    SYNTAX: [
        "SELECT 123abc",
        "SELECT 5 @x",
        "FROM t PREWHERE x = 2",
        "SELECT 1__000",
        "SELECT 1_",
        "SELECT 1_e",
        "SELECT 0x",
        "SELECT 0b102",
        "SELECT 'a' 'b'",
        "SELECT count(*) FILTER FROM t",
        "SELECT * FROM t NATURAL CROSS JOIN t AS u",
        "SELECT * FROM t NATURAL",
        "SELECT sum(x) OVER nowhere FROM t",
        "COPY t TO STDOUT (HEADER true, HEADER false)",
        "COPY t TO '/t.csv' (DELIMITER ';', DELIMITER ',')",
        "CREATE USER ada SUPERUSER NOSUPERUSER",
        "DROP USER IF ada",
        "SET statement_timeout = 1 000",
        "BEGIN DEFERRED",
    ],
    "42703": [
        "SELECT * REPLACE (1 AS nowhere) FROM t",
        "ANALYZE t (nowhere)",
        "COPY t TO STDOUT (FORMAT csv, FORCE_QUOTE (nowhere))",
    ],
    "2202H": [f"SELECT * FROM t TABLESAMPLE SYSTEM ({p})" for p in ["-1", "100.5", "NULL"]],
    "2202G": ["SELECT * FROM t TABLESAMPLE SYSTEM (1) REPEATABLE (NULL)"],
    "2BP01": ["DROP TABLE t RESTRICT"],
    "25P01": ["SET TRANSACTION READ ONLY", "SAVEPOINT s", "COMMIT AND CHAIN"],
    "22023": [
        "SET extra_float_digits = 0",
        "SET idle_in_transaction_session_timeout = '1s'",
        "SET search_path = system, public",
        "SET default_transaction_read_only = perhaps",
        "SET default_transaction_isolation = 'snapshot'",
        "SET jit = sometimes",
    ],
}


def test_what_is_not_carried_out_is_refused(db):
    expected = {sql: state for state, statements in REFUSED.items() for sql in statements}
    found = {sql: state_of(db, sql) for sql in expected}
    assert {sql: state for sql, state in found.items() if state != expected[sql]} == {}
    assert db.execute("SELECT * FROM v").fetchall() == [(1,)]


PAIRS = "(VALUES (1, 1), (1, 2), (2, 1)) AS p (a, b)"
OBEYED = {
    "SELECT 5 * 1_000, 1_0.2_5::float, 0x1F, 0X_1f, 0o17, 0b1_01": [(5000, 10.25, 31, 31, 15, 5)],
    "SELECT 'a'\n'b' -- and\n 'c'": [("abc",)],
    "SELECT 1 /*! + 1 */": [(1,)],
    "SELECT 'abc'::character(2), x'1F', x'1F'::bytea": [("ab", "00011111", b"\x1f")],
    "SELECT varchar(2) 'abc'": [("ab",)],
    "SELECT * REPLACE (x + 1 AS X) FROM t": [(2,)],
    "SELECT u.* REPLACE (u.x + 1 AS x) FROM t, t AS u": [(2,)],
    "SELECT count(*) FROM t TABLESAMPLE BERNOULLI (0)": [(0,)],
    "SELECT y FROM t AS u (y) TABLESAMPLE SYSTEM (50 * 2) REPEATABLE (-1.5)": [(1,)],
    f"SELECT a, count(*) FROM {PAIRS} GROUP BY a WITH ROLLUP ORDER BY a": [
        (1, 2),
        (2, 1),
        (None, 3),
    ],
    f"SELECT count(*) FROM (SELECT a, b FROM {PAIRS} GROUP BY 1, 2 WITH ROLLUP)": [(6,)],
    f"SELECT count(*) FROM (SELECT a, b FROM {PAIRS} GROUP BY a, b WITH CUBE)": [(8,)],
    f"SELECT a FROM {PAIRS} WINDOW w AS (PARTITION BY a) ORDER BY count(*) OVER w": [
        (2,),
        (1,),
        (1,),
    ],
    f"SELECT b, lag(nullif(b, 2)) IGNORE NULLS OVER (ORDER BY a, b) FROM {PAIRS} ORDER BY a, b": [
        (1, None),
        (2, 1),
        (1, 1),
    ],
    f"SELECT array_agg(nullif(b, 2) ORDER BY a) IGNORE NULLS FROM {PAIRS}": [([1, 1],)],
    f"SELECT first_value(nullif(b, 1) ORDER BY b) IGNORE NULLS FROM {PAIRS}": [(2,)],
    f"SELECT percentile_cont(0) WITHIN GROUP (ORDER BY a DESC) FROM {PAIRS}": [(2,)],
    "SELECT x FROM t FULL OUTER JOIN v USING (x) OFFSET 0 ROWS FETCH NEXT 1 ROW ONLY": [(1,)],
}


@pytest.mark.parametrize("sql", OBEYED)
def test_what_is_accepted_is_carried_out(db, sql):
    assert db.execute(sql).fetchall() == OBEYED[sql]


def test_cascade_drops_the_views_that_read_a_table(db):
    db.execute("CREATE VIEW w AS SELECT * FROM v; CREATE VIEW apart AS WITH t AS (SELECT 1) FROM t")
    assert state_of(db, "DROP VIEW v RESTRICT") == "2BP01"
    db.execute("DROP TABLE t CASCADE")
    views = "SELECT viewname FROM pg_views WHERE schemaname = 'public'"
    assert db.execute(views).fetchall() == [("apart",)]
    db.execute("DROP VIEW apart RESTRICT")


def test_keys_and_lengths_are_kept(db, tmp_path):
    db.execute("""
        CREATE OR REPLACE TABLE k (id int PRIMARY KEY, a int, b varchar(3), UNIQUE (a, b),
                                   c int UNIQUE NOT ENFORCED REFERENCES t NOT ENFORCED);
        INSERT INTO k VALUES (1, 1, 'é€x  ', 1), (2, 1, NULL, 1), (3, 1, NULL, 1);
        INSERT INTO k SELECT n, n, 'n' FROM generate_series(4, 50000) g(n)
    """)
    (tmp_path / "k.csv").write_text("2,9,x,1\n")
    db.execute("SET pivotwell.pivot_chaos = 1")
    for sql, state in {
        "INSERT INTO k VALUES (0), (0)": "23505",
        "INSERT INTO k VALUES (0), (49999)": "23505",
        "INSERT INTO k VALUES (0, 1, 'é€x')": "23505",
        "INSERT INTO k SELECT least(id, 49999) + 50000 FROM k": "23505",
        f"COPY k FROM '{tmp_path}/k.csv'": "23505",
        "CREATE TABLE u (x int PRIMARY KEY) AS VALUES (1), (1)": "23505",
        "INSERT INTO k VALUES (NULL)": "23502",
        "INSERT INTO k VALUES (0, 0, 'four')": "22001",
        "INSERT INTO k SELECT id + 50000 FROM k": None,
    }.items():
        assert state_of(db, sql) == state, sql
    summary = "SELECT count(*), count(DISTINCT id), max(b) FROM k"
    assert db.execute(summary).fetchall() == [(100_000, 100_000, "é€x")]


def test_of_concurrent_writers_one_gets_each_key(cluster, db):
    def insert(_) -> list[str | None]:
        with cluster.connect() as connection:
            return [state_of(connection, f"INSERT INTO raced VALUES ({id})") for id in range(8)]

    db.execute("CREATE TABLE raced (id int PRIMARY KEY)")
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        outcomes = sum(pool.map(insert, range(4)), [])
    assert (outcomes.count(None), outcomes.count("23505")) == (8, 24)
    assert value(db, "SELECT count(*) FROM raced") == 8
    raced = "SELECT count(*) FROM system.queries WHERE sql LIKE '%raced%' AND sqlstate = '40001'"
    assert value(db, raced), "no two writes overlapped"


def writes(folder) -> list[str]:
    return [
        "INSERT INTO t VALUES (2)",
        "CREATE TABLE u AS SELECT 1",
        "DROP TABLE t",
        "ALTER TABLE t SET (row_count = 5)",
        f"CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{folder}'",
        f"COPY t FROM '{folder}/t.csv'",
        f"COPY t TO '{folder}/t.csv'",
        "CREATE VIEW w AS SELECT 1",
        "DROP VIEW v",
        "CREATE USER ada SUPERUSER",
        "GRANT SELECT ON t TO PUBLIC",
        "ALTER WORKER 'worker-0' RETIRE",
    ]


@pytest.mark.parametrize(
    ("options", "statements"),
    [
        ("", "BEGIN READ ONLY"),
        ("", "START TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE"),
        ("", "BEGIN; SELECT 1; SET TRANSACTION READ ONLY"),
        ("", "BEGIN; SELECT set_config('transaction_read_only', 'on', true)"),
        ("", "BEGIN READ ONLY; RESET ALL; DISCARD ALL; COMMIT AND CHAIN"),
        ("", "SET default_transaction_read_only = on"),
        ("", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; BEGIN"),
        ("-c default_transaction_read_only=on", "BEGIN READ WRITE; COMMIT; RESET ALL"),
    ],
)
def test_a_read_only_transaction_changes_nothing(cluster, db, tmp_path, options, statements):
    with cluster.connect(options=options) as reader:
        reader.execute(statements)
        assert {state_in_savepoint(reader, sql) for sql in writes(tmp_path)} == {READ_ONLY}
        assert value(reader, "SHOW transaction_read_only") == "on"
        assert reader.execute("SELECT * FROM v").fetchall() == [(1,)]


def test_read_only_ends_with_its_transaction_and_not_before(db):
    db.execute("BEGIN READ ONLY; SELECT * FROM t")
    assert state_in_savepoint(db, "SET TRANSACTION READ WRITE") == "25001"
    assert state_in_savepoint(db, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE") == "25001"
    db.execute("COMMIT; INSERT INTO t VALUES (2); SET default_transaction_read_only = on")
    db.execute("BEGIN READ WRITE; INSERT INTO t VALUES (3); COMMIT")
    assert value(db, "SELECT count(*) FROM t") == 3


def test_flight_obeys_a_header_on_any_call(cluster, db):
    client = flight.bare(cluster)
    headers = [(b"default_transaction_read_only", b"on")]

    def run(sql: str, headers: list) -> None:
        client.get_flight_info(flight.query(sql), pyarrow.flight.FlightCallOptions(headers=headers))

    run("SELECT 1", [])
    with pytest.raises(pyarrow.ArrowException, match="read-only"):
        run("DROP TABLE t", headers)
    with pytest.raises(pyarrow.ArrowException, match="DateStyle"):
        run("SELECT 1", [(b"datestyle", b"German")])


@pytest.mark.parametrize(
    "change", ["INSERT INTO t VALUES (2)", "CREATE OR REPLACE TABLE t AS SELECT 2 x"]
)
def test_a_repeatable_transaction_never_reads_other_rows(cluster, db, change):
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert value(reader, "SELECT sum(x) FROM t") == 1
        db.execute("CREATE OR REPLACE TABLE unread AS SELECT 1")
        assert value(reader, "SELECT sum(x) FROM v") == 1
        db.execute(change)
        assert state_in_savepoint(reader, "SELECT sum(x) FROM v") == "40001"
        assert state_in_savepoint(reader, "INSERT INTO t VALUES (3)") == UNSUPPORTED
        reader.execute("ROLLBACK AND CHAIN")
        assert value(reader, "SELECT max(x) FROM t") == 2


def test_a_rollback_undoes_settings_cursors_and_changes(db):
    db.execute("BEGIN; SAVEPOINT a; SET statement_timeout = '1min'; DECLARE c CURSOR FOR SELECT 1")
    db.execute("SAVEPOINT b; ROLLBACK TO a")
    assert (
        value(db, "SHOW statement_timeout")
        == value(db, "SELECT current_setting('statement_timeout')")
        != "1min"
    )
    assert state_in_savepoint(db, "FETCH c") == "34000"
    assert state_in_savepoint(db, "RELEASE b") == "3B001"
    db.execute("INSERT INTO t VALUES (2); ROLLBACK TO a")
    db.execute("COMMIT; BEGIN; DROP VIEW v; ROLLBACK")
    assert db.execute("SELECT * FROM v").fetchall() == [(1,)]


def test_the_settings_that_pg_dump_makes_are_obeyed(db):
    db.execute("""
        SET statement_timeout = 0; SET lock_timeout = 0; SET transaction_timeout = 0;
        SET idle_in_transaction_session_timeout = 0; SET client_encoding = 'UTF8';
        SET standard_conforming_strings = on; SET check_function_bodies = false;
        SET xmloption = content; SET client_min_messages = warning; SET row_security = off;
        SET DATESTYLE = ISO; SET INTERVALSTYLE = POSTGRES; SET extra_float_digits TO 3;
        SET synchronize_seqscans TO off; SET default_tablespace = '';
        SELECT pg_catalog.set_config('search_path', '', false);
        BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
    """)
    assert value(db, "WITH w AS (SELECT x FROM public.v) SELECT x FROM w, pg_namespace") == 1
    assert state_of(db, "SELECT * FROM t") == "42P01"


@pytest.mark.parametrize(
    "setting",
    [
        {"client_encoding": "LATIN1"},
        {"options": "-c DateStyle=German"},
        {"replication": "database"},
    ],
)
def test_a_startup_parameter_that_is_not_obeyed_refuses_the_connection(cluster, setting):
    with pytest.raises(psycopg.OperationalError, match="parameter"):
        cluster.connect(**setting)


def test_the_console_refuses_a_field_that_it_does_not_know(cluster):
    def post(**fields) -> int:
        body = json.dumps({"sql": "SELECT 1", "limit": 1, **fields}).encode()
        url, headers = (
            f"http://{cluster.addresses['http']}/api/sql",
            {"Content-Type": "application/json"},
        )
        try:
            with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as reply:
                return reply.status
        except urllib.error.HTTPError as error:
            return error.code

    assert (post(), post(read_only=True)) == (200, 422)
