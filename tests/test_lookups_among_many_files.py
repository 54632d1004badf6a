"""A lookup names only those files of a large table that its keys lead to."""

import contextlib
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.client import Client, Result
from harness.cluster import Cluster

FILES, ROWS = 100, 50
#: The items of each order. One has too many to ask for.
ORDERS = {1: [7], 2: [4999, 0, 2500, 0], 3: [None], 4: [10**6], 5: list(range(0, 5000, 100)), 6: []}


def code(item: int | None) -> str | None:
    """Those of ten items agree in as many bytes as a file's bounds have."""
    return None if item is None else f"item number {item:05}"


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    folder = tmp_path_factory.mktemp("many_files")
    lines = [
        {"id": order, "item": item, "code": code(item)}
        for order, items in ORDERS.items()
        for item in items
    ]
    tables = {"orders": [pa.Table.from_pylist(lines)], "items": []}
    for file in range(FILES):
        ids = range(file * ROWS, (file + 1) * ROWS)
        columns = {"id": ids, "code": list(map(code, ids)), "twin": [4999 - it for it in ids]}
        tables["items"].append(pa.table(columns))
    with (
        Cluster(folder / "cluster", [folder], workers=2) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        for name, files in tables.items():
            (folder / name).mkdir()
            for number, rows in enumerate(files):
                pq.write_table(rows, folder / name / f"{number:03}.parquet")
            location = f"{folder / name}/"
            client.execute(f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{location}'")
        client.execute("ANALYZE")
        yield client


def rounds(result: Result) -> int | None:
    """`None` if it went the ordinary way."""
    listed = f"SELECT title FROM system.query_stages WHERE query_id = {result.record.query_id}"
    titles = [title for (title,) in result.client.records(listed)]
    return len(titles) if all(title.startswith("lookup") for title in titles) else None


def found(order: int) -> list[int]:
    return sorted(item for item in ORDERS[order] if item is not None and item < FILES * ROWS)


@pytest.mark.parametrize("key", ["i.id = o.item", "i.code = o.code"])
@pytest.mark.parametrize(("order", "tasks"), [(1, 2), (2, 2), (3, 1), (4, 2), (5, None), (6, 1)])
def test_a_second_round_has_the_files_of_the_keys(client, key, order, tasks):
    result = client.run(f"SELECT i.id FROM orders o JOIN items i ON {key} WHERE o.id = {order}")
    assert sorted(result.rows) == [(item,) for item in found(order)]
    assert (rounds(result), result.record.attempts_retried) == (tasks, 0)


@pytest.mark.parametrize(("key", "tasks"), [("j.code = o.code", 2), ("j.id = i.twin", 3)])
def test_only_keys_that_come_from_such_a_table_take_a_further_round(client, key, tasks):
    result = client.run(
        "SELECT i.id, j.id FROM orders o LEFT JOIN items i ON i.id = o.item"
        f" LEFT JOIN items j ON {key} WHERE o.id = 2"
    )
    pairs = [(item, 4999 - item if "twin" in key else item) for item in found(2)]
    assert (sorted(result.rows), rounds(result)) == (pairs, tasks)
