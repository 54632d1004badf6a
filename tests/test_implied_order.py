"""Whatever reads rows that have an order of their own gives what it gives when told that order."""

import itertools

import pytest

from harness.cluster import Cluster

STOPS = [30, 4, 17, 9, 22, 8, 27, 2, 13]
ROWS = ", ".join(f"({stop})" for stop in STOPS)
TABLES = f"""
CREATE TABLE depots AS SELECT n AS depot, array_position(ARRAY{STOPS}, n) AS place
    FROM generate_series(1, 30) n;
CREATE TABLE routes AS SELECT * FROM (VALUES (1, ARRAY{STOPS}), (2, NULL)) v (id, calls)
"""
#: Each has the `STOPS` as its column `n`.
SOURCES = {
    "sql3 sorted": "SELECT depot AS n, place FROM depots WHERE place > 0 ORDER BY place",
    "sorted by a hidden key": "SELECT depot AS n FROM depots WHERE place > 0 ORDER BY -place DESC",
    "sql4 values": f"SELECT * FROM (VALUES {ROWS}) v (n)",
    "sql4 array": f"SELECT unnest(ARRAY{STOPS}) AS n",
    "sql4 series": f"SELECT (ARRAY{STOPS})[i] AS n FROM generate_series(1, 9) i",
    "sql9 column": "SELECT unnest(calls) AS n FROM routes",
    "sql9 subscripts": "SELECT calls[generate_series(1, cardinality(calls))] AS n FROM routes",
    "sql9 split": """SELECT string_to_table(array_to_string(calls, ' '), ' ')::int AS n
        FROM routes""",
}
WRAPPERS = [
    "{}",
    "SELECT n FROM ({}) s WHERE EXISTS (SELECT FROM depots WHERE depot = n)",
    "SELECT (SELECT depot FROM depots WHERE depot = n) AS n FROM ({}) s",
    "SELECT n FROM (SELECT n, row_number() OVER () AS i FROM ({}) s) w WHERE i > 0",
    "SELECT * FROM (WITH once AS MATERIALIZED ({}) SELECT n FROM once) s",
]
PLACE = f"ORDER BY array_position(ARRAY{STOPS}, n)"
#: Each has a gap for that order.
READERS = [
    "SELECT n FROM ({rows}) r {order}",
    "SELECT n FROM ({rows}) r {order} LIMIT 3 OFFSET 1",
    "SELECT n % 2, array_agg(n {order}) FROM ({rows}) r GROUP BY 1 ORDER BY 1",
    "SELECT n, lag(n) OVER (PARTITION BY n % 2 {order}) FROM ({rows}) r ORDER BY n",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, memory="256MiB") as cluster:
        with cluster.connect() as db:
            db.execute(TABLES)
        yield cluster


@pytest.fixture
def db(cluster):
    with cluster.connect() as db:
        yield db


def rows_of(db, sql: str) -> list[tuple]:
    return db.execute(sql).fetchall()


@pytest.mark.parametrize("source", SOURCES.values(), ids=SOURCES)
def test_every_reader_sees_the_order_through_any_two_wrappers(db, source):
    for chaos, (inner, outer) in enumerate(itertools.permutations(WRAPPERS, 2)):
        db.execute(f"SET pivotwell.pivot_chaos = {chaos % 3}")
        rows = outer.format(inner.format(source))
        for reader in READERS:
            implied, told = (reader.format(rows=rows, order=order) for order in ("", PLACE))
            assert rows_of(db, implied) == rows_of(db, told), implied


def test_sql3_a_limit_takes_the_first_numbered_rows(db):
    rows = WRAPPERS[1].format(WRAPPERS[3].format(SOURCES["sql3 sorted"]))
    assert rows_of(db, f"{rows} LIMIT 3") == [(30,), (4,), (17,)]


def test_sql4_a_materialized_series_is_numbered_in_order(db):
    sql = """WITH slots AS MATERIALIZED (SELECT n FROM generate_series(1, 900000) n)
        SELECT count(*) FROM (SELECT n, row_number() OVER () AS i FROM slots) q WHERE n <> i"""
    assert rows_of(db, sql) == [(0,)]


@pytest.mark.parametrize(
    "legs",
    ["(SELECT id, unnest(legs) AS leg FROM trips) q", "trips, unnest(legs) leg"],
    ids=["item", "lateral"],
)
def test_sql9_the_legs_of_each_trip_stay_together_and_in_order(db, legs):
    """Many trips have equal legs, and there are too many for a window to hold."""
    items = ", ".join(f"{100 * n} + id % {97 - n}" for n in range(7))
    db.execute(f"""CREATE TABLE IF NOT EXISTS trips AS
        SELECT id, ARRAY[{items}] AS legs FROM generate_series(1, 600000) id""")
    for window in ("PARTITION BY id", ""):
        numbered = f"SELECT leg, row_number() OVER ({window}) - 1 AS n FROM {legs}"
        assert rows_of(db, f"SELECT count(*) FROM ({numbered}) r WHERE leg / 100 <> n % 7") == [
            (0,)
        ]


@pytest.mark.parametrize(
    "rows",
    [
        "(SELECT unnest(ARRAY[30, 4]) AS n FROM routes) q",
        "(SELECT ARRAY[30, 4] AS two FROM routes) q, unnest(two) n",
        "routes, unnest(ARRAY[id]) m, unnest(ARRAY[30, 4 + m - id]) n",
    ],
)
def test_sql9_equal_lists_are_not_mixed(db, rows):
    sql = f"SELECT array_agg((SELECT depot FROM depots WHERE depot = n)) FROM {rows}"
    assert rows_of(db, sql) == [([30, 4, 30, 4],)]


def test_sql9_a_correlated_subquery_keeps_the_order_of_a_column(db):
    sql = """SELECT ARRAY(SELECT unnest(calls) FROM routes WHERE id <= depot)
        FROM depots WHERE depot < 3"""
    assert rows_of(db, sql) == [(STOPS,)] * 2


@pytest.mark.parametrize(
    "frame",
    [
        "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
        "RANGE UNBOUNDED PRECEDING",
        "RANGE CURRENT ROW",
        "ORDER BY 1",
    ],
)
def test_sql10_a_frame_of_peers_sees_the_order(db, frame):
    sql = f"""SELECT DISTINCT first_value(n) OVER w, last_value(n) OVER w, nth_value(n, 2) OVER w,
        array_agg(n) OVER w FROM ({SOURCES["sql3 sorted"]}) s WINDOW w AS ({frame})"""
    assert rows_of(db, sql) == [(30, 13, 4, STOPS)]


def test_n51_each_group_of_a_series_is_collected_in_its_order(db):
    sql = "SELECT g % 3, array_agg(g) FROM generate_series(200000, 1, -1) g GROUP BY 1"
    in_order = [items == sorted(items, reverse=True) for _, items in rows_of(db, sql)]
    assert in_order == [True] * 3


@pytest.mark.parametrize("chaos", range(3))
@pytest.mark.parametrize("first, step", [(1, 1), (0, -3), (2**40, 1)])
def test_n7_a_long_series_is_read_in_order(db, chaos, first, step):
    db.execute(f"SET pivotwell.pivot_chaos = {chaos}")
    numbers = range(first, first + 3_000_000 * step, step)
    expected = [(it,) for it in numbers if it % 1009 == 0]
    sql = f"SELECT g FROM generate_series({first}, {{}}, {step}) g WHERE g % 1009 = 0"
    assert rows_of(db, sql.format(numbers[-1])) == expected
    for last in (numbers[-1], first + 10**12 * step):
        assert rows_of(db, sql.format(last) + " LIMIT 3") == expected[:3]
        assert rows_of(db, sql.format(last) + " LIMIT 3 OFFSET 2000") == expected[2000:2003]


def test_sql23_a_materialized_query_stores_items_without_their_list(tmp_path):
    sql = """WITH once AS MATERIALIZED (SELECT generate_series(n, 30000) AS n FROM one)
        SELECT max(n) FROM once"""
    small = Cluster(tmp_path, workers=2, memory="192MiB", disk="64MiB")
    with small as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE one AS SELECT 1 AS n")
        assert rows_of(db, sql) == [(30_000,)]
