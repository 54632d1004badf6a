"""A window's giant partition is divided into ranges, which many workers compute at once."""

import re

import pytest

from harness import datasets, paths
from harness.cluster import Cluster
from harness.database import Database

DATA = paths.ROOT / "tests" / "tables" / "hot_keys.sql"


@pytest.fixture(scope="module")
def parcels(tmp_path_factory):
    data = datasets.from_script(DATA)
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [data.folder], workers=4, slots=4) as cluster,
        Database(cluster, data) as database,
    ):
        yield database


def as_it_ran(database: Database, sql: str, **settings) -> str:
    lines = database.client.run(f"EXPLAIN ANALYZE {sql}", **settings).rows
    return "\n".join(line for (line,) in lines)


PARTITIONS = ["PARTITION BY parcel", "PARTITION BY parcel, id % 100 = 0", ""]
#: The order of ties changes none of these results. Ticks have many ties, and ids none.
BY_TICK = "rank(), dense_rank(), count(*), sum(weight), min(note), max(weight)"
BY_ID = """row_number(), lag(weight), lead(note, 3, 'none'), lag(id, 40), rank(),
    sum(weight) FILTER (WHERE leg = 1)"""
WINDOWS = [
    ("ORDER BY tick", BY_TICK),
    ("ORDER BY nullif(tick % 50, 3) DESC NULLS FIRST, note", BY_TICK),
    ("ORDER BY tick DESC, id", BY_ID),
    (
        "ORDER BY tick, id ROWS UNBOUNDED PRECEDING",
        "sum(id), count(weight), bool_and(weight < 599)",
    ),
    (
        "ORDER BY tick, id ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING",
        "sum(weight), first_value(note)",
    ),
    ("ORDER BY tick", "percent_rank(), cume_dist(), rank()"),
    ("ORDER BY tick, id", "ntile(7), ntile(250000), lag(weight)"),
]


def window_query(window: str, calls: str) -> str:
    calls = re.split(r"(?<=\)),\s+", calls)
    results = ", ".join(f"{call} OVER ({window}) AS w{n}" for n, call in enumerate(calls))
    return f"SELECT * FROM (SELECT id, {results} FROM events) t WHERE id % 5 = 0"


@pytest.mark.parametrize("partition", PARTITIONS)
@pytest.mark.parametrize(("order", "calls"), WINDOWS)
def test_a_giant_partition_is_divided(parcels, partition, order, calls):
    sql = window_query(f"{partition} {order}", calls)
    parcels.check(sql)
    assert "in ranges" in as_it_ran(parcels, sql)


@pytest.mark.parametrize("partition", PARTITIONS)
def test_the_totals_of_a_giant_partition_are_joined_to_its_rows(parcels, partition):
    calls = "count(*), avg(weight), max(note), sum(tick * 0.25::float8) FILTER (WHERE leg = 1)"
    sql = window_query(partition, calls).replace("id % 5 = 0", "id % 500 = 0")
    parcels.check(sql)
    assert "Join" in as_it_ran(parcels, sql)


def test_ties_at_the_edges_of_ranges_give_each_row_one_successor(parcels):
    sql = """SELECT count(DISTINCT before), count(DISTINCT after), count(before), count(after)
        FROM (SELECT lag(id) OVER (ORDER BY tick % 100) AS before,
            lead(id) OVER (ORDER BY tick % 100) AS after
        FROM events) t"""
    parcels.check(sql)
    assert "in ranges" in as_it_ran(parcels, sql)


@pytest.mark.parametrize("partition", PARTITIONS)
def test_a_divided_window_goes_on_after_pivots_of_a_join_above_it(parcels, partition):
    window = f"OVER ({partition} ORDER BY tick, id)"
    sql = f"""SELECT p.kind, count(*), sum(n * (e.id % 7)), sum(before * (e.id % 5))
    FROM parcels p JOIN (
        SELECT id, row_number() {window} AS n, lag(id) {window} AS before FROM events
    ) e ON e.id = p.id GROUP BY 1"""
    for seed in range(1, 7):
        parcels.check(sql, pivot_chaos=seed)


@pytest.mark.parametrize("limit", ["", "LIMIT 10"])
def test_a_window_over_all_rows_leaves_them_in_its_order(parcels, limit):
    rows = parcels.client.run(f"SELECT row_number() OVER (ORDER BY tick) FROM events {limit}").rows
    assert rows == [(n + 1,) for n in range(10 if limit else 600_000)]
