"""A join that repeats what a sum adds up is told of, whichever plan runs it."""

import re
import subprocess

import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster

TABLES = """
    CREATE TABLE orders AS SELECT i AS id, i % 50 AS customer, i % 3 AS currency, 10 + i % 7 AS fee,
        DATE '2024-01-01' + (i % 90)::int AS day FROM generate_series(1, 3000) g(i);
    CREATE TABLE lines AS SELECT i / 4 AS order_id, i % 4 AS place, i % 200 AS item,
        1 + i % 5 AS units, DATE '2024-06-01' + (i % 9)::int AS sent
        FROM generate_series(4, 12003) g(i);
    CREATE TABLE items AS SELECT i AS id, 'item ' || i AS name, i / 40 AS kind, 3 + i % 11 AS price
        FROM generate_series(0, 199) g(i);
    CREATE TABLE rates AS SELECT i AS currency, 1 + i / 10.0 AS rate
        FROM generate_series(0, 2) g(i);
    CREATE TABLE contracts AS SELECT i % 50 AS customer, i / 50 = 0 AS is_current, i / 50 AS year
        FROM generate_series(0, 799) g(i);
    CREATE TABLE customers AS SELECT i AS id, 100 * i AS credit FROM generate_series(0, 49) g(i)
        UNION ALL SELECT 7, 700;
    ANALYZE
"""
LINES = "orders o JOIN lines l ON l.order_id = o.id"
ITEMS = f"{LINES} JOIN items i ON i.id = l.item"
CONTRACTS = "orders o JOIN contracts c USING (customer)"
DOUBLE = [
    f"SELECT sum(fee) FROM {CONTRACTS}",
    f"SELECT sum(fee::real) FROM {CONTRACTS}",
    f"SELECT avg(fee) FROM {CONTRACTS} WHERE c.year < 3",
    f"SELECT o.currency, sum(fee), sum(units) FROM {LINES} GROUP BY 1",
    f"SELECT sum(fee), count(DISTINCT o.id) FROM {LINES}",
    f"SELECT sum(units + fee) FROM {LINES}",
    f"SELECT sum(CASE WHEN is_current THEN 0 ELSE fee END) FROM {CONTRACTS}",
    f"SELECT i.kind, sum(fee) FROM {ITEMS} GROUP BY 1",
    f"SELECT sum(fee * rate) FROM {LINES} JOIN rates USING (currency)",
    "SELECT sum(fee) FROM orders o LEFT JOIN lines l ON l.order_id = o.id",
    "SELECT sum(fee) FROM lines l LEFT JOIN orders o ON l.order_id = o.id",
    "SELECT sum(fee) FROM orders o JOIN customers c ON c.id = o.customer",
    "SELECT sum(fee) FROM orders o JOIN contracts c ON c.year BETWEEN o.currency AND 4",
    f"SELECT sum(fee) FROM {LINES} WHERE o.id = 5",
    f"WITH t AS (SELECT fee * 2 AS gross FROM {LINES}) SELECT sum(gross) FROM t",
    """SELECT sum(fees) FROM (SELECT customer, sum(fee) AS fees FROM orders GROUP BY 1) t
        JOIN contracts USING (customer)""",
]
SINGLE = [
    f"SELECT sum(units), max(fee), count(fee), sum(DISTINCT fee) FROM {LINES}",
    f"SELECT sum(units * price), sum(units * fee) FROM {ITEMS}",
    "SELECT sum(fee * rate) FROM orders JOIN rates USING (currency)",
    f"SELECT sum(fee) FROM {CONTRACTS} WHERE is_current",
    f"SELECT c.year, sum(fee) FROM {CONTRACTS} GROUP BY 1",
    f"SELECT i.name, sum(fee) FROM {ITEMS} GROUP BY 1",
    f"SELECT sum(fee) FROM {ITEMS} WHERE i.id % 4 = 0",
    f"SELECT sum(fee) FILTER (WHERE place = 0), sum(units) FROM {LINES}",
    f"SELECT sum(CASE WHEN fee > 12 THEN 1 ELSE 0 END), avg(sent - day) FROM {LINES}",
    f"SELECT sum(fee) FROM (SELECT DISTINCT o.id, fee FROM {LINES}) t",
    f"""SELECT sum(fee) FROM (SELECT fee, row_number() OVER (PARTITION BY o.id ORDER BY place) AS n
        FROM {LINES}) t WHERE n = 1""",
    f"""SELECT sum(fee::float8 / n) FROM {LINES}
        JOIN (SELECT order_id, count(*) AS n FROM lines GROUP BY 1) t ON t.order_id = o.id""",
    "SELECT sum(fee) FROM orders o WHERE EXISTS (SELECT FROM lines WHERE order_id = o.id)",
    "SELECT a.id, sum(b.price) FROM items a JOIN items b ON b.id <= a.id GROUP BY 1",
    "SELECT id, (SELECT sum(fee) FROM orders WHERE customer < i.kind) FROM items i",
    """SELECT t.fees, c.year FROM (SELECT customer, sum(fee) AS fees FROM orders GROUP BY 1) t
        JOIN contracts c USING (customer)""",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, slots=1) as cluster:
        with cluster.connect() as first:
            first.execute(TABLES)
        yield cluster


def warnings_of(connection: psycopg.Connection, sql: str) -> list[str]:
    told = []
    note = lambda notice: told.append(notice.message_primary)  # noqa: E731
    connection.add_notice_handler(note)
    connection.execute(sql)
    connection.remove_notice_handler(note)
    return told


@pytest.mark.parametrize("strategy", ["auto", "shuffle"])
def test_only_the_sums_that_count_rows_twice_warn(cluster, strategy):
    with cluster.connect() as connection:
        connection.execute(f"SET pivotwell.join_strategy = {strategy}")
        assert [sql for sql in DOUBLE if not warnings_of(connection, sql)] == []
        assert [(sql, it) for sql in SINGLE if (it := warnings_of(connection, sql))] == []


def test_the_warning_names_the_join_and_the_factor_and_stays_in_the_history(cluster):
    with cluster.connect() as connection:
        [told] = warnings_of(connection, DOUBLE[0])
        assert told == (
            "the sum of fee counts rows more than once: "
            "join j1 on o.customer = c.customer repeats them about 16.0 times"
        )
        last = "SELECT kind, message FROM system.query_warnings ORDER BY query_id DESC LIMIT 1"
        assert connection.execute(last).fetchall() == [("double_counting", told)]
    shell = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "-c", DOUBLE[0]]
    assert f"WARNING: {told}" in subprocess.run(shell, capture_output=True, text=True).stderr


def test_repeats_are_found_where_a_side_is_grouped_before_the_join(cluster):
    sql = """SELECT sum(a.i) FROM generate_series(1, 300000) a(i)
        JOIN generate_series(1, 200000) b(i) ON a.i % 2 = b.i % 2"""
    with cluster.connect() as connection:
        [told] = warnings_of(connection, sql)
        # Each row has 100,000 copies. A task sees only those that its own slice makes.
        slices = 100_000 / float(re.search(r"about ([\d.]+) times", told)[1])
        assert round(slices, 3) in range(1, 11)


def test_the_setting_makes_it_an_error_or_turns_it_off(cluster):
    with cluster.connect() as connection:
        connection.execute("SET pivotwell.double_counting = error")
        for sql in [DOUBLE[0], f"CREATE TABLE never AS {DOUBLE[0]}", f"{DOUBLE[0]} WHERE o.id = 5"]:
            with pytest.raises(psycopg.errors.CardinalityViolation, match="more than once"):
                connection.execute(sql)
        assert connection.execute("SELECT to_regclass('never')").fetchone() == (None,)
        connection.execute(SINGLE[0])
        connection.execute("SET pivotwell.double_counting = off")
        assert warnings_of(connection, DOUBLE[0]) == []
