"""Dates, times, intervals and zones. PostgreSQL judges the text and the type of each answer.

The queries are in `sql/time.txt`, one to a line. `tests.fuzz.expressions` tries single expressions
at length, and these are what it cannot see: keys, frames, plans, files and sessions.
"""

import contextlib
import datetime
import json
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet
import pytest

from harness import flight
from harness.client import Client
from harness.cluster import Cluster
from harness.postgres import Postgres
from harness.shell import Shell
from harness.web import ask

TABLES = """
    CREATE TABLE spans (id integer, kind integer, span interval);
    INSERT INTO spans VALUES
        (1, 1, '1 day'), (2, 1, '24 hours'), (3, 1, '25 hours'), (4, 2, '1 mon'),
        (5, 2, '30 days'), (6, 2, '31 days'), (7, 1, '1 day -42 hours'), (8, 2, NULL), (9, 2, '0'),
        (10, 1, '-1 mon 40 days'), (11, 2, '1 year'), (12, 2, '361 days'), (13, 1, '0.000001 s');
    CREATE TABLE stops AS
    SELECT n::integer AS id, timestamp '2025-03-08' + n * interval '47 minutes' AS arrived,
        timestamp '2025-03-08' + n * interval '47 minutes'
            + n * 7 % 100 * interval '1 hour' AS gone,
        timestamptz '2025-03-08 00:00+00' + n * interval '47 minutes' AS spring,
        timestamptz '2025-11-01 00:00+00' + n * interval '47 minutes' AS autumn,
        date '2024-12-01' + n::integer AS day, n % 5 * interval '12 hours' AS allowed,
        '2025-01-02 23:30:00-05'::text AS written
    FROM generate_series(1, 120) AS s (n)
"""
ZONES = ["UTC", "America/New_York", "Asia/Kolkata"]
PLANS = ["SET pivotwell.join_strategy = broadcast", "SET pivotwell.join_strategy = shuffle"]


def lines(section: str) -> list[str]:
    text = (Path(__file__).parent / "sql" / "time.txt").read_text()
    own = text.split(f"[{section}]\n")[1].split("\n[")[0]
    return [line for line in own.splitlines() if line and not line.startswith("--")]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("time")


@pytest.fixture(scope="module")
def cluster(folder):
    with Cluster(folder / "cluster", [folder], workers=2) as cluster:
        with cluster.connect() as connection:
            for statement in TABLES.split(";"):
                connection.execute(statement)
        yield cluster


@pytest.fixture(scope="module")
def postgres():
    with (
        contextlib.closing(Postgres(timezone="UTC", jit="off")) as server,
        psycopg.connect(server.url, autocommit=True) as connection,
    ):
        connection.execute(TABLES)
        yield connection


def answer(connection, sql: str):
    """The types and the rows as text, in the order that was asked for. Or else the SQLSTATE."""
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        return error.sqlstate
    columns = range(result.nfields)
    rows = [[result.get_value(row, at) for at in columns] for row in range(result.ntuples)]
    is_ordered = "ORDER BY" in sql.rpartition(")")[2]
    return [result.ftype(at) for at in columns], rows if is_ordered else sorted(rows, key=str)


@pytest.mark.parametrize("sql", lines("in every plan"))
def test_an_answer_is_postgresqls(cluster, postgres, sql):
    postgres.execute("RESET TIME ZONE")
    with cluster.connect() as connection:
        for plan in PLANS:
            connection.execute(plan)
            assert answer(connection, sql) == answer(postgres, sql)


@pytest.mark.parametrize("sql", lines("in every zone"))
def test_an_answer_in_a_zone_is_postgresqls(cluster, postgres, sql):
    with cluster.connect() as connection:
        for zone in ZONES:
            for each in connection, postgres:
                each.execute(f"SET TIME ZONE '{zone}'")
            assert answer(connection, sql) == answer(postgres, sql), zone


@pytest.mark.parametrize("sql", lines("refused"))
def test_what_has_no_right_answer_here_is_refused(cluster, sql):
    with cluster.connect(options="-c timezone=Europe/Berlin") as connection:
        assert answer(connection, sql) == "0A000"


@pytest.mark.parametrize(
    "zone",
    [
        "'asia/tokyo'",
        "-7",
        "5.5",
        "'+02:00'",
        "'UTC+3'",
        "INTERVAL '-08:00' HOUR TO MINUTE",
        "LOCAL",
    ],
)
def test_each_way_to_name_a_zone(cluster, postgres, zone):
    sql = "SELECT current_setting('timezone'), spring, to_char(spring, 'TZ OF') FROM stops"
    with cluster.connect() as connection:
        for each in connection, postgres:
            each.execute(f"SET TIME ZONE {zone}")
        assert answer(connection, sql) == answer(postgres, sql)
        assert connection.info.parameter_status("TimeZone") == postgres.info.parameter_status(
            "TimeZone"
        )


LATE = "SELECT spring::date::text, spring FROM stops WHERE id = 1"


def test_a_zone_at_startup(cluster, monkeypatch):
    monkeypatch.setenv("PGTZ", "America/Los_Angeles")
    with cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'; RESET ALL")
        assert answer(connection, LATE)[1] == [[b"2025-03-07", b"2025-03-07 16:47:00-08"]]
    monkeypatch.setenv("PGTZ", "Mars/Olympus")
    with pytest.raises(psycopg.OperationalError, match="TimeZone"):
        cluster.connect()


def test_a_zone_over_flight_and_http(cluster):
    header = {"adbc.flight.sql.rpc.call_header.timezone": "America/Los_Angeles"}
    with flight.connect(cluster, **header) as connection, connection.cursor() as cursor:
        cursor.execute(LATE)
        table = cursor.fetch_arrow_table()
        given = pyarrow.record_batch([pyarrow.array([pyarrow.MonthDayNano([1, 2, 3_500])])], ["a"])
        cursor.execute("SELECT CAST($1 AS interval)::text", given)
        assert cursor.fetchall() == [("1 mon 2 days 00:00:00.000003",)]
    assert table.column(0).to_pylist() == ["2025-03-07"]
    assert table.schema.field(1).type == pyarrow.timestamp("us", "America/Los_Angeles")
    script, shown = f"SET TIME ZONE -8; {LATE}", ["2025-03-07", "2025-03-07 16:47:00-08"]
    with Shell(cluster.coordinators, script) as shell:
        assert list(shell.rows(str, str)) == [tuple(shown)]
    reply = ask(cluster.addresses["http"], "/api/sql", {"sql": script, "limit": 9})
    events = map(json.loads, reply.text.splitlines())
    assert [event["rows"] for event in events if event["event"] == "rows"] == [[shown]]


def test_a_stored_instant_is_the_same_in_every_zone(cluster):
    with cluster.connect(options="-c timezone=Asia/Tokyo") as connection:
        connection.execute("CREATE TABLE kept AS SELECT timestamptz '2025-01-01 09:00' AS at")
        connection.execute(
            "INSERT INTO kept VALUES ('2025-01-01 09:00'), (timestamp '2025-01-01 09:00')"
        )
    with cluster.connect() as connection:
        assert answer(connection, "SELECT at FROM kept")[1] == [[b"2025-01-01 00:00:00+00"]] * 3


def test_a_loaded_file_is_read_by_the_same_casts(cluster, folder):
    (folder / "loaded.csv").write_text("2025-01-02 23:30-05,2025-01-01 09:00,1 day 02:00\n,,\n")
    with cluster.connect(options="-c timezone=Asia/Tokyo") as connection:
        connection.execute("CREATE TABLE loaded (day date, at timestamptz, took interval)")
        connection.execute(f"COPY loaded FROM '{folder}/loaded.csv' (FORMAT csv)")
        connection.execute("ANALYZE loaded")
        first = [b"2025-01-02", b"2025-01-01 09:00:00+09", b"1 day 02:00:00"]
        assert answer(connection, "SELECT * FROM loaded ORDER BY 1")[1] == [first, [None] * 3]


def test_intervals_leave_and_come_back_in_files(cluster, folder):
    elapsed = "SELECT gone - arrived AS took FROM stops WHERE id = 14"
    with cluster.connect() as connection:
        connection.execute(f"COPY ({elapsed}) TO '{folder}/took.parquet'")
        connection.execute(f"COPY ({elapsed}) TO '{folder}/took.csv'")
        table = pyarrow.parquet.read_table(folder / "took.parquet")
        assert table.to_pylist() == [{"took": datetime.timedelta(hours=98)}]
        assert "4 days 02:00:00" in (folder / "took.csv").read_text()
        connection.execute(
            f"CREATE EXTERNAL TABLE took STORED AS PARQUET LOCATION '{folder}/took.parquet'"
        )
        sql = "SELECT least(took, interval '5 days'), extract(day FROM took) FROM took"
        assert answer(connection, sql)[1] == [[b"4 days 02:00:00", b"4"]]


@pytest.fixture(scope="module")
def hourly(cluster, folder):
    """Four years of hours. Only the row groups of a few days can be read."""
    start = datetime.datetime(2022, 1, 1, tzinfo=datetime.timezone.utc)
    instants = [start + datetime.timedelta(hours=n) for n in range(35_000)]
    columns = {
        "instant": instants,
        "clock": [it.replace(tzinfo=None) for it in instants],
        "day": [it.date() for it in instants],
    }
    pyarrow.parquet.write_table(
        pyarrow.table(columns), folder / "hourly.parquet", row_group_size=100
    )
    wanted = {"2022-01-01", "2024-03-10", "2024-03-11", "2024-06-01", "2024-11-03", "2024-11-04"}
    footer = pyarrow.parquet.read_metadata(folder / "hourly.parquet")
    with (folder / "hourly.parquet").open("r+b") as file:
        for group in range(footer.num_row_groups):
            if wanted.isdisjoint(map(str, columns["day"][100 * group : 100 * group + 100])):
                for chunk in map(footer.row_group(group).column, range(len(columns))):
                    file.seek(chunk.dictionary_page_offset)
                    file.write(b"\xff" * chunk.total_compressed_size)
    with contextlib.closing(Client(cluster)) as client:
        client.execute(
            f"CREATE EXTERNAL TABLE hourly STORED AS PARQUET LOCATION '{folder}/hourly.parquet'"
        )
        client.execute("SET TIME ZONE 'America/New_York'")
        yield client


@pytest.mark.parametrize(
    ("condition", "rows"),
    [
        ("instant::date = '2024-03-10'", 23),
        ("instant >= date '2024-11-03' AND instant < date '2024-11-04'", 25),
        (
            "clock BETWEEN timestamptz '2024-06-01 00:00+00' AND timestamptz '2024-06-01 05:00+00'",
            6,
        ),
        ("day = timestamptz '2024-06-01 04:00+00'", 24),
        ("extract(year FROM instant) = 2021", 5),
        ("date_part('year', day) < 2022", 0),
    ],
)
def test_a_condition_in_a_zone_still_skips(hourly, condition, rows):
    assert hourly.run(f"SELECT count(*) FROM hourly WHERE {condition}").rows == [(rows,)]
    with pytest.raises(psycopg.Error):
        hourly.run("SELECT count(*) FROM hourly WHERE extract(month FROM day) = 5")
