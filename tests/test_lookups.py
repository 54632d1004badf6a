"""A small lookup runs as one task, and goes the ordinary way if it turns out large."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import disks
from harness.client import Client, Result
from harness.cluster import Cluster

ORDERS, HOT = 1_200_000, 7
#: Each order has two lines, but the hot one has 50,000 more. Every tenth has no customer.
TABLES = f"""
    CREATE TABLE customers AS
        SELECT v AS id, 'customer ' || v AS name FROM generate_series(0, 9999) g(v);
    CREATE TABLE orders AS
        SELECT v AS id, CASE WHEN v % 10 > 0 THEN v % 10000 END AS customer
        FROM generate_series(1, {ORDERS}) g(v);
    CREATE TABLE lines AS
        SELECT v / 2 AS order_id, v % 2 AS part FROM generate_series(2, {2 * ORDERS + 1}) g(v);
    INSERT INTO lines SELECT {HOT}, v FROM generate_series(2, 50001) g(v)"""
LOOKUP = """
    SELECT o.id, c.name, l.part FROM lines l
    JOIN orders o ON o.id = l.order_id LEFT JOIN customers c ON c.id = o.customer
    WHERE o.id = {} ORDER BY l.part"""


def expected(order: int) -> list[tuple]:
    name = f"customer {order % 10000}" if order % 10 else None
    parts = 50_002 if order == HOT else 2 if order <= ORDERS else 0
    return [(order, name, part) for part in range(parts)]


@contextlib.contextmanager
def shop(folder) -> Iterator[tuple[Cluster, Client]]:
    with Cluster(folder, workers=3) as cluster, contextlib.closing(Client(cluster)) as client:
        client.execute(TABLES)
        client.execute("ANALYZE")
        yield cluster, client


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    with shop(tmp_path_factory.mktemp("lookups")) as (_, client):
        yield client


def stages(result: Result) -> list[str]:
    listed = f"SELECT title FROM system.query_stages WHERE query_id = {result.record.query_id}"
    titles = result.client.records(f"{listed} ORDER BY stage")
    return [title.removesuffix(", result") for (title,) in titles]


@pytest.mark.parametrize("order", [1, 600_010, ORDERS, ORDERS + 1])
def test_a_lookup_of_three_tables_is_one_task(client, order):
    result = client.run(LOOKUP.format(order))
    assert (result.rows, stages(result)) == (expected(order), ["lookup"])
    staged = client.run(LOOKUP.format(order), single_task="off")
    assert staged.rows == expected(order) and "lookup" not in stages(staged)


def test_false_statistics_do_not_keep_it_from_being_one_task(client):
    client.execute("ALTER TABLE lines SET (row_count = 3)")
    client.execute("ALTER TABLE customers SET (row_count = 900000000)")
    try:
        result = client.run(LOOKUP.format(4321))
        assert (result.rows, stages(result)) == (expected(4321), ["lookup"])
    finally:
        client.execute("ANALYZE")


def test_a_hot_key_goes_the_ordinary_way_with_each_row_once(client):
    result = client.run(LOOKUP.format(HOT))
    assert result.rows == expected(HOT)
    assert stages(result)[0] == "lookup" and len(stages(result)) > 2
    assert result.record.attempts_retried == 0


def test_a_key_by_which_no_rows_can_be_skipped_is_not_tried_as_one_task(client):
    sql = "SELECT count(*) FROM customers c JOIN orders o ON o.customer = c.id WHERE c.id = 11"
    result = client.run(sql)
    assert result.rows == [(ORDERS // 10_000,)] and "lookup" not in stages(result)


def test_a_lookup_raises_the_errors_of_its_own_rows_only(client):
    sql = """SELECT 1 / (c.id - 5) FROM orders o JOIN customers c ON c.id = o.customer
             WHERE o.id = {}"""
    assert client.run(sql.format(6)).rows == [(1,)]
    with pytest.raises(psycopg.errors.DivisionByZero):
        client.run(sql.format(5))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_lookups_stay_exact_through_a_workers_fault(tmp_path, fault):
    with shop(tmp_path) as (cluster, _), ThreadPoolExecutor(4) as pool:
        disks.wait_until_whole(cluster, 60)

        def look_up(number: int) -> None:
            with cluster.connect(user=f"user_{number}") as connection:
                for turn in range(60):
                    if (number, turn) == (0, 20):
                        getattr(cluster.workers[0], fault)()
                    order = HOT if turn % 20 == number else 1 + (turn * 4 + number) * 4999
                    assert connection.execute(LOOKUP.format(order)).fetchall() == expected(order)

        try:
            list(pool.map(look_up, range(4)))
        finally:
            if fault == "pause":
                cluster.workers[0].resume()
