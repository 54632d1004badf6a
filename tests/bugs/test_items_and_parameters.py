"""The order of a column's items, and the types of parameters, where several constructs meet."""

import asyncio

import asyncpg
import pytest

from harness.cluster import Cluster

TEXT = 25
TABLES = """
CREATE TABLE depots (id int, name text, code char(4));
INSERT INTO depots SELECT n, 'd' || n, chr(97 + n % 3) FROM generate_series(1, 30) n;
CREATE TABLE trips (trip int, stops int[]);
INSERT INTO trips VALUES (1, ARRAY[3, 6, 1]), (2, ARRAY[9, 2, 5]);
CREATE TABLE ports (city varchar(20), region text, country char(2), agent name);
INSERT INTO ports VALUES ('Hull', NULL, 'GB', 'a');
CREATE VIEW all_ports AS SELECT * FROM ports;
"""


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, memory="256MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def db(small):
    with small.connect() as connection:
        connection.execute(TABLES)
        yield connection


def bound(db, sql, values, types=None):
    result = db.pgconn.exec_params(sql.encode(), [it.encode() for it in values], types)
    assert not result.error_message
    return result


LEGS = "SELECT trip, s, lead(s) OVER (PARTITION BY trip) AS nxt FROM trips, unnest(stops) s"


@pytest.mark.parametrize(
    ("sql", "rows"),
    [
        (
            "SELECT array_agg(nxt) FROM ({}) l GROUP BY trip ORDER BY trip",
            [([6, 1, None],), ([2, 5, None],)],
        ),
        ("WITH l AS MATERIALIZED ({}) SELECT count(nxt) FROM l", [(4,)]),
        ("WITH l AS ({}) SELECT count(*) FROM l a JOIN l b ON a.nxt = b.s", [(4,)]),
    ],
)
def test_sql14_a_window_over_a_columns_items_can_be_read_again(db, sql, rows):
    assert db.execute(sql.format(LEGS)).fetchall() == rows


@pytest.mark.parametrize(
    ("end", "names"), [("", ["d3", "d6", "d1"]), ("LIMIT 1", ["d3"]), ("OFFSET 1", ["d6", "d1"])]
)
def test_sql15_items_in_from_keep_their_order_past_a_subquery(db, end, names):
    sql = f"""SELECT (SELECT name FROM depots WHERE id = s)
        FROM trips, unnest(stops) s WHERE trip = 1 {end}"""
    assert [name for (name,) in db.execute(sql)] == names


def test_sql16_a_guard_holds_in_the_on_of_a_subquery(db):
    sql = """SELECT (SELECT count(*) FROM depots a JOIN depots b
        ON a.id = b.id AND t.trip <> 1 AND b.id = 6 / (t.trip - 1)) FROM trips t ORDER BY trip"""
    assert db.execute(sql).fetchall() == [(0,), (1,)]


@pytest.mark.parametrize(
    "items",
    [
        "SELECT unnest(stops) s FROM (SELECT * FROM trips ORDER BY trip / 10) t",
        "SELECT s FROM (VALUES (0), (1)) d(day) JOIN trips ON trip / 10 = day, unnest(stops) s",
        "SELECT s FROM generate_series(0, 1) d JOIN trips ON trip / 10 = d, unnest(stops) s",
    ],
)
def test_sql17_the_items_of_tied_rows_stay_together(db, items):
    [(joined,)] = db.execute(f"SELECT string_agg(s::text, '') FROM ({items}) i")
    assert joined in ("361925", "925361")


def test_sql18_a_small_text_of_a_columns_items_fits(db):
    db.execute("CREATE TABLE lists AS SELECT n, ARRAY[3, 1, 2] a FROM generate_series(1, 200000) n")
    sql = "SELECT string_agg(v::text, '') = repeat('312', 200000) FROM lists, unnest(a) v"
    assert db.execute(sql).fetchall() == [(True,)]
    sql = """SELECT array_agg(v) FILTER (WHERE n > 1) FROM lists, unnest(a) v
        GROUP BY n > 1 ORDER BY n > 1"""
    assert db.execute(sql).fetchall() == [(None,), ([3, 1, 2] * 199_999,)]


def test_cli19_a_twin_keeps_its_type(db):
    sql = "SELECT code = $1, count(*) FROM depots WHERE name <> $2 GROUP BY ROLLUP (1) ORDER BY 1"
    result = bound(db, sql, ["b ", "b "], [TEXT, TEXT])
    assert (result.get_value(0, 0), result.get_value(0, 1)) == (b"f", b"30")


def test_cli19_a_twin_keeps_its_columns_name(db):
    sql = "SELECT CASE WHEN id > $1 THEN id ELSE $2 END FROM depots GROUP BY ROLLUP (1)"
    assert bound(db, sql, ["0", "0"]).fname(0) == b"case"


@pytest.mark.usefixtures("db")
@pytest.mark.parametrize("condition", ["agent = ANY($1)", "agent::text = ANY($1::name[])"])
def test_cli20_an_announced_array_of_names_can_be_bound(small, condition):
    async def count():
        connection = await asyncpg.connect(small.url)
        try:
            return await connection.fetchval(f"SELECT count(*) FROM ports WHERE {condition}", ["a"])
        finally:
            await connection.close()

    assert asyncio.run(count()) == 1


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {0}, coalesce(region, $1) FROM all_ports GROUP BY {0}, coalesce(region, $1)",
        "SELECT {0}, count(*) FROM all_ports WHERE city <> $1 GROUP BY {0}",
    ],
)
def test_cli22_a_char_column_that_is_not_read_refuses_nothing(db, sql):
    assert bound(db, sql.format("coalesce(city, $1)"), ["n/a"]).get_value(0, 0) == b"Hull"
