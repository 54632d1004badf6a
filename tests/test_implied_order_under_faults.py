"""The implied orders of rows that spill, while pivots are forced and a worker is killed."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, wait_until
from tests.test_implied_order import WRAPPERS, rows_of

COUNT = 40_000
DOWN = f"generate_series({COUNT}, 1, -1)"
TABLES = f"""
CREATE TABLE depots AS SELECT n AS depot, -n AS place FROM generate_series(1, {COUNT}) n;
CREATE TABLE routes AS SELECT array_agg(n ORDER BY n DESC) AS calls,
    array_agg(n ORDER BY n DESC) FILTER (WHERE n % 1000 = 0) AS tops FROM {DOWN} n
"""
#: Each counts down in its column `n`.
SOURCES = {
    "sorted": "SELECT depot AS n, place FROM depots ORDER BY place",
    "sorted by a hidden key": "SELECT depot AS n FROM depots ORDER BY -place DESC",
    "values": f"""SELECT generate_series(top, top - 999, -1) AS n
        FROM (VALUES {", ".join(f"({it})" for it in range(COUNT, 0, -1000))}) v (top)
        WHERE top IN (SELECT depot FROM depots)""",
    "array": "SELECT unnest(ARRAY(SELECT depot FROM depots ORDER BY place)) AS n",
    "series": f"SELECT n FROM {DOWN} n",
    "column": "SELECT unnest(calls) AS n FROM routes",
    "column in from": """SELECT generate_series(top, top - 999, -1) AS n
        FROM routes, unnest(tops) top""",
    "split": "SELECT string_to_table(array_to_string(calls, ' '), ' ')::int AS n FROM routes",
    "rounds": """WITH RECURSIVE r (top) AS (SELECT max(depot) FROM depots
            UNION ALL SELECT top - 10000 FROM r WHERE top > 10000)
        SELECT generate_series(top, top - 9999, -1) AS n FROM r""",
}
WIDE = "(SELECT n, repeat(md5(n::text), 50) AS wide FROM ({rows}) narrow) r"
#: Each has a gap for the order.
READERS = {
    "client": "SELECT n FROM ({rows}) r {order}",
    "limit": f"SELECT n, md5(wide) FROM (SELECT * FROM {WIDE} {{order}} OFFSET {COUNT - 900}) l",
    "aggregate": "SELECT n % 2, array_agg(n {order}) FROM ({rows}) r GROUP BY 1 ORDER BY 1",
    "window": f"""SELECT n, md5(lag(wide) OVER (PARTITION BY n > 9 {{order}})) FROM {WIDE}
        ORDER BY n""",
}
NAME = "implied"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, workers=3, memory="192MiB") as cluster:
        with cluster.connect() as db:
            db.execute(TABLES)
        yield cluster


def latest(db) -> tuple[int, int, int]:
    sql = f"""SELECT query_id, bytes_shuffled, bytes_spilled FROM system.queries
        WHERE application_name = '{NAME}' ORDER BY 1 DESC LIMIT 1"""
    return db.execute(sql).fetchone() or (0, 0, 0)


def check(cluster, rows: str, reader: str, turn: int) -> None:
    """A worker is killed as soon as the query has stored some rows."""
    implied, told = (READERS[reader].format(rows=rows, order=it) for it in ("", "ORDER BY n DESC"))
    with (
        cluster.connect() as db,
        cluster.connect(application_name=NAME) as struck,
        ThreadPoolExecutor(1) as pool,
    ):
        expected, before = rows_of(struck, told), latest(db)[0]
        if reader == "window":
            wait_until(lambda: latest(db)[2], "a sign that so many rows spill")
        struck.execute(f"SET pivotwell.pivot_chaos = {1 + turn}")
        answer = pool.submit(rows_of, struck, implied)

        def has_stored_rows() -> bool:
            query, shuffled, _ = latest(db)
            return answer.done() or (query > before and shuffled > 0)

        wait_until(has_stored_rows, "the first rows")
        victim = cluster.workers[turn % 3]
        victim.kill()
        assert answer.result() == expected, implied
    wait_until(lambda: cluster.active_workers() == 2, "the loss")
    cluster.restart(victim)
    wait_until(lambda: cluster.active_workers() == 3, "the worker")


@pytest.mark.parametrize(("first", "source"), list(enumerate(SOURCES.values())), ids=SOURCES)
def test_each_reader_sees_the_order_through_some_wrapper(cluster, first, source):
    for turn, reader in enumerate(READERS, first):
        check(cluster, WRAPPERS[turn % len(WRAPPERS)].format(source), reader, turn)


@pytest.mark.long
@pytest.mark.parametrize("wrapper", range(len(WRAPPERS)))
@pytest.mark.parametrize("source", SOURCES.values(), ids=SOURCES)
def test_each_reader_sees_the_order_through_each_wrapper(cluster, source, wrapper):
    for turn, reader in enumerate(READERS, wrapper):
        check(cluster, WRAPPERS[wrapper].format(source), reader, turn)
