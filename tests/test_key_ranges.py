"""Keys that are too many for a runtime filter still drop the rows outside their range."""

import duckdb
import pytest

from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet

ROWS = 300_000
#: Each key grows with a number below 20,000.
KEYS = {
    "whole": "n - 18000",
    "small": "(n - 18000)::smallint",
    "day": "DATE '1920-01-01' + n::int",
    "moment": "TIMESTAMP '1969-12-31 19:00' + INTERVAL (n) SECOND",
    "amount": "((n - 18000) / 100)::decimal(30, 2)",
    "word": "lpad(n::text, 6, '0')",
    "measure": "(n - 18000)::double",
}
#: No side may be broadcast, or be sent as a filter.
SETTINGS = {"broadcast_limit": "1KiB"}


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ranges")
    keys = ", ".join(f"{value} AS {name}" for name, value in KEYS.items())
    tables = {
        "owners": "SELECT i AS n, i BETWEEN 17000 AND 18999 AS chosen FROM range(20000) t(i)",
        "parcels": f"SELECT nullif(i * 7919 % 20000, 17500) AS n, i FROM range({ROWS}) t(i)",
    }
    for name, rows in tables.items():
        (folder / name).mkdir()
        duckdb.execute(f"COPY (SELECT *, {keys} FROM ({rows})) TO '{folder}/{name}/all.parquet'")
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [folder]) as cluster,
        Database(cluster, DataSet(folder)) as database,
    ):
        yield database


def joined(key: str, kind: str = "") -> str:
    return (
        f"SELECT count(*), count(o.n), sum(p.i) FROM parcels p {kind} JOIN"
        f" (SELECT * FROM owners WHERE chosen) o ON o.{key} = p.{key}"
    )


@pytest.mark.parametrize("key", ["whole", "small", "day", "moment", "amount"])
def test_only_rows_within_the_range_are_shuffled(database, key):
    ranged, whole = (
        database.check(joined(key), adaptive=adaptive, **SETTINGS).record.bytes_shuffled
        for adaptive in ("on", "off")
    )
    assert ranged < whole / 4


@pytest.mark.parametrize("key", KEYS)
def test_every_kind_of_join_keeps_its_answer(database, key):
    for kind in ("", "LEFT", "RIGHT", "FULL"):
        database.check(joined(key, kind), **SETTINGS)
    chosen = f"(SELECT {key} FROM owners WHERE chosen)"
    matches = f"EXISTS (SELECT 1 FROM owners o WHERE chosen AND o.{key} = p.{key})"
    groups = f"(SELECT {key}, sum(i) AS i FROM parcels GROUP BY {key})"
    for rows in ("parcels", groups):
        for test in (f"{key} IN {chosen}", f"{key} NOT IN {chosen}", matches, f"NOT {matches}"):
            database.check(f"SELECT count(*), sum(i) FROM {rows} p WHERE {test}", **SETTINGS)


@pytest.mark.parametrize(
    ("chosen", "filtered"), [("i + 0 < 20000", "key range on"), ("i % 60 = 0", "runtime filter on")]
)
def test_many_keys_that_fill_their_range_are_not_sent(database, chosen, filtered):
    query = (
        f"SELECT count(*) FROM parcels p JOIN (SELECT * FROM parcels WHERE {chosen}) o ON o.i = p.i"
    )
    settings = {"join_strategy": "shuffle", "join_order": "written"}
    database.check(query, **settings)
    assert filtered in str(database.client.run(f"EXPLAIN ANALYZE {query}", **settings).rows)


@pytest.mark.parametrize(("kind", "kept"), [("", 0.1), ("LEFT", 1)])
def test_a_row_without_a_key_is_shuffled_only_if_its_join_keeps_it(database, kind, kept):
    parcels = "(SELECT i, CASE WHEN i % 10 = 0 THEN n END AS n FROM parcels)"
    query = f"SELECT count(*), sum(p.i) FROM {parcels} p {kind} JOIN owners o ON o.n = p.n"
    stored, all_rows = (
        database.check(query, adaptive=adaptive, **SETTINGS).record.bytes_shuffled
        for adaptive in ("on", "off")
    )
    assert kept - 0.05 < stored / all_rows < kept + 0.1
