"""Runs each line of `sql/numbers.txt` here and in PostgreSQL, which judges values and types."""

from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest
from psycopg.types.numeric import Int4, Int8

from harness.answers import canonical
from harness.cluster import Cluster
from harness.postgres import Postgres

LOADS = """
CREATE TABLE loads AS SELECT
    g::int AS g, (g % 5)::int AS k, (g % 4)::int AS qty, (g - 100)::smallint AS small,
    (g * 1000003)::bigint AS big, (g * 1.37)::numeric(12, 2) AS price, g::float8 / 4 AS x,
    (g::float8 / 2)::real AS r, DATE '2025-01-01' + g::int AS day,
    CASE WHEN g % 3 = 0 THEN 'none' ELSE g::text END AS label
FROM generate_series(1, 200) AS series (g)"""


def statements() -> Iterator:
    lines = (Path(__file__).parent / "sql" / "numbers.txt").read_text().splitlines()
    for number, line in enumerate(lines, start=1):
        if line and not line.startswith("--"):
            yield pytest.param(line, id=f"numbers.txt:{number}")


@pytest.fixture(scope="module")
def engines(tmp_path_factory) -> Iterator[tuple[psycopg.Connection, psycopg.Connection]]:
    postgres = Postgres()
    try:
        with (
            Cluster(tmp_path_factory.mktemp("cluster")) as cluster,
            cluster.connect() as ours,
            psycopg.connect(postgres.url, autocommit=True) as referee,
        ):
            ours.execute(LOADS)
            referee.execute(LOADS)
            yield ours, referee
    finally:
        postgres.close()


def outcome(connection: psycopg.Connection, sql: str) -> tuple[list[int], Counter] | str:
    """The types and the rows, or the SQLSTATE. A `numeric`'s trailing zeros do not count."""
    try:
        cursor = connection.execute(sql)
    except psycopg.Error as error:
        print(error)
        return error.sqlstate
    return [column.type_code for column in cursor.description], Counter(map(canonical, cursor))


@pytest.mark.parametrize("sql", list(statements()))
def test_as_in_postgresql(engines, sql):
    ours, expected = (outcome(connection, sql) for connection in engines)
    if isinstance(ours, str) or isinstance(expected, str):
        assert ours == expected, sql
    else:
        assert ours[0] == expected[0], sql
        assert (list(ours[1] - expected[1])[:2], list(expected[1] - ours[1])[:2]) == ([], []), sql


def test_a_bound_integer_has_the_type_that_was_sent(engines):
    for connection in engines:
        sql = "SELECT sum(k + %s) / 7, sum(k + %s) / 7 FROM loads"
        assert connection.execute(sql, [Int4(1), Int8(7)]).fetchone() == (
            85,
            Decimal("257.1428571428571429"),
        )


def test_a_numeric_column_of_no_scale_keeps_a_quotient_whole(engines):
    for connection in engines:
        connection.execute("CREATE TABLE shares (share numeric)")
        connection.execute("INSERT INTO shares VALUES (1.5), (1 / 3.0)")
        texts = connection.execute("SELECT share::text FROM shares ORDER BY share").fetchall()
        assert texts == [("0.33333333333333333333",), ("1.5",)]


def test_a_column_may_be_called_key_or_index(engines):
    for connection in engines:
        connection.execute("CREATE TABLE pairs (key varchar(3), index numeric(4, 1))")
        connection.execute("INSERT INTO pairs (key, index) VALUES ('a', 1.25)")
        assert connection.execute("SELECT key, index FROM pairs").fetchall() == [
            ("a", Decimal("1.3"))
        ]
