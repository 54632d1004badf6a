"""What lies beneath a NULL is never read, and no error tells of a row that a view hides."""

import datetime

import duckdb
import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster
from tests.bugs import known_issue
from tests.bugs.test_security import SETUP, SMALL, ada, grant_view, root

__all__ = ["ada", "root"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    allowed = [tmp_path_factory.getbasetemp()]
    with Cluster(tmp_path_factory.mktemp("hidden"), allowed, **SMALL) as cluster:
        with cluster.connect() as first:
            first.execute("CREATE TABLE shown AS SELECT 'open' AS team")
            first.execute(SETUP)
        yield cluster


def outcome(connection, sql):
    try:
        return connection.execute(sql).fetchall()
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def make_external(root, path, columns=""):
    root.execute(f"""CREATE OR REPLACE EXTERNAL TABLE outside {columns}
        STORED AS {path.suffix[1:]} LOCATION '{path}'""")


ZIP = pa.struct([pa.field("zip", pa.int32(), nullable=False)])
PLACES = [None, {"zip": 7}, None, {"zip": 8}]
REQUIRED_FIELDS = {
    "(c).zip": pa.array(PLACES, ZIP),
    "c.zip": pa.array([it and {**it, "untyped": None} for it in PLACES]),
    "c.site.zip": pa.array(
        [it and {"site": it} for it in PLACES], pa.struct([pa.field("site", ZIP, nullable=False)])
    ),
    "(c[1]).zip": pa.array([[it] for it in PLACES], pa.list_(ZIP)),
    "(c['k']).zip": pa.array([{"k": it} for it in PLACES], pa.map_(pa.string(), ZIP)),
}


def assert_zips(root, field, table):
    zips = outcome(root, f"SELECT {field} FROM {table} ORDER BY id")
    assert zips == [(None,), (7,), (None,), (8,)]
    assert outcome(root, f"SELECT id FROM {table} WHERE {field} = 7") == [(2,)]
    assert outcome(root, f"SELECT count(*) FROM {table} WHERE {field} IS NULL") == [(2,)]


@pytest.mark.parametrize("field", REQUIRED_FIELDS)
def test_sec2_a_required_field_of_a_null_struct_is_null(root, tmp_path, field):
    path = tmp_path / "stops.parquet"
    pq.write_table(pa.table({"id": [1, 2, 3, 4], "c": REQUIRED_FIELDS[field]}), path)
    make_external(root, path)
    assert_zips(root, field, "outside")


@pytest.mark.parametrize(
    "item", ["(c).region", "c['region']", "unnest(c)", "(coalesce(c, c)).region"]
)
def test_sec2_a_reader_gets_no_field_of_a_masked_struct(root, ada, item):
    grant_view(root, "homes", "SELECT id, CASE WHEN id = 2 THEN address END AS c FROM staff")
    got = outcome(ada, f"SELECT {item} FROM homes WHERE id <= 3 ORDER BY id")
    assert got == [(None,), (2,), (None,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT (nullif(named_struct('a', 1), named_struct('a', 1))).a",
        "SELECT (nullif(map(['a'], [1]), map(['a'], [1])))['a']",
        """WITH r AS MATERIALIZED
                (SELECT i, named_struct('a', i) s FROM generate_series(1, 2) g(i)),
            m AS MATERIALIZED (SELECT i, CASE WHEN i = 1 THEN s END AS s FROM r)
        SELECT max((s).a) FILTER (WHERE i = 2) FROM m""",
    ],
)
def test_sec2_nor_has_a_null_struct_fields_in_a_query_of_no_table(root, sql):
    assert outcome(root, sql) == [(None,)]


@pytest.mark.parametrize("item", ["m['pay']", "(map_extract(m, 'pay'))[1]", "(map_values(m))[1]"])
def test_rev4_a_reader_gets_no_value_of_a_masked_map(root, ada, item):
    root.execute("CREATE OR REPLACE TABLE maps AS SELECT id, map(['pay'], [salary]) m FROM staff")
    grant_view(root, "pays", "SELECT id, CASE WHEN id = 2 THEN m END AS m FROM maps")
    got = outcome(ada, f"SELECT {item} FROM pays WHERE id <= 3 ORDER BY id")
    assert got == [(None,), (2000,), (None,)]


def search(root, ada, view):
    """The outcomes on either side of the hidden row's pay."""
    root.execute("DROP VIEW IF EXISTS searched")
    grant_view(root, "searched", view)
    return [outcome(ada, f"SELECT * FROM searched WHERE pay > {it}") for it in (73518, 73519)]


def search_beside(root, ada, item, kind, odd):
    root.execute(f"""CREATE OR REPLACE TABLE pay (team text, pay int, x {kind});
        INSERT INTO pay VALUES ('open', 100, NULL), ('board', 73519, '{odd}')""")
    view = f"FROM (SELECT team, pay, {item} AS y FROM pay) s WHERE team IN (SELECT team FROM shown)"
    return search(root, ada, f"SELECT * {view}")


@pytest.mark.parametrize(
    "item, kind, odd",
    [
        ("extract(year FROM x)", "date", "infinity"),
        ("extract(epoch FROM x)", "timestamp", "-infinity"),
        ("date_trunc('year', x)", "timestamp", "4714-11-24 BC"),
        ("round(x)", "numeric", "1e60"),
    ],
)
def test_sec4_an_extreme_value_tells_nothing_of_its_hidden_row(root, ada, item, kind, odd):
    assert search_beside(root, ada, item, kind, odd) == [[], []]


@pytest.mark.parametrize("item", ["x::bigint", "round(x, 1)", "trunc(x, -1)"])
def test_sec5_nor_does_an_error_of_another_class(root, ada, item):
    assert search_beside(root, ada, item, "numeric", "NaN") == [[], []]


@pytest.mark.parametrize("item", ["ceil(x)", "sign(x)", r"team ~ '(a)\1'"])
def test_rev5_nor_does_a_function_that_seldom_fails(root, ada, item):
    assert search_beside(root, ada, item, "numeric", "Infinity") == [[], []]


def test_sec4_nor_does_a_hiding_condition_that_fails_on_infinity(root, ada):
    search_beside(root, ada, "x", "date", "infinity")
    view = "SELECT pay FROM pay WHERE extract(year FROM x) % 4 = 0"
    assert search(root, ada, view) == ["0A000", "0A000"]


@pytest.mark.parametrize("hiding", ["team IN (SELECT team FROM shown)", "x::text = '1'"])
@pytest.mark.parametrize(
    "suffix, declared, usual, odd",
    [
        ("parquet", "int", "'1'", "'n/a'"),
        ("parquet", "varchar(2)", "'1'", "'long'"),
        ("parquet", "int NOT NULL", "1", "NULL"),
        ("parquet", None, "date '2020-01-01'", "date 'infinity'"),
        ("csv", "int", "'1'", "'n/a'"),
    ],
)
def test_n10_nor_does_a_value_that_a_scan_refuses(
    root, ada, tmp_path, hiding, suffix, declared, usual, odd
):
    path = tmp_path / f"pay.{suffix}"
    rows = f"FROM (VALUES ('open', 100, {usual}), ('board', 73519, {odd})) t(team, pay, x)"
    duckdb.sql(f"COPY ({rows}) TO '{path}'")
    make_external(root, path, f"(team text, pay int, x {declared})" if declared else "")
    below, above = search(root, ada, f"SELECT * FROM outside WHERE {hiding}")
    assert below == above


def test_n10_nor_does_a_scan_that_tests_the_readers_conditions_first(root, ada, tmp_path):
    """A scan moves the filters that reject most rows to the front, ahead of the view's own."""
    path, count = tmp_path / "pay.parquet", 100_000
    rows = {
        "team": ["open", "board", "board", "board"] * (count // 4),
        "pay": [100] * (count - 1) + [73519],
        "x": ["1"] * (count - 1) + ["n/a"],
    }
    pq.write_table(pa.table(rows), path)
    make_external(root, path, "(team text, pay int, x int)")
    search(root, ada, "SELECT * FROM outside WHERE team = 'open'")
    guess = "SELECT pay FROM searched WHERE pay < {} AND x = 2"
    assert [outcome(ada, guess.format(it)) for it in (0, 73519, 73520)] == ["42804"] * 3


def test_n10_a_view_that_reads_no_checked_column_still_skips_rows(root, ada, tmp_path):
    path, count = tmp_path / "pay.parquet", 100_000
    rows = {"id": range(count), "team": ["open"] * count, "day": [datetime.date.min] * count}
    pq.write_table(pa.table(rows), path)
    make_external(root, path)
    grant_view(root, "ids", "SELECT id FROM outside WHERE team = 'open'")
    assert outcome(ada, "SELECT id FROM ids WHERE id = 7") == [(7,)]
    [(query,)] = outcome(root, "SELECT max(query_id) FROM system.queries")
    steps = f"SELECT max(output_rows) FROM system.query_steps WHERE query_id = {query}"
    assert outcome(root, steps)[0][0] < 1000


def test_n10_a_view_of_a_table_with_times_still_skips_rows(root, ada, tmp_path):
    path, ids = tmp_path / "pay.parquet", np.arange(100_000, dtype="int32")
    times = {"day": pa.array(ids, pa.date32()), "at": ids.astype("datetime64[ns]")}
    pq.write_table(pa.table({"id": ids} | times), path, row_group_size=500)
    make_external(root, path)
    grant_view(root, "ids", "SELECT * FROM outside WHERE id <> 3")
    assert outcome(ada, "SELECT id FROM ids WHERE id = 7 AND day > at") == [(7,)]
    [(query,)] = outcome(root, "SELECT max(query_id) FROM system.queries")
    steps = f"SELECT max(output_rows) FROM system.query_steps WHERE query_id = {query}"
    assert outcome(root, steps)[0][0] < 1000


#: In each, `{}` is a pay that the reader guesses.
GUESSES = [
    "SELECT x FROM searched WHERE pay = {}",
    "SELECT x FROM searched WHERE pay IN (100, {}) LIMIT 1",
    "SELECT count(x) FROM searched JOIN (VALUES ({})) v(pay) USING (pay)",
    "SELECT count(*) FROM searched WHERE pay = {} AND x IS NOT NULL",
    """WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT pay FROM r, searched
        WHERE pay = {} AND x::text <> '') SELECT * FROM r""",
    """SELECT x FROM (VALUES ({})) v(guess),
        LATERAL (SELECT x FROM searched WHERE pay >= guess ORDER BY pay LIMIT 1) first""",
    "SELECT x FROM (VALUES ({})) v(guess) JOIN searched ON pay BETWEEN guess AND guess + 1",
    "SELECT x FROM (VALUES ({})) v(guess) ASOF JOIN searched ON guess <= pay",
]


def guessed(root, ada, view="SELECT * FROM outside WHERE team IN (SELECT team FROM shown)"):
    """All outcomes of right and of wrong guesses."""
    search(root, ada, view)
    return {str(outcome(ada, sql.format(pay))) for sql in GUESSES for pay in (73519, 73520)}


@pytest.mark.parametrize(
    "odd",
    [
        "'infinity'::timestamp_ns",
        "'-infinity'::timestamp_ns",
        "'infinity'::timestamp_ms",
        "'-infinity'::timestamp_ms",
        "'infinity'::timestamptz",
        "'-infinity'::date",
        "['infinity'::date]",
    ],
)
def test_sec10_nor_does_an_infinity_in_any_unit(root, ada, tmp_path, odd):
    rows = f"FROM (VALUES ('open', 100, NULL), ('board', 73519, {odd})) t(team, pay, x)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/pay.parquet' (PARTITION_BY pay)")
    make_external(root, tmp_path / "pay.parquet")
    assert guessed(root, ada) == {"0A000"}
    assert outcome(ada, "SELECT pay FROM searched") == [(100,)]
    masking = "SELECT pay, CASE WHEN team = 'open' THEN x END AS x FROM outside"
    assert guessed(root, ada, masking) == {"0A000"}
    assert "0A000" not in guessed(root, ada, "SELECT * FROM outside WHERE pay < 1000")


@pytest.mark.parametrize("mask", ["max(x) FILTER (WHERE team = 'open')", "bool_or(x IS NULL)"])
def test_sec14_nor_does_one_that_is_masked_without_a_case(root, ada, tmp_path, mask):
    rows = "FROM (VALUES ('open', 100, NULL), ('board', 73519, date 'infinity')) t(team, pay, x)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/pay.parquet' (PARTITION_BY pay)")
    make_external(root, tmp_path / "pay.parquet")
    assert guessed(root, ada, f"SELECT pay, {mask} AS x FROM outside GROUP BY pay") == {"0A000"}


def test_sec14_nor_do_replacements_that_multiply(root, ada):
    item = "replace(" * 4 + "x" + f", 'a', '{'a' * 16}')" * 4
    below, above = search_beside(root, ada, item, "text", "a" * 100_000)
    assert below == above


def search_layers(root, ada, item, layers, length=100_000, part="a"):
    """The same, where each of several subqueries computes `x` anew from a long hidden text."""
    hidden = f"repeat('{part}', {length})"
    root.execute(f"""CREATE OR REPLACE TABLE pay AS SELECT * FROM
        (VALUES ('open', 100, 'b'), ('board', 73519, {hidden})) v (team, pay, x)""")
    rows = "pay"
    for _ in range(layers):
        rows = f"(SELECT team, pay, {item} AS x FROM {rows}) s"
    return search(root, ada, f"SELECT * FROM {rows} WHERE team IN (SELECT team FROM shown)")


@pytest.mark.parametrize(
    "item, layers",
    [
        (f"replace(replace(x, 'a', '{'a' * 16}'), 'a', '{'a' * 16}')", 1),
        (f"replace(x, 'a', '{'a' * 16}')", 4),
        ("x || x || x || x", 5),
        ("concat(x, x, x, x)", 5),
        ("format('%90000000s', nullif(x, 'b'))", 1),
    ],
)
def test_sec16_nor_does_any_other_way_to_grow(root, ada, item, layers):
    below, above = search_layers(root, ada, f"CASE WHEN x <> 'b' THEN {item} END", layers)
    assert below == above


@pytest.mark.parametrize(
    "item, layers",
    [
        ("quote_literal(x)", 6),
        ("format('%L', x)", 6),
        ("regexp_replace(x, '', 'b', 'g')", 5),
        ("ARRAY[x]::text", 7),
        ("string_to_array(x, NULL)::text", 3),
    ],
)
def test_sec18_nor_do_escapes(root, ada, item, layers):
    item = f"CASE WHEN x <> 'b' THEN {item} END"
    below, above = search_layers(root, ada, item, layers, 200_000, "a''\\")
    assert below == above


@known_issue("a huge hidden text that a view doubles can be searched for", fails_with="'53200' ==")
def test_sec16_nor_does_a_text_that_nearly_fills_a_row(root, ada):
    below, above = search_layers(root, ada, "x || x || x || x", 1, 3_900_000)
    assert below == above


def test_sec15_nor_does_an_entry_of_a_dictionary_that_no_read_row_has(root, ada, tmp_path):
    ids = np.arange(100_000)
    pay, days = np.full(len(ids), 100), (ids % 50).astype("int32")
    days[100], pay[49_999] = 2**31 - 1, 73519
    rows = pa.table({"id": ids, "pay": pay, "x": pa.array(days, pa.date32())})
    pq.write_table(rows, tmp_path / "pay.parquet", write_page_index=True)
    make_external(root, tmp_path / "pay.parquet")
    search(root, ada, "SELECT * FROM outside WHERE id >= 50000")
    for guess in 73518, 73519:
        assert (
            outcome(ada, f"SELECT * FROM searched WHERE pay > {guess} AND x > '1970-01-05'") == []
        )


@pytest.mark.parametrize(
    "odd, kind, state",
    [
        (-1, pa.time64("us"), "22008"),
        (86_400_001, pa.time32("ms"), "22008"),
        (-(10**16), pa.timestamp("us", "UTC"), "0A000"),
    ],
)
def test_sec10_nor_does_a_time_outside_the_day_or_the_calendar(
    root, ada, tmp_path, odd, kind, state
):
    rows = {"team": ["open", "board"], "pay": [100, 73519], "x": pa.array([0, odd], kind)}
    rows = pa.table(rows, metadata={"org.apache.spark.version": "2.4.8"})
    pq.write_table(rows, tmp_path / "pay.parquet", row_group_size=1)
    make_external(root, tmp_path / "pay.parquet")
    assert guessed(root, ada) == {state}


@pytest.mark.parametrize(
    "item",
    [
        "repeat('*', x)",
        "array_repeat(1, x)",
        "lpad(team, x)",
        "range(x)",
        "repeat(x::text, 100000000)",
    ],
)
def test_sec5_nor_does_a_value_that_would_be_too_large(root, ada, item):
    below, above = search_beside(root, ada, item, "int", "999999999")
    assert below == above


@pytest.mark.parametrize(
    "suffix, columns",
    [("parquet", ""), ("parquet", "(id bigint, at timestamp, pay bigint)"), ("csv", "")],
)
def test_sec11_a_view_of_files_may_be_larger_than_the_disks(tmp_path, suffix, columns):
    path, ids = tmp_path / f"pay.{suffix}", np.arange(200_000)
    at, pay = np.random.default_rng(0).integers(0, 2**56, (2, len(ids)))
    rows = pa.table({"id": ids, "at": pa.array(at, pa.timestamp("us")), "pay": pay})
    (pyarrow.csv.write_csv if suffix == "csv" else pq.write_table)(rows, path)
    with Cluster(tmp_path / "cluster", [tmp_path], **SMALL | {"disk": "4MiB"}) as cluster:
        with cluster.connect() as first:
            make_external(first, path, columns)
            first.execute(f"""CREATE VIEW v AS
                SELECT id, at, pay * n AS pay FROM outside, generate_series(1, 100) g(n)
                WHERE id <> 3;
                {SETUP}; GRANT SELECT ON v TO ada""")
        with cluster.connect(user="ada", password="ada") as ada:
            assert len(ada.execute("SELECT * FROM v WHERE id = 7").fetchall()) == 100
            assert outcome(ada, "SELECT count(at), count(pay) FROM v") == [(19_999_900,) * 2]


@known_issue("a reader's CASE does not guard a column of a view", fails_with="22012")
def test_sql35_a_readers_case_guards_a_column_that_can_fail(root, ada):
    root.execute("""CREATE OR REPLACE TABLE parts AS
        SELECT * FROM (VALUES ('open', 5), ('open', 0)) v (team, qty)""")
    grant_view(root, "shares", "SELECT qty, 10 / qty AS share FROM parts WHERE team = 'open'")
    rows = ada.execute("SELECT CASE WHEN qty > 0 THEN share END FROM shares ORDER BY qty")
    assert rows.fetchall() == [(None,), (2,)]
