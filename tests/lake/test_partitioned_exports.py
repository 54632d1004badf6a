"""`COPY … TO` by partition, and over an earlier export."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
import pyarrow.dataset as ds
import pytest

from harness.client import Client
from tests.lake.conftest import assert_fails, create

DEPOTS = ["Hull", "a/b=c", "50% é", "NULL", "__HIVE_DEFAULT_PARTITION__", ".x.csv", None]


def export(location: str, batch: int, options: str = "PARTITION_BY (k), OVERWRITE") -> str:
    rows = f"SELECT {batch} AS batch, i, (i + {batch}) % 3 + {batch} % 2 AS k"
    return f"COPY ({rows} FROM generate_series(1, 90) g(i)) TO '{location}/' ({options})"


def batches(client: Client, table: str) -> list[tuple[int, int]]:
    return client.run(f"SELECT batch, count(*) FROM {table} GROUP BY batch").rows


def paths_in(lake, location: str) -> list[str]:
    if location.startswith("s3:"):
        return sorted(lake.store.objects(location + "/"))
    return sorted(str(it.relative_to(location)) for it in Path(location).rglob("*") if it.is_file())


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_any_value_names_a_folder_that_others_read_back(lake, client, name, folder, tmp_path, kind):
    values = ", ".join(f"({at}, {it!r})".replace("None", "NULL") for at, it in enumerate(DEPOTS))
    rows = f"""SELECT depot, n, DATE '2026-03-01' + i::int % 2 AS day
        FROM (VALUES {values}) v(n, depot), generate_series(1, 4) g(i)"""
    options = f"FORMAT {kind}, PARTITION_BY (day, depot)" + ", HEADER" * (kind == "csv")
    client.execute(f"COPY ({rows}) TO '{folder.location}/' ({options})")
    paths = paths_in(lake, folder.location)
    assert len(paths) == 1 + 2 * len(DEPOTS) and paths[0] == "_SUCCESS"
    client.execute(create(name, folder.location, kind))
    read = "SELECT n, depot, day FROM {} ORDER BY n, day"
    wanted = client.run(read.format(f"({rows}) r")).rows
    assert client.run(read.format(name)).rows == wanted
    if kind == "parquet" and folder.location == str(tmp_path):
        files = f"read_parquet('{tmp_path}/*/*/*.parquet', hive_partitioning = true)"
        assert duckdb.sql(read.format(files)).fetchall() == wanted
        depots = ds.dataset(tmp_path, partitioning="hive").to_table()["depot"].to_pylist()
        assert set(depots) == set(DEPOTS) - {"__HIVE_DEFAULT_PARTITION__"}


def test_overwrite_replaces_an_export_and_nothing_else(lake, client, name, folder):
    location = folder.location
    client.execute(export(location, 0, "FORMAT parquet"))
    client.execute(create(name, location))
    assert_fails(client, export(location, 1, "PARTITION_BY (k)"), "58P02", "OVERWRITE")
    for batch, options in enumerate(["PARTITION_BY (k), OVERWRITE"] * 2 + ["OVERWRITE"], 1):
        client.execute(export(location, batch, options))
        assert batches(client, name) == [(batch, 90)]
    failing = f"COPY (SELECT *, 1 / (i - 80) AS x FROM {name}) TO '{location}/' (OVERWRITE)"
    assert_fails(client, failing, "22012")
    client.execute(f"COPY (SELECT * FROM {name} WHERE i < 5) TO '{location}/' (OVERWRITE)")
    assert batches(client, name) == [(3, 4)]
    assert len(paths_in(lake, location)) == 2
    folder("k=1/theirs.parquet")
    before = paths_in(lake, location)
    assert_fails(client, export(location, 4), "58P02", "theirs.parquet")
    assert paths_in(lake, location) == before
    for options, state in [("PARTITION_BY (z)", "42703"), ("PARTITION_BY (batch, i, k)", "22023")]:
        assert_fails(client, export(f"{location}/new", 0, options), state)


def test_a_reader_sees_one_export_while_it_is_overwritten(cluster, client, name, folder):
    client.execute(export(folder.location, 0))
    client.execute(create(name, folder.location))

    def overwrite() -> None:
        with contextlib.closing(Client(cluster)) as writer:
            for batch in range(1, 9):
                writer.execute(export(folder.location, batch))

    with ThreadPoolExecutor(1) as threads:
        writing = threads.submit(overwrite)
        while not writing.done():
            # A file that has been listed may be gone before it is read.
            with contextlib.suppress(psycopg.OperationalError):
                assert [rows for _, rows in batches(client, name)] == [90]
        writing.result()


def test_whenever_the_store_fails_the_folder_is_the_old_export_or_the_new(lake, client, name):
    location = f"s3://lake/open/{name}"
    client.execute(export(location, 0))
    client.execute(create(name, location))
    last = 0
    for batch in itertools.count(1):
        writes = itertools.count()

        def fail(request, writes=writes, allowed=2 * batch) -> str | None:
            is_write = request.method in ("PUT", "POST", "DELETE")
            return "deny" if is_write and next(writes) >= allowed else None

        try:
            with lake.store.under(fail):
                client.execute(export(location, batch))
            break
        except psycopg.Error as error:
            ((now, rows),) = batches(client, name)
            assert rows == 90 and (now == last or now == batch and error.sqlstate == "08007")
        # It settles the folder, and is then refused.
        assert_fails(client, export(location, 0, "FORMAT parquet"), "58P02")
        assert batches(client, name) == [(now, 90)]
        last = now
    client.execute(export(location, 99))
    assert batches(client, name) == [(99, 90)] and len(paths_in(lake, location)) == 4
