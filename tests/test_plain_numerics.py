"""A `numeric` of no stated scale has PostgreSQL's very digits, and its trailing zeros too."""

import random
import subprocess
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

import adbc_driver_flightsql.dbapi as adbc
import duckdb
import psycopg
import pyarrow as pa
import pytest

from harness import paths
from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.bugs import known_issue

TABLES = """
CREATE TABLE fine (x numeric(30, 12), y int);
INSERT INTO fine VALUES (0.000000000001, 7), (0.000000000002, 1000000000);
CREATE TABLE amounts (id int, k int, big bigint, price numeric(10, 2), v numeric);
INSERT INTO amounts VALUES
    (1, 0, 1700000000000000001, 1.50, 1.5), (2, 1, 1700000000000000002, 2.49, 1.50),
    (3, 2, 9223372036854775807, 0, -2.25), (4, 0, -9223372036854775808, 7, 0),
    (5, 1, 5, 0.01, 0.000), (6, 2, 6000000000, 12.34, 100), (7, 0, 7, 99.99, 0.125),
    (8, 1, 8, 3, -1000.0001), (9, 2, 9, 4, 1e-25), (10, 0, 10, 5, 1e40), (11, 1, NULL, NULL, NULL);
CREATE TABLE pairs AS SELECT p.v AS a, q.v AS b FROM amounts p, amounts q WHERE p.id <> 10
"""


def scripts() -> Iterator:
    lines = (Path(__file__).parent / "sql" / "plain_numerics.txt").read_text().splitlines()
    for number, line in enumerate(lines, start=1):
        if line and not line.startswith("--"):
            yield pytest.param(line, id=f"plain_numerics.txt:{number}")


def outcome(connection: psycopg.Connection, script: str, *values) -> tuple | str:
    """The types and the texts of the last statement's rows, or the SQLSTATE of one that fails."""
    try:
        result = [connection.execute(sql, values or None) for sql in script.split(";")][-1].pgresult
    except psycopg.Error as error:
        print(error)
        return error.sqlstate
    columns, rows = range(result.nfields), range(result.ntuples)
    texts = Counter(tuple(result.get_value(row, at) for at in columns) for row in rows)
    return [result.ftype(at) for at in columns], texts


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    with Cluster(
        tmp_path_factory.mktemp("cluster"), allow=[tmp_path_factory.getbasetemp()]
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def engines(cluster) -> Iterator[tuple[psycopg.Connection, psycopg.Connection]]:
    postgres = Postgres(timezone="UTC")
    try:
        with cluster.connect() as ours, psycopg.connect(postgres.url, autocommit=True) as referee:
            assert outcome(ours, TABLES) == outcome(referee, TABLES) == ([], {})
            yield ours, referee
    finally:
        postgres.close()


def assert_same(engines, script: str, *values) -> None:
    ours, expected = (outcome(connection, script, *values) for connection in engines)
    if isinstance(ours, str) or isinstance(expected, str):
        assert ours == expected, script
    else:
        assert ours[0] == expected[0], script
        assert (list(ours[1] - expected[1])[:2], list(expected[1] - ours[1])[:2]) == ([], []), (
            script
        )


@pytest.mark.parametrize("script", list(scripts()))
def test_as_in_postgresql(engines, script):
    assert_same(engines, script)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("text", ["1.50", "1e-90", "-1.5e90", "0." + "123456789" * 12])
def test_a_parameter_has_all_of_its_digits(engines, placeholder, text):
    sql = "SELECT ? + v, ? * price, ? > v, (?)::text FROM amounts".replace("?", placeholder)
    assert_same(engines, sql, *[Decimal(text)] * 4)


def test_the_binary_format_has_the_same_digits(engines):
    sql = "SELECT v, v / 3, ARRAY[v, v * v] FROM amounts ORDER BY id"
    ours, expected = (repr(it.execute(sql, binary=True).fetchall()) for it in engines)
    assert ours == expected


def test_random_functions_have_postgresqls_digits(engines):
    draw = random.Random(31)

    def number() -> str:
        digits = draw.randrange(10 ** draw.choice([1, 2, 5, 12, 30, 50]))
        return f"{digits + 1}e{draw.choice([-60, -25, -12, -6, -3, -2, -1, 0, 0, 2, 20])}"

    rows = ", ".join(
        f"({number()}, {number()}, {draw.randrange(-999, 999)}e-2)" for _ in range(300)
    )
    assert_same(
        engines,
        f"CREATE TABLE drawn (x numeric, y numeric, z numeric); INSERT INTO drawn VALUES {rows}",
    )
    for value in [
        "x / y",
        "-x % y",
        "sqrt(x)",
        "ln(x)",
        "log(x)",
        "log(x + 1, y)",
        "exp(z)",
        "x ^ (z / 9)",
    ]:
        assert_same(engines, f"SELECT x, y, z, {value} FROM drawn")
    assert_same(engines, "SELECT floor(z), avg(x), stddev(y) FROM drawn GROUP BY 1")


def test_a_struct_a_map_and_a_list_hold_it_as_a_number(engines):
    ours = engines[0]
    ours.execute("CREATE TABLE nests AS SELECT named_struct('a', 1.5) AS s, map(['k'], [1.5]) AS m")
    ours.execute("INSERT INTO nests VALUES (named_struct('a', 10.125), map(['k'], [10.125]))")
    rows = ours.execute("SELECT s, m FROM nests ORDER BY s.a DESC").fetchall()
    assert rows[0] == ("{a: 10.125}", "{k: 10.125}")
    sql = "SELECT array_sort(array_agg(s.a)), array_max(array_agg(s.a)) FROM nests"
    assert ours.execute(sql).fetchall() == [
        ([Decimal("1.5"), Decimal("10.125")], Decimal("10.125"))
    ]


def over_flight(cluster: Cluster, *statements: str) -> pa.Table:
    address = f"grpc://{cluster.addresses['flight']}"
    with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)
        return cursor.fetch_arrow_table()


def test_flight_gives_decimals_that_duckdb_reads(cluster, engines):
    rows = over_flight(cluster, "SELECT avg(id), array_agg(v) FROM amounts WHERE id = 3")
    assert rows.schema.types[0] == pa.decimal128(38, 20)
    assert duckdb.from_arrow(rows).fetchall() == [(3, [Decimal("-2.25")])]


def test_flight_gives_wide_decimals_if_asked(cluster, engines):
    wide, sql = (
        "SET pivotwell.arrow_numeric = decimal256",
        "SELECT avg(big), 1e-9 / sum(id) FROM amounts WHERE id < 3",
    )
    rows = over_flight(cluster, wide, sql)
    assert tuple(column[0].as_py() for column in rows.columns) == engines[1].execute(sql).fetchone()
    with pytest.raises(Exception, match="22003"):
        over_flight(cluster, wide, "SELECT v / 3 FROM amounts WHERE id = 9")


@known_issue(
    "by default Flight SQL and Parquet give a numeric of no scale 18 digits and 20 decimals"
)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 1 / (7e9 * id) FROM amounts WHERE id = 1",
        "SELECT avg(big) FROM amounts WHERE id < 3",
    ],
)
def test_q62_flight_gives_every_digit_unasked(cluster, engines, sql):
    assert over_flight(cluster, sql)[0][0].as_py() == engines[1].execute(sql).fetchone()[0]


def test_the_shell_prints_the_same_digits(cluster, engines):
    sql = "SELECT v, v / 3 AS third FROM amounts WHERE id IN (2, 9, 10) ORDER BY id"
    ours = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--format", "csv", "-c", sql]
    expected = [f"{v:f},{third:f}" for v, third in engines[1].execute(sql)]
    assert subprocess.check_output(ours, text=True).split()[1:] == expected


@pytest.mark.parametrize("kind, rows", [("csv", "true"), ("parquet", "id < 9")])
def test_an_export_is_loaded_again(engines, tmp_path, kind, rows):
    ours, path = engines[0], tmp_path / f"numerics.{kind}"
    ours.execute(f"COPY (SELECT v, ARRAY[v] AS vs FROM amounts WHERE {rows}) TO '{path}'")
    ours.execute(f"CREATE TABLE from_{kind} (v numeric, vs numeric[])")
    ours.execute(f"COPY from_{kind} FROM '{path}'")
    loaded = ours.execute(f"SELECT * FROM from_{kind} ORDER BY v").fetchall()
    assert (
        loaded
        == ours.execute(f"SELECT v, ARRAY[v] FROM amounts WHERE {rows} ORDER BY v").fetchall()
    )


@known_issue("a sum or a product of numeric(p, s) with over 38 digits is an error")
def test_q86_a_product_can_have_over_38_digits(engines):
    assert_same(engines, "SELECT big::numeric * big * big FROM amounts")


@pytest.mark.parametrize("value", ["min(price)::numeric(38, 20)", "sum(DISTINCT v)"])
def test_q87_every_text_has_its_zeros(engines, value):
    assert_same(engines, f"SELECT ({value})::text FROM amounts WHERE id = 2")
