"""Infinite dates and timestamps, and a `numeric` that is NaN or infinite, beside PostgreSQL."""

import datetime as dt
import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import paths
from tests.bugs.test_sql import cases
from tests.test_plain_numerics import assert_same, cluster, engines, outcome, over_flight

__all__ = ["cluster", "engines"]

MOMENTS = ["'infinity'", "'-infinity'", "'2020-01-01'", "'1969-12-31 23:59:59'", "NULL"]
NUMBERS = ["'NaN'", "'inf'", "'-inf'", "1.5", "0", "-2", "NULL", "'NaN'"]
COLUMNS = ["day", "at", "instant", "seconds", "millis"]


@pytest.fixture(scope="module")
def both(engines):
    moments = ", ".join(f"({at}{f', {it}' * len(COLUMNS)})" for at, it in enumerate(MOMENTS))
    numbers = ", ".join(f"({at}, {it}, {it})" for at, it in enumerate(NUMBERS))
    assert_same(
        engines,
        f"""CREATE TABLE ends (id int, day date, at timestamp, instant timestamptz,
            seconds timestamp(0), millis timestamptz(3));
        INSERT INTO ends VALUES {moments};
        CREATE TABLE latest AS SELECT * FROM ends WHERE id = 0;
        CREATE TABLE earliest AS SELECT * FROM ends WHERE id = 1;
        CREATE TABLE odd (id int, v numeric, f float8); INSERT INTO odd VALUES {numbers}""",
    )
    return engines


@pytest.fixture(params=["UTC", "America/New_York"])
def zoned(both, request):
    assert_same(both, f"SET TIME ZONE '{request.param}'")
    yield both
    assert_same(both, "SET TIME ZONE 'UTC'")


@pytest.mark.parametrize("column", COLUMNS)
@pytest.mark.parametrize("table", ["ends", "latest", "earliest"])
def test_k62_no_scan_skips_an_infinite_row(zoned, table, column):
    for test in [
        "{} = 'infinity'",
        "{} >= '-infinity'::date",
        "{} = '-infinity'::timestamptz",
        "{} < 'infinity'::timestamp(0)",
        "{} IN ('infinity', '-infinity', '2020-01-01', '2021-01-01')",
        "{}::timestamp IN ('infinity', '-infinity', '2020-01-01', '2021-01-01')",
        "{}::timestamptz::timestamp = 'infinity'",
        "{}::date > '2020-01-01'",
        "{}::timestamptz < '2000-01-01'",
        "date_part('year', {}) > 2020",
        "{} + interval '1 day' > now()",
        "NOT isfinite({})",
    ]:
        assert_same(zoned, f"SELECT id FROM {table} WHERE {test.format(column)}")


@pytest.mark.parametrize("column", COLUMNS)
def test_k62_an_infinite_moment_is_computed_with(zoned, column):
    for sql in [
        "SELECT {0}, {0}::text, {0}::date, {0}::timestamp(0), ARRAY[{0}]::timestamptz[] FROM ends",
        "SELECT {0} - interval '1 month', date_trunc('month', {0}), to_char({0}, 'YY') FROM ends",
        "SELECT extract(month FROM {0}), date_part('epoch', {0}), isfinite({0}) FROM ends",
        "SELECT min({0}), max({0}), count(DISTINCT {0}), array_agg(id ORDER BY {0}) FROM ends",
        "SELECT a.id, b.id FROM ends a JOIN ends b ON a.{0} = b.day OR a.{0} < b.seconds",
        "SELECT {0} FROM ends UNION SELECT instant FROM ends",
        "SELECT id, sum(id) OVER (ORDER BY {0} RANGE interval '24 hours' PRECEDING) FROM ends",
        "SELECT {0} - {0} FROM ends",
    ]:
        assert_same(zoned, sql.format(column))


@cases(
    arithmetic="SELECT a.v + b.v, a.v * b.v, a.v / nullif(b.v, 0), a.v < b.v FROM odd a, odd b",
    functions="SELECT -v, abs(v), sqrt(abs(v)), exp(v), power(v, 2), v % 2 FROM odd",
    casts="SELECT v::text, v::float8, f::numeric, v::text::numeric, ARRAY[v] FROM odd",
    integer="SELECT v::int FROM odd",
    order="SELECT array_agg(id ORDER BY v, id), min(v), max(v), count(DISTINCT v) FROM odd",
    sums="SELECT id % 3, sum(v), avg(v), var_pop(v), stddev(DISTINCT v) FROM odd GROUP BY 1",
    sliding="SELECT id, sum(v) OVER (ORDER BY id ROWS 1 PRECEDING) FROM odd",
    range="SELECT id, sum(id) OVER (ORDER BY v DESC RANGE 2 PRECEDING) FROM odd",
    join="SELECT a.id, b.id FROM odd a JOIN odd b USING (v)",
)
def test_k62_a_plain_numeric_can_be_nan_or_infinite(both, sql):
    assert_same(both, sql)


@pytest.mark.parametrize("table", ["ends", "odd"])
def test_k62_the_binary_format_is_postgresqls(both, table):
    def cells(connection: psycopg.Connection) -> list:
        sql = f"SELECT * FROM {table} ORDER BY id".encode()
        result = connection.pgconn.exec_params(sql, [], result_format=1)
        rows, columns = range(result.ntuples), range(result.nfields)
        return [result.get_value(row, at) for row in rows for at in columns]

    assert cells(both[0]) == cells(both[1]) != []


@pytest.mark.parametrize("table", ["ends", "odd"])
def test_k62_csv_and_the_shell_have_them(cluster, both, tmp_path, table):
    copy = f"""COPY {table} TO '{tmp_path}/a.csv';
        CREATE TABLE {table}_again AS SELECT * FROM {table} LIMIT 0;
        COPY {table}_again FROM '{tmp_path}/a.csv'; SELECT * FROM {table}_again"""
    assert outcome(both[0], copy) == outcome(both[1], f"SELECT * FROM {table}")
    sql = f"SELECT * FROM {table} WHERE id = 1"
    shell = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--format", "csv", "-c", sql]
    [expected] = outcome(both[1], sql)[1]
    assert subprocess.check_output(shell).split()[1] == b",".join(expected)


@pytest.mark.parametrize("item", ["day FROM ends", "ARRAY[millis] FROM ends", "v FROM odd"])
def test_k62_no_other_program_is_given_one_as_a_finite_value(cluster, both, tmp_path, item):
    assert outcome(both[0], f"COPY (SELECT {item}) TO '{tmp_path}/a.parquet'") == "0A000"
    with pytest.raises(Exception, match="0A000"):
        over_flight(cluster, f"SELECT {item}")


@pytest.mark.parametrize(
    "call",
    [
        "to_unixtime(at)",
        "to_timestamp_micros(millis)",
        "range(at, at, interval '1 day')",
        "age(at)",
    ],
)
def test_k62_no_function_takes_one_for_a_far_time(both, call):
    assert outcome(both[0], f"SELECT {call} FROM latest") in ("22000", "22008")


def test_k62_a_column_of_nanoseconds_is_compared_with_a_bound_infinity(both, tmp_path):
    nanoseconds = pa.array([dt.datetime(2020, 1, 1), 2**63 - 1], pa.timestamp("ns"))
    pq.write_table(pa.table({"at": nanoseconds}), tmp_path / "a.parquet")
    ours = both[0]
    ours.execute(f"CREATE EXTERNAL TABLE nanos STORED AS PARQUET LOCATION '{tmp_path}/a.parquet'")
    for test in ["at < %s AND at > %s", "at BETWEEN %s::date - 1 AND 'infinity' OR at > %s"]:
        found = ours.execute(f"SELECT count(*) FROM nanos WHERE {test}", ["infinity", "-infinity"])
        assert found.fetchone() == (2,)
