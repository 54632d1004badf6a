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
import pyarrow.parquet as pq
import pytest

from harness import paths
from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.bugs import known_issue
from tests.bugs.test_sql import cases

TABLES = """
CREATE TABLE fine (x numeric(30, 12), y int);
INSERT INTO fine VALUES (0.000000000001, 7), (0.000000000002, 1000000000);
CREATE TABLE amounts (id int, k int, big bigint, price numeric(10, 2), v numeric);
INSERT INTO amounts VALUES
    (1, 0, 1700000000000000001, 1.50, 1.5), (2, 1, 1700000000000000002, 2.49, 1.50),
    (3, 2, 9223372036854775807, 0, -2.25), (4, 0, -9223372036854775808, 7, 0),
    (5, 1, 5, 0.01, 0.000), (6, 2, 6000000000, 12.34, 100), (7, 0, 7, 99.99, 0.125),
    (8, 1, 8, 3, -1000.0001), (9, 2, 9, 4, 1e-25), (10, 0, 10, 5, 1e40), (11, 1, NULL, NULL, NULL);
CREATE TABLE lists (id int, v numeric, l numeric[]);
INSERT INTO lists VALUES (1, 1.500, '{1.50,10,1e-30,9,1.5,NULL,1e30}'), (2, NULL, NULL);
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


def test_q62_by_default_a_computed_value_has_18_digits_and_20_decimals(cluster, engines):
    rows = over_flight(cluster, "SELECT 1 / (7e9 * id) FROM amounts WHERE id = 1")
    assert rows[0][0].as_py() == Decimal("0.00000000014285714286")
    with pytest.raises(Exception, match=r"(?s)22003.*decimal256"):
        over_flight(cluster, "SELECT avg(big) FROM amounts WHERE id < 3")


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


@known_issue(
    "a sum or a product of numeric(p, s) with over 38 digits is an error",
    fails_with="assert '22003' ==",
)
def test_q86_a_product_can_have_over_38_digits(engines):
    assert_same(engines, "SELECT big::numeric * big * big FROM amounts")


@pytest.mark.parametrize("value", ["min(price)::numeric(38, 20)", "sum(DISTINCT v)"])
def test_q87_every_text_has_its_zeros(engines, value):
    assert_same(engines, f"SELECT ({value})::text FROM amounts WHERE id = 2")


@cases(
    client="SELECT price::numeric(38, 20), sum(price::numeric(30, 20)) OVER () FROM amounts",
    stored="""CREATE TABLE q87 (x numeric(38, 20), xs numeric(38, 20)[]);
        INSERT INTO q87 VALUES (1.5, '{1}'); SELECT x, xs, x::numeric FROM q87""",
    average="SELECT avg(DISTINCT k * k / 1.0), avg(DISTINCT v) FILTER (WHERE false) FROM amounts",
    removed="SELECT array_remove(ARRAY[id, 0], price)::text FROM amounts",
    groups="""SELECT k, sum(DISTINCT v) FILTER (WHERE id > 1), count(DISTINCT v) FROM amounts
        WHERE id <> 4 GROUP BY ROLLUP (k)""",
)
def test_q87_other_zeros(engines, sql):
    assert_same(engines, sql)


@cases(
    append="SELECT array_append(l, 1.5), array_prepend(1, l), array_append(l, '2.0') FROM lists",
    scales="SELECT array_append(ARRAY[price], 1.555)::text FROM amounts",
    float="SELECT array_append(l, 0.5::float8) FROM lists",
)
def test_q88_an_item_need_not_have_the_scale_of_its_array(engines, sql):
    assert_same(engines, sql)


TINY, HUGE = "0." + "0" * 29 + "1", "1" + "0" * 30


@pytest.mark.parametrize(
    "call, expected",
    [
        ("array_sort(l)", f"{{{TINY},1.5,1.50,9,10,{HUGE},NULL}}"),
        ("array_sort(l[2:4], 'DESC', 'NULLS LAST')", f"{{10,9,{TINY}}}"),
        ("array_min(l)", TINY),
        ("array_max(l)", HUGE),
        ("array_has(l, v) AND array_has(l, 9) AND NOT array_has(l, 0)", "true"),
        ("array_has_all(l, ARRAY[v, 10.0]) AND NOT array_has_any(l, ARRAY[0])", "true"),
        ("array_distinct(l[1:5])", f"{{1.5,10,{TINY},9}}"),
        ("array_intersect(l, ARRAY[9.00, 0])", "{9}"),
        ("array_remove_all(l[1:5], v)", f"{{10,{TINY},9}}"),
        ("list_position(l, 9.0)", "4"),
        ("array_join(l[1:2], ' ')", "1.50 10"),
        ("array_sum(l[1:2])", "11.5"),
        ("nvl2(v, v, 0.5)", "1.500"),
        ("cast_to_type(v, 1)", "2"),
        ("TRY_CAST('1e-30' AS numeric)", TINY),
        ("to_timestamp_seconds(v * 2)::timestamp", "1970-01-01 00:00:03"),
        ("map(['k'], [v]) = map(['k'], [l[1]])", "true"),
        ("l[v]", "10"),
    ],
)
def test_q98_the_functions_that_postgresql_lacks_take_every_digit(engines, call, expected):
    sql = f"SELECT ({call})::text FROM lists ORDER BY id LIMIT 1"
    found = engines[0].execute(sql).fetchone()[0]
    assert found.replace("1.50,1.5", "1.5,1.50") == expected


@cases(
    long="v RANGE BETWEEN 1e-30 FOLLOWING AND 1e50 FOLLOWING",
    descending="v DESC NULLS LAST RANGE BETWEEN 1e-25 PRECEDING AND 0.125 FOLLOWING",
    close="1e30 + id * 1e-30 RANGE 2e-30 PRECEDING",
    before="v RANGE BETWEEN 100 PRECEDING AND 9 PRECEDING",
    far="price RANGE 1e37 PRECEDING",
    fine="big::numeric(38, 0) * 10000000000000000 RANGE 0.000001 PRECEDING",
    wide="price::numeric(50, 10) RANGE 1 PRECEDING",
)
def test_q90_a_range_is_exact_for_any_numeric(engines, sql):
    assert_same(engines, f"SELECT id, sum(id) OVER (ORDER BY {sql}) FROM amounts")


@cases(
    constant="SELECT id, nullif(1.5, v), nullif(0, v), nullif(100, v * 1.0) FROM amounts",
    column="SELECT id, nullif(price, v), nullif(id, id / 1.0) FROM amounts",
    average="SELECT nullif(max(id), avg(id)) FROM amounts GROUP BY id",
    volatile="SELECT count(nullif(floor(random())::numeric * v, 0)) FROM amounts",
)
def test_q97_nullif_compares_values_and_not_their_zeros(engines, sql):
    assert_same(engines, sql)


@cases(
    quarters="SELECT * FROM generate_series(0, 1, 0.25)",
    down="SELECT array_agg(g) FROM generate_series(1.0, -1, -0.75) g",
    long="SELECT count(*), sum(g) FROM generate_series(1, 3e5) g",
    empty="SELECT * FROM generate_series(1, 0.9, 0.5)",
    null="SELECT * FROM generate_series(1, NULL, 0.5)",
    zero="SELECT * FROM generate_series(1, 2, 0.0)",
    lateral="SELECT id, z.* FROM amounts, generate_series(price, 2, 0.5) WITH ORDINALITY z",
    item="SELECT id, generate_series(1, ceil(price / 10)) FROM amounts",
)
def test_q99_a_series_counts_in_numerics(engines, sql):
    assert_same(engines, sql)


@cases(
    dec="SELECT v::dec, price::dec(4, 1), price::dec(3), ARRAY[v]::dec[] FROM amounts",
    wide="SELECT v::numeric(100, 2), v::numeric(78), v::numeric(70, -39) FROM amounts",
    small="SELECT (price / 1e4)::numeric(3, 5) FROM amounts WHERE price < 99",
    overflow="SELECT price::numeric(3, 5) FROM amounts",
    stored="""CREATE TABLE q100 (a numeric(78), b numeric(100, 2) DEFAULT 1.005, c numeric(3, 5));
        INSERT INTO q100 VALUES (1e77 + 0.5, DEFAULT, 0.001234567), ('2.5', 2.5::float8, NULL);
        CREATE TABLE q100_copy AS SELECT *, b + 1 AS d FROM q100;
        INSERT INTO q100_copy VALUES (0.5, 0.125, 0.000005, 0.125); SELECT * FROM q100_copy""",
    refused="CREATE TABLE q100_small (c numeric(3, 5)); INSERT INTO q100_small VALUES (0.01)",
)
def test_q100_a_numeric_has_any_precision_and_scale(engines, sql):
    assert_same(engines, sql)


@pytest.mark.parametrize("kind", ["CSV", "PARQUET"])
def test_q101_an_external_numeric_has_every_digit(engines, tmp_path, kind):
    texts, path = ["0.50", TINY, HUGE], tmp_path / f"numerics.{kind.lower()}"
    if kind == "CSV":
        path.write_text("\n".join(texts))
    else:
        pq.write_table(pa.table({"v": texts}), path)
    create = f"CREATE EXTERNAL TABLE q101_{kind} (v numeric) STORED AS {kind} LOCATION '{path}'"
    engines[0].execute(create + (" OPTIONS (header false)" if kind == "CSV" else ""))
    engines[0].execute(f"ANALYZE q101_{kind}")
    found = engines[0].execute(f"SELECT v::text FROM q101_{kind} WHERE v > 0").fetchall()
    assert sorted(text for (text,) in found) == sorted(texts)


def test_an_export_is_read_without_the_zeros_that_it_added(engines, tmp_path):
    ours, path = engines[0], tmp_path / "numerics.parquet"
    ours.execute(f"COPY (SELECT v, ARRAY[v] AS vs FROM amounts WHERE id = 1) TO '{path}'")
    ours.execute(f"CREATE EXTERNAL TABLE exported STORED AS PARQUET LOCATION '{path}'")
    ours.execute("ANALYZE exported")
    assert ours.execute("SELECT v::text, vs::text FROM exported").fetchall() == [("1.5", "{1.5}")]


@cases(
    values="SELECT (x + 1)::text FROM amounts, LATERAL (VALUES (v), (big)) z (x)",
    constants="SELECT x * 2 FROM (VALUES (1e-25), (1e20)) z (x)",
    div="SELECT div('5', 2), div(7, sqrt(price)) FROM amounts WHERE price > 0",
    wide="""SELECT coalesce(x, v), greatest(x, v + 0.1), ARRAY[x, v], array_cat(ARRAY[x], ARRAY[v])
        FROM (SELECT big::numeric(76, 0) AS x, v FROM amounts) z""",
    stored="""CREATE TABLE q102 AS SELECT v, big::numeric(76, 0) AS x FROM amounts;
        CREATE TABLE q102_copy AS SELECT * FROM q102; INSERT INTO q102_copy VALUES (0.5, 0.5);
        SELECT x, x > 0.5, x = v, x + 0.5, x IN (v, 0.5), nullif(x, v) FROM q102_copy""",
    quoted="SELECT x::text FROM (VALUES (ARRAY[0.5]), (ARRAY[2]), ('{4.25}')) z (x)",
)
def test_q102_numerics_of_any_lengths_meet(engines, sql):
    assert_same(engines, sql)


@cases(
    billions="SELECT price / 1e9, price / -1e9, price / (1e6 * 1e3), v / 1e20 FROM amounts",
    constants="SELECT 2e-12 / 1e9, 1e-37 + 1e30, 1e3::text, 1.50e1::text, 1.5e2 / 7",
    column="SELECT price / x FROM amounts, (SELECT 1e9 AS x) z",
    tiny="SELECT v / 0.000000000000000000000000000000000001 FROM amounts",
    counts="SELECT count(*) OVER (ORDER BY price RANGE 1e1 PRECEDING) FROM amounts LIMIT 1e2",
)
def test_q103_a_constant_with_an_exponent_is_like_any_other(engines, sql):
    assert_same(engines, sql)


@pytest.mark.parametrize("item", ["$1::numeric(100, 2)", "generate_series(v, $1)"])
def test_a_parameter_beside_these_is_a_numeric(engines, item):
    for connection in engines:
        connection.pgconn.prepare(b"", f"SELECT {item} FROM amounts".encode())
        assert connection.pgconn.describe_prepared(b"").param_type(0) == 1700


@cases(
    places="SELECT round(4.4e131071, -131071) = 4e131071, trunc(5e-16383, 16383) = 5e-16383",
    beyond="SELECT round(v, 20000), round(v, -200000), round(price, -200000) FROM amounts",
    power="SELECT round(((1 - 1.500012345678e-1000) ^ 1.45e1003) * 1e1000)",
    one="SELECT (id / id::numeric) ^ 1e500 FROM amounts",
)
def test_q104_rounding_and_powers_reach_as_far_as_a_numeric(engines, sql):
    assert_same(engines, sql)
