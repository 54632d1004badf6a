"""What lies beneath a NULL is never read, and no error tells of a row that a view hides."""

import datetime

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster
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


@pytest.mark.parametrize(
    "item", ["repeat('*', x)", "array_repeat(1, x)", "lpad(team, x)", "range(x)"]
)
@pytest.mark.xfail(strict=False, reason="sec5: 53200 tells of a hidden row")
def test_sec5_nor_does_a_value_that_would_be_too_large(root, ada, item):
    below, above = search_beside(root, ada, item, "int", "999999999")
    assert below == above
