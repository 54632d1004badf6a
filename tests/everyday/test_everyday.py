"""Statements that analysts bring from PostgreSQL, DuckDB, Snowflake and Trino."""

import re
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness.cluster import Cluster
from harness.postgres import Postgres

HERE = Path(__file__).parent
TABLES = (HERE / "tables.sql").read_text()
#: Names of Arrow's types, of Rust's and of the plan's own functions.
INTERNALS = re.compile(
    r"Utf8|U?Int\d|Float\d|Decimal\d|Date32|(Timestamp|List|Struct)\(|Boolean|String|DataFusion|Arrow"
    r"|\b__\w|Signature|\w \{ \w+:"
)


def each_line(name: str):
    lines = (HERE / name).read_text().splitlines()
    return pytest.mark.parametrize("line", [it for it in lines if it and not it.startswith("#")])


@pytest.fixture(scope="module")
def ours(tmp_path_factory):
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), workers=2, memory="512MiB") as cluster,
        psycopg.connect(cluster.url, autocommit=True) as connection,
    ):
        connection.execute(TABLES)
        yield connection


@pytest.fixture(scope="module")
def referee():
    postgres = Postgres(timezone="UTC")
    try:
        with psycopg.connect(postgres.url, autocommit=True) as connection:
            connection.execute(TABLES)
            yield connection
    finally:
        postgres.close()


@pytest.fixture(scope="module")
def duck():
    with duckdb.connect() as connection:
        yield connection.execute(TABLES)


def rows(connection, sql: str) -> list:
    """Numbers count by their values, whatever their types."""

    def plain(value):
        return float(value) if type(value) in (int, Decimal) else value

    return sorted(([*map(plain, row)] for row in connection.execute(sql).fetchall()), key=repr)


@each_line("postgres.txt")
def test_a_statement_of_postgres(ours, referee, line):
    assert rows(ours, line) == rows(referee, line)


@each_line("duckdb.txt")
def test_a_statement_of_duckdb(ours, duck, line):
    assert rows(ours, line) == rows(duck, line)


@each_line("translated.txt")
def test_a_statement_of_a_warehouse(ours, referee, line):
    theirs, translated = line.split(" => ")
    assert rows(ours, theirs) == rows(referee, translated)


@each_line("mistakes.txt")
def test_an_error_speaks_of_the_statement(ours, line):
    sql, words = line.split(" => ")
    with pytest.raises(psycopg.Error) as failure:
        ours.execute(sql)
    error = failure.value.diag
    said = f"{error.message_primary} {error.message_detail} {error.message_hint}"
    assert words in said and not INTERNALS.search(said), said
    assert error.sqlstate != "XX000"


def test_instants_follow_the_sessions_zone(ours, referee):
    start = "timestamptz '2024-03-30 23:30+00'"
    with ours.transaction(), referee.transaction():
        for connection in (ours, referee):
            connection.execute("SET LOCAL TIME ZONE 'Europe/Berlin'")
        built = f"""SELECT json_build_object('at', {start})::text,
            json_agg(placed::timestamptz ORDER BY id)::text,
            jsonb_object_agg(id, placed::timestamptz)::text FROM orders"""
        assert rows(ours, built) == rows(referee, built)
        end = f"dateadd(day, 1, {start})"
        counted = f"""SELECT day({start}), datediff(hour, {start}, {end}),
            date_sub('day', {start}, {end}), datediff(month, {start}, {end})"""
        assert rows(ours, counted) == [[31, 23, 1, 1]]
