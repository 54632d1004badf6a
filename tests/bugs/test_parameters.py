"""Parameters, bound in every way, against a real PostgreSQL."""

import asyncio
import contextlib
import datetime as dt
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import asyncpg
import psycopg
import pyarrow
import pyarrow.parquet
import pytest

from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.bugs import known_issue

TABLE = """
CREATE TABLE r (id INT, small SMALLINT, big BIGINT, kg REAL, km FLOAT8, price NUMERIC(10, 2),
    name TEXT, day DATE, at TIMESTAMP, span INTERVAL, ok BOOLEAN, raw BYTEA, tags TEXT[]);
INSERT INTO r VALUES
    (1, 1, 10, 0.1, 1.5, 9.99, 'a', '2020-01-02', '2020-01-02 03:00', '1 day', true, 'x', '{a}'),
    (2, 2, 20, 5, 2.5, 0.5, 'bc', '2020-01-02', '2020-01-02 15:00', '2 hours', false, 'y', '{b}'),
    (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
"""
NOON = "2020-01-02 12:00"
#: Each has the parameters' types that PostgreSQL gives it, and its rows.
PLACES = [
    ("SELECT coalesce(small, $1), coalesce($2, at) FROM r", "7", NOON),
    ("SELECT CASE WHEN id = 1 THEN big ELSE $1 END FROM r", "7"),
    ("SELECT CASE id WHEN $1 THEN $2 ELSE day END FROM r", "1", "2021-01-01"),
    ("SELECT CASE WHEN $1 THEN id END FROM r", "t"),
    ("SELECT greatest(id, $1), least($2, km), nullif(day, $3) FROM r", "2", "2", "2020-01-02"),
    ("SELECT id FROM r UNION SELECT $1", "7"),
    ("SELECT $1 UNION ALL SELECT at FROM r", NOON),
    ("SELECT ARRAY[id, $1] FROM r", "7"),
    ("SELECT id FROM r WHERE id IN ($1, $2) OR day BETWEEN $3 AND $3", "1", "3", "2021-01-01"),
    ("SELECT id FROM r WHERE id = ANY($1) AND name <> ALL($2)", "{1,2}", "{a}"),
    ("SELECT id FROM r WHERE $1 = ANY(tags)", "a"),
    ("SELECT id FROM r WHERE $1 IN (SELECT big FROM r)", "10"),
    ("SELECT id FROM r WHERE $1 AND NOT $2", "t", "f"),
    ("SELECT id FROM r WHERE $1", "t"),
    ("SELECT id FROM r WHERE ok = $1 OR raw = $2 OR span > $3", "t", "y", "3 days"),
    ("SELECT id FROM r ORDER BY id LIMIT $1 OFFSET $2", "1", "1"),
    ("SELECT id / $1, big * $2, km - $3, id % $4 FROM r", "2", "3", "0.25", "2"),
    ("SELECT id FROM r WHERE price * $1 > $2", "1.005", "10.03"),
    ("SELECT at + $1, at - $2, day - $3, span * $4 FROM r", "1 day", NOON, "2020-01-01", "1.5"),
    ("SELECT name || $1, tags || $2, raw || $3 FROM r", "z", "{y,z}", "z"),
    ("SELECT id FROM r WHERE name LIKE $1", "b%"),
    ("SELECT id FROM r GROUP BY id HAVING sum(kg) > $1", "0.1"),
    ("SELECT id FROM r GROUP BY id HAVING avg(id) > $1 AND count(*) = $2", "1.5", "1"),
    ("SELECT id FROM r WHERE id / 2 = $1 OR big / 3.0 > $2", "1", "3.3"),
    ("SELECT id + $1, count(*) FROM r GROUP BY id + $1", "1"),
    ("SELECT lag(id, 1, $1) OVER (ORDER BY id) FROM r", "0"),
    ("SELECT id FROM r WHERE at >= $1 AND day = $1::date", NOON),
    ("SELECT id FROM r WHERE day = $1::date AND at >= $1", NOON),
    ("WITH l AS (SELECT * FROM r WHERE at >= $1) SELECT id FROM l WHERE day = $1::date", NOON),
    ("SELECT id, $1::date FROM (SELECT * FROM r WHERE at >= $1) l", NOON),
    ("SELECT id, $1::date FROM r WHERE at >= $1", NOON),
    ("SELECT id FROM r WHERE EXISTS (SELECT FROM r s WHERE s.id = r.id + $1)", "1"),
    ("SELECT a.id FROM r a JOIN r b ON a.id = b.id + $1 AND b.at < $2", "1", NOON),
    ("SELECT id FROM r WHERE $1::int IS NULL OR id = $1", "2"),
    ("SELECT $1, $2::numeric, ($3::text)", "x", "1.50", "abc"),
    ("SELECT id FROM r INTERSECT SELECT $1", "1"),
    ("VALUES (1, $1), ($2, DATE '2020-01-01')", "2021-01-01", "2"),
    ("SELECT g, round(1.25, $2) FROM generate_series(1, $1) s(g) WHERE g < $3", "3", "1", "3"),
    ("SELECT id FROM r WHERE tags @> $1", "{a}"),
    ("SELECT upper($1), length($2), sqrt($3)", "x", "abc", "4"),
    ("SELECT id FROM r WHERE date_trunc($1, at) = $2", "day", "2020-01-02"),
]
#: The same for places that the planner cannot look into while they hold a placeholder.
CLOSED_PLACES = [
    ("SELECT id FROM r GROUP BY id HAVING avg(id) * $1 > 2", "1.5"),
    ("SELECT (avg(id) * $1)::numeric(5, 1) AS n FROM r", "1.5"),
    (
        "SELECT lag(id, $1) OVER w, nth_value(id, $2) OVER w FROM r WINDOW w AS (ORDER BY id)",
        "2",
        "2",
    ),
    ("SELECT ntile($1) OVER (ORDER BY id) FROM r", "2"),
    ("SELECT percentile_cont($1) WITHIN GROUP (ORDER BY id) FROM r", "0.5"),
    ("SELECT g FROM generate_series($1::int, $2 + 1) s(g)", "1", "2"),
    ("SELECT substring(name FROM $1), to_timestamp($2) FROM r", "b.", "1.5"),
    ("SELECT abs($1), bool_and($2), sha256($3) FROM r", "-1.5", "t", "x"),
    ("SELECT array_append(ARRAY[day], $1), array_prepend(id, $2) FROM r", "2021-01-01", "{7}"),
    ("SELECT a.id FROM r a JOIN r b ON $1 WHERE $2 IS NOT FALSE", "t", "t"),
    ("SELECT id FROM r WHERE ($1, $2) IN (SELECT id, day FROM r)", "1", "2020-01-02"),
    ("SELECT '{\"a\": 1}'::jsonb #>> $1", "{a}"),
    ("SELECT id FROM r WHERE $1 BETWEEN day AND at", NOON),
]
#: And for those in which the parser takes no expression.
CONSTANTS = [
    (
        "SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN $1 PRECEDING AND $2 FOLLOWING) FROM r",
        "1",
        "0",
    ),
    ("SELECT sum(id) OVER (ORDER BY at RANGE $1 PRECEDING) FROM r", "12 hours"),
    ("SELECT sum(id) OVER w FROM r WINDOW w AS (ORDER BY km RANGE $1 PRECEDING)", "1.25"),
    ("SELECT sum(id) OVER (ORDER BY day GROUPS $1 PRECEDING) FROM r WHERE id > $2", "1", "1"),
    ("SELECT sum(id) OVER (ORDER BY id RANGE $1::INTEGER PRECEDING) FROM r", "1"),
    ("SELECT id FROM r WHERE name LIKE $1 ESCAPE $2", "#b%", "#"),
]
EDGES = {
    "int2": ["-32768", "32767"],
    "int4": ["-2147483648", "825373492"],
    "int8": ["-9223372036854775808", "9007199254740993"],
    "float4": ["0.1", "-0", "NaN", "1e-45", "-Infinity"],
    "float8": ["0.1", "5e-324", "1.7976931348623157e308", "Infinity"],
    "numeric(38, 30)": ["1.23456789012345678901E-7", "-0.5", "0E-40", "12e+2"],
    "numeric(20, 0)": ["9007199254740993E+1", "1E+19", "+.5e1"],
    "varchar(3)": ["abc  ", "é😀é", ""],
    "char(3)": ["a", "abc ", ""],
    "text": ["$1", "a\r\nb", "", "a'b\\c", "{b,c}", "NULL", "ü"],
    "bytea": ["\\x", "\\x5c783431", "\\x00ff"],
    "boolean": ["t", "f"],
    "date": ["4713-01-01 BC", "5874897-12-31", "0044-03-15 BC", "9999-12-31"],
    "time": ["00:00", "24:00:00", "23:59:59.999999"],
    "timestamp": ["1969-12-31 23:59:59.999999", "0001-01-01", "4713-01-01 BC", "290000-01-01"],
    "timestamptz": ["2020-06-01 12:00:00.000001+05:30", "0001-01-01 00:00+14"],
    "interval": ["-1 mon 2 days -00:00:00.000001", "178000000 years", "3000000 hours"],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    "json": ['{"a": 1,  "a":2}', "null"],
    "jsonb": ['{"a": [1, null]}', "12345678901234567890123"],
    "int8[]": ["{9223372036854775807,1}"],
    "float8[]": ["{0.1,NaN,-0,-Infinity}"],
    "numeric(10, 2)[]": ["{1.005,2}"],
    "boolean[]": ["{t,f,NULL}"],
    "date[]": ["{2020-01-01,NULL}"],
    "timestamptz[]": ['{"2020-01-01 10:00+02"}'],
    "uuid[]": ["{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}"],
    "int4[]": ["{}", "{1,NULL}", "{NULL}"],
    "text[]": ['{"",NULL,"a, b"}'],
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder / "cluster", allow=[folder], workers=2, memory="512MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def both(cluster):
    """Ours, and then PostgreSQL."""
    with (
        contextlib.closing(Postgres(timezone="UTC")) as server,
        psycopg.connect(server.url, autocommit=True, client_encoding="utf8") as postgres,
        cluster.connect() as ours,
    ):
        for connection in (ours, postgres):
            connection.execute(TABLE)
        yield ours, postgres


def rows_of(result) -> list | str:
    if error := result.error_message:
        return error.decode()
    cells = range(result.nfields)
    rows = [[result.get_value(row, at) for at in cells] for row in range(result.ntuples)]
    return [[result.fname(at) for at in cells], *sorted(rows, key=repr)]


@pytest.mark.parametrize("case", PLACES, ids=[case[0] for case in PLACES])
def test_k7_k9_k19_a_parameter_has_the_type_of_its_place(both, case):
    check_place(both, case)


@pytest.mark.parametrize("case", CLOSED_PLACES, ids=[case[0] for case in CLOSED_PLACES])
def test_k45_a_parameter_has_its_type_as_any_argument(both, case):
    check_place(both, case)


@pytest.mark.parametrize("case", CONSTANTS, ids=[case[0] for case in CONSTANTS])
def test_k46_a_parameter_can_be_an_offset_or_an_escape(both, case):
    check_place(both, case)


@pytest.mark.parametrize(("offset", "state"), [(None, "22004"), (-1, "22013")])
def test_k46_a_bound_offset_is_checked(both, offset, state):
    for connection in both:
        with pytest.raises(psycopg.Error) as raised:
            connection.execute("SELECT sum(id) OVER (ROWS %s PRECEDING) FROM r", [offset])
        assert raised.value.sqlstate == state


def test_k54_a_cast_types_a_parameter_in_a_query_of_what_we_never_have(both):
    sql = b"SELECT generate_subscripts(indkey, $1::INTEGER) FROM pg_index WHERE $2::bool"
    for connection in both:
        connection.pgconn.prepare(b"", sql)
        described = connection.pgconn.describe_prepared(b"")
        assert [described.param_type(at) for at in range(2)] == [23, 16]


@pytest.mark.parametrize(
    "case",
    [
        ("SELECT array_cat($1, tags), array_cat(ARRAY[day], $2) FROM r", "{z}", "{2021-01-01}"),
        ("SELECT +$1", "1.5"),
        ("SELECT date($1)", "2020-01-02 23:00-05"),
        ("SELECT g FROM generate_series($1::timestamp, $2, $3) g", NOON, "2020-01-03", "6 hours"),
        ("SELECT percentile_disc($1::float8[]) WITHIN GROUP (ORDER BY id) FROM r", "{0.5,1}"),
    ],
    ids=repr,
)
def test_k56_a_parameter_has_its_type_in_the_rarest_places(both, case):
    check_place(both, case)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT $1 || $2",
        "SELECT at::time || $1, $2 || ok FROM r",
        "SELECT array_cat($1, $2 || tags) FROM r",
    ],
)
def test_k56_a_null_of_no_type_can_be_appended(both, sql):
    ours, expected = (rows_of(it.pgconn.exec_params(sql.encode(), [None, None])) for it in both)
    assert ours == expected


def test_k56_a_parameter_is_not_appended_to_jsonb_as_text(both):
    for connection in both:
        connection.pgconn.prepare(b"", b"SELECT '[1]'::jsonb || $1")
    ours, expected = (it.pgconn.describe_prepared(b"") for it in both)
    assert (ours.param_type(0), ours.ftype(0)) == (expected.param_type(0), expected.ftype(0))


def test_k57_an_array_of_two_dimensions_can_be_bound(both):
    assert both[0].execute("SELECT cardinality(%s)", [[[1, 2], [3, 4]]]).fetchall() == [(4,)]


@pytest.mark.parametrize(
    "case",
    [
        ("SELECT $1::int[], cardinality($1), array_dims($1)", "{{1,2},{3,NULL}}"),
        ("SELECT id FROM r WHERE id = ANY($1)", "{{{1}},{{3}}}"),
        ("SELECT unnest($1::text[])", '{{a,NULL},{"{",","}}'),
        ("SELECT $1::bytea[], $2::date[]", "{{a},{b}}", "{{NULL},{2020-01-01}}"),
    ],
    ids=repr,
)
def test_k57_an_array_of_several_dimensions_is_that_of_its_constant(both, case):
    sql, *texts = (it.encode() for it in case)
    link = both[1].pgconn
    link.prepare(b"", sql)
    oids = [link.describe_prepared(b"").param_type(at) for at in range(len(texts))]
    binaries = [
        link.exec_params(b"SELECT $1", [text], [oid], result_format=1).get_value(0, 0)
        for text, oid in zip(texts, oids, strict=True)
    ]
    for values, form in [(texts, 0), (binaries, 1)]:
        for types in (None, oids):
            bound = (sql, values, types, [form] * len(values))
            ours, expected = (rows_of(it.pgconn.exec_params(*bound, form)) for it in both)
            assert ours == expected, bound


def test_k57_lists_that_differ_in_length_have_no_binary_form(both):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        both[0].execute("SELECT [[1], [2, 3], []]", binary=True)


def test_k57_an_array_of_two_dimensions_is_stored(both):
    for connection in both:
        connection.execute("DROP TABLE IF EXISTS e; CREATE TABLE e (n INT, x INT[][])")
        for n, text in enumerate([b"{{1,2},{3,4}}", b"{}", None]):
            sql = f"INSERT INTO e VALUES ({n}, $1)".encode()
            assert not connection.pgconn.exec_params(sql, [text], [1007]).error_message
    stored, expected = (rows_of(it.pgconn.exec_(b"SELECT * FROM e")) for it in both)
    assert stored == expected


@pytest.mark.parametrize("text", ["{{1},{2,3}}", "{{1},2}", "{{{{{{{1}}}}}}}"])
def test_k57_an_array_whose_dimensions_disagree_is_refused(both, text):
    for connection in both:
        assert connection.pgconn.exec_params(b"SELECT $1", [text.encode()], [1007]).error_message


@pytest.mark.parametrize(
    "case",
    [
        ("SELECT at >= $1 AND at < $1 + interval '1 hour' FROM r", "2020-01-02 02:30"),
        ("SELECT id FROM r WHERE at >= $1 AND at < $1 + $2 AND id < $3", NOON, "1 day", "3"),
        ("SELECT id FROM r WHERE cardinality($1::int[]) > 0 AND id <= array_length($1, 1)", "{7}"),
        ("SELECT tags = $1, unnest($1) FROM r", "{a}"),
        ("SELECT id FROM r WHERE at >= $1 AND $2 > $1", NOON, "2020-1-3"),
    ],
    ids=repr,
)
def test_k58_a_later_use_of_a_parameter_has_the_type_of_its_first(both, case):
    check_place(both, case)


@pytest.mark.parametrize("column", ["day", "at", "at::timestamptz"])
@pytest.mark.parametrize("value", ["infinity", "-infinity"])
def test_k59_a_date_or_a_time_is_compared_with_infinity(both, column, value):
    tests = "{0} < $1, $1 <= {0}, {0} = $1, $1 <> {0}, {0} > $1::timestamp, $1 IS NULL, "
    tests += "{0} BETWEEN $1 AND '2021-01-01', {0} NOT BETWEEN '2020-01-01' AND $1"
    check_place(both, (f"SELECT id, {tests.format(column)} FROM r", value), in_sql=False)


def test_k59_asyncpg_sends_the_ends_of_time_as_an_open_range(cluster, both):
    async def count():
        connection = await asyncpg.connect(cluster.url)
        ends = [dt.date.min, dt.date.max, dt.datetime.min, dt.datetime.max]
        try:
            await connection.execute("CREATE TABLE k59 (day date)")
            await connection.execute("INSERT INTO k59 VALUES ($1)", dt.date.max)
            stored = await connection.fetchrow("SELECT day, day::text FROM k59")
            assert tuple(stored) == (dt.date.max, "infinity")
            sql = "SELECT count(*) FROM r WHERE day BETWEEN $1 AND $2 AND at > $3 AND at < $4"
            return await connection.fetchval(sql, *ends)
        finally:
            await connection.close()

    assert asyncio.run(count()) == 2


@pytest.mark.parametrize(
    "case",
    [
        ("SELECT power(price, $1), power($2, price), div($3, $4) FROM r", "2", "4", "7.5", "2"),
        ("SELECT gcd(price, $1), lcm($2, price) FROM r", "0.25", "1.5"),
        (
            "SELECT $1 = ANY(l), array_position(l, $2), array_remove(l, $3) "
            "FROM (SELECT ARRAY[avg(id)] AS l FROM r) s",
            "2",
            "2.0",
            "1.5",
        ),
    ],
    ids=repr,
)
def test_k60_a_parameter_beside_a_numeric_argument_is_one(both, case):
    check_place(both, case)


def check_place(both, case: tuple[str, ...], in_sql: bool = True) -> None:
    sql, *values = (it.encode() for it in case)

    def outcomes(link) -> dict:
        link.exec_(b"DEALLOCATE ALL")
        link.prepare(b"described", sql)
        described = link.describe_prepared(b"described")
        link.exec_(b"PREPARE written AS " + sql)
        return {
            "types": [described.param_type(at) for at in range(described.nparams)],
            "described": rows_of(link.exec_prepared(b"described", values)),
            "at once": rows_of(link.exec_params(sql, values)),
            "in SQL": in_sql
            and rows_of(link.exec_(b"EXECUTE written('" + b"', '".join(values) + b"')")),
        }

    ours, expected = (outcomes(connection.pgconn) for connection in both)
    assert ours == expected


@pytest.mark.parametrize("name", EDGES)
def test_k6_k26_an_edge_value_is_stored_as_it_was_sent(both, name):
    ours, postgres = both
    sent = []
    for text in (it.encode() for it in EDGES[name]):
        binary = postgres.pgconn.exec_params(f"SELECT $1::{name}".encode(), [text], result_format=1)
        for oid in (0, binary.ftype(0)):
            sent += [(text, oid, 0), (binary.get_value(0, 0), oid, 1)]
    for connection in both:
        connection.execute(f"DROP TABLE IF EXISTS e; CREATE TABLE e (n INT, x {name})")
        for n, (value, oid, form) in enumerate(sent):
            sql = f"INSERT INTO e {'VALUES ({}, $1)' if n % 3 else 'SELECT {}, $1'}".format(n)
            result = connection.pgconn.exec_params(sql.encode(), [value], [oid], [form])
            assert not result.error_message, (sql, value, oid, form)
    stored, expected = (rows_of(it.pgconn.exec_(b"SELECT * FROM e")) for it in both)
    assert stored == expected
    for value, oid, form in sent:
        sql, bound = f"SELECT $1::{name} AS x".encode(), ([value], [oid], [form])
        for shown in (0, 1):
            echo, expected = (rows_of(it.pgconn.exec_params(sql, *bound, shown)) for it in both)
            assert echo == expected, (value, oid, form, shown)


def test_k6_a_number_that_no_decimal_holds_is_not_rounded_unasked(both):
    ours, tiny = both[0], Decimal("1E-400")
    assert ours.execute("SELECT %s = 0, %s", [tiny, tiny]).fetchall() == [(False, tiny)]
    assert ours.execute("SELECT %s::numeric(5, 2)", [tiny]).fetchall() == [(0,)]


def test_k7_a_text_that_is_declared_is_one_item_of_an_array(both):
    sql = b"SELECT ARRAY['a'] || $1, $1 || tags FROM r WHERE id = 1"
    ours, expected = (rows_of(it.pgconn.exec_params(sql, [b"{b,c}"], [25])) for it in both)
    assert ours == expected


@pytest.mark.parametrize(
    "sql",
    [
        "PREPARE p(char(2), numeric(3, 1)) AS SELECT length($1), $2; EXECUTE p('abcd', 1.25)",
        "PREPARE p(float8) AS SELECT $1 = $1 FROM r; EXECUTE p(random())",
        "PREPARE p AS SELECT id / $1 FROM r; EXECUTE p(1.5 + 0.25)",
        "PREPARE p(int[], bytea, date) AS SELECT $1, $2, $3; EXECUTE p(ARRAY[1], 'a', NULL)",
        "PREPARE p(interval, jsonb) AS SELECT $1, $2 -> 'a'; EXECUTE p('1 mon', '{\"a\": 1}')",
    ],
)
def test_k9_an_argument_is_computed_once_and_keeps_its_value(both, sql):
    ours, expected = (rows_of(it.pgconn.exec_(f"DEALLOCATE ALL; {sql}".encode())) for it in both)
    assert ours == expected


def test_k8_nanoseconds_are_kept_or_refused(cluster, both):
    nanos, path = [-3_678_901_234, -3_678_902_000, 1_000_000_001], cluster.folder / "ns.parquet"
    at = pyarrow.array(nanos, pyarrow.timestamp("ns"))
    pyarrow.parquet.write_table(pyarrow.table({"id": [0, 1, 2], "at": at}), path)
    both[0].execute(f"CREATE EXTERNAL TABLE ns STORED AS PARQUET LOCATION '{path}'")
    sql, url = "SELECT id FROM ns WHERE at = {}", f"grpc://{cluster.addresses['flight']}"
    assert both[0].execute(sql.format("%s"), ["1970-01-01 00:00:01.000000001"]).fetchall() == [(2,)]
    with adbc.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        for row in range(len(at)):
            cursor.execute(sql.format("?"), pyarrow.record_batch({"p": at[row : row + 1]}))
            assert cursor.fetchall() == [(row,)]
        fine = pyarrow.record_batch({"p": pyarrow.array([1], pyarrow.time64("ns"))})
        with pytest.raises(adbc.Error, match="finer than microseconds"):
            cursor.execute("SELECT ?", fine)


@pytest.mark.parametrize(
    "kind, value",
    [
        ("numeric", "NaN"),
        ("date", "infinity"),
        ("timestamp", "-infinity"),
    ],
)
def test_k62_every_value_of_postgres_can_be_stored(both, kind, value):
    for connection in reversed(both):
        connection.execute(f"DROP TABLE IF EXISTS k62; CREATE TABLE k62 (x {kind})")
        connection.execute("INSERT INTO k62 VALUES (%s)", [value])
    ours, expected = (rows_of(it.pgconn.exec_(b"SELECT x FROM k62")) for it in both)
    assert ours == expected


@known_issue(
    "a numeric(p, s) cannot be NaN, and timestamps end in 294246, not in 294276",
    fails_with="0A000: .*can be NaN|22008: timestamp out of range",
)
@pytest.mark.parametrize(
    "kind, value", [("numeric(10, 2)", "NaN"), ("timestamp", "294276-12-31 00:00")]
)
def test_k62_so_can_those_for_which_arrow_has_no_room(both, kind, value):
    test_k62_every_value_of_postgres_can_be_stored(both, kind, value)


IN_EACH_SEASON = "SELECT (day + n + time '2:30') AT TIME ZONE %s FROM r, generate_series(0, 800) n"


@pytest.mark.parametrize(
    "sql, value",
    [
        ("SELECT '[1]'::jsonb || %s", "[2]"),
        ("""SELECT %s || '{"a": 1, "bb": 2}'::jsonb""", '{"bb": [3], "c": null}'),
        ("SELECT id::text::jsonb || '{}'::jsonb || %s FROM r", "[[]]"),
        ("SELECT x || x FROM (SELECT '1' AS x UNION SELECT %s::jsonb) z", "{}"),
        ("SELECT at AT TIME ZONE %s FROM r", "24 hours"),
        (IN_EACH_SEASON, "CET-1CEST,M3.5.0,M10.5.0/3"),
        (IN_EACH_SEASON, "<+10>-10<+11>,J280,90/25"),
        (IN_EACH_SEASON, "AAA3BBB1"),
    ],
    ids=["jsonb", "objects", "scalars", "united", "zone", "rules", "southern", "offsets"],
)
def test_k63_two_rare_operands_are_taken(both, sql, value):
    ours, expected = (it.execute(f"{sql} ORDER BY 1", [value]).fetchall() for it in both)
    assert ours == expected


def test_k64_json_typeof_asks_for_json(both):
    for connection in both:
        connection.pgconn.prepare(b"", b"SELECT json_typeof($1)")
    ours, expected = (it.pgconn.describe_prepared(b"").param_type(0) for it in both)
    assert ours == expected
