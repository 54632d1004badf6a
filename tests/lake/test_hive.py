"""Folders named `column=value` are columns, and those that a filter rules out are never opened."""

import contextlib
import os

import duckdb
import pytest

from harness import s3
from harness.client import Client
from harness.cluster import Cluster
from harness.folder_store import FolderStore
from tests.lake.conftest import assert_fails, create

ROWS = """
    SELECT i AS id, DATE '2026-01-01' + (i % 4)::int AS day,
           ['north', 'a b/ü=%', NULL][i % 3 + 1] AS region, i % 2 AS shift
    FROM range(6000) AS t(i)
"""
QUERIES = [
    "SELECT day, region, shift, count(*), sum(id) FROM {t} GROUP BY ALL",
    "SELECT count(*) FROM {t} WHERE day > '2026-01-02' AND shift = 1",
    "SELECT id FROM {t} WHERE region IS NULL AND id < 50",
    "SELECT count(*) FROM {t} WHERE region LIKE 'a b/%' OR id = 3",
    "SELECT count(*) FROM {t} WHERE extract(day FROM day) + shift = 3 AND region <> 'north'",
    "SELECT max(id) FROM {t} WHERE day = '2031-01-01'",
    "SELECT count(*), sum(b.id) FROM {t} a LEFT JOIN {t} b ON a.id = b.id + 1 AND b.shift = 0 "
    "WHERE a.day = '2026-01-02'",
]


@pytest.fixture
def folder(tmp_path):
    duckdb.sql(f"COPY ({ROWS}) TO '{tmp_path}' (FORMAT parquet, PARTITION_BY (day, region, shift))")
    return tmp_path


@pytest.mark.parametrize("place", ["folder", "bucket"])
def test_answers(lake, client, name, folder, place):
    lake.store.upload(folder, f"s3://lake/open/{name}")
    client.execute(create(name, folder if place == "folder" else f"s3://lake/open/{name}"))
    for seed, sql in enumerate(QUERIES):
        expected = duckdb.sql(sql.format(t=f"(FROM '{folder}/**/*.parquet')")).fetchall()
        rows = client.run(sql.format(t=name), pivot_chaos=seed).rows
        assert sorted(rows, key=repr) == sorted(expected, key=repr), sql


def test_a_pruned_folder_is_not_read(client, name, folder):
    client.execute(create(name, folder))
    (folder / "day=2026-01-01/broken.parquet").write_text("not Parquet")
    assert client.run(f"SELECT count(*) FROM {name} WHERE day > '2026-01-01'").rows == [(4500,)]
    assert_fails(client, f"SELECT count(*) FROM {name}", "XX001", "broken.parquet")


def test_partitions_may_be_chosen_and_typed(client, name, folder):
    assert_fails(client, create(name, folder, clauses="PARTITIONED BY (year)"), "42703", "year")
    client.execute(create(name, folder, clauses="PARTITIONED BY (shift TEXT)"))
    assert client.run(f"SELECT * FROM {name} WHERE shift = '1' AND id < 2").rows == [(1, "1")]
    client.execute(create(f"{name}_declared (shift SMALLINT, id INT)", folder))
    (folder / "shift=night").mkdir()
    duckdb.sql(f"COPY (SELECT 1 AS id) TO '{folder}/shift=night/0.parquet'")
    assert_fails(client, f"SELECT sum(shift) FROM {name}_declared", "42804", "shift=night")


def test_many_files_are_planned_without_their_footers(tmp_path):
    """The files differ in their rows, so that the nominal counts are wrong."""
    data, days, files = tmp_path / "data", 20, 260
    for kind, rows in enumerate(["range(0)", "range(1)", "range(700)"]):
        duckdb.sql(f"COPY (SELECT range AS n FROM {rows}) TO '{tmp_path}/{kind}'(FORMAT parquet)")
    duckdb.sql(f"COPY (SELECT 0.5::double AS n) TO '{tmp_path}/unfit.parquet'")
    for day in range(days):
        (data / f"t/day={day}").mkdir(parents=True)
        for file in range(files):
            os.link(tmp_path / str(file % 3), data / f"t/day={day}/part-{file:05}.parquet")
    a_day = (87 + 86 * 700, 86 * sum(range(700)))
    with FolderStore(data, processes=2) as store:
        places = [store.location, data]
        cluster = Cluster(tmp_path / "c", places, workers=2, environment=s3.environment(store.url))
        with cluster, contextlib.closing(Client(cluster)) as client:
            client.execute(create("far", f"{store.location}/t") + ";" + create("near", data / "t"))
        # After a restart the coordinator knows no footer.
        with cluster, contextlib.closing(Client(cluster)) as client:
            store.requests.value = 0
            client.execute("EXPLAIN SELECT count(*) FROM far")
            assert store.requests.value < 100
            store.requests.value = 0
            one_day = client.run("SELECT count(*), sum(n) FROM far WHERE day = 7", pivot_chaos=3)
            assert one_day.rows == [a_day]
            assert store.requests.value < 4 * files
            for table in ("far", "near"):
                everything = client.run(f"SELECT count(*), sum(n) FROM {table}").rows
                assert everything == [(days * a_day[0], days * a_day[1])]
            os.link(tmp_path / "unfit.parquet", data / "t/day=19/unfit.parquet")
            assert_fails(client, "SELECT sum(n) FROM near", "42804", "unfit.parquet")


@pytest.mark.parametrize(
    ("first", "later", "declared"),
    [("7", "007", "BIGINT"), ("7", "+7", "BIGINT"), ("2026-01-02", "20260102", "DATE")],
)
def test_an_inferred_type_changes_no_later_folder(client, name, tmp_path, first, later, declared):
    def add(value: str) -> None:
        (tmp_path / f"k={value}").mkdir()
        duckdb.sql(f"COPY (SELECT 1 AS id) TO '{tmp_path}/k={value}/rows.parquet'")

    add(first)
    client.execute(create(name, tmp_path))
    add(later)
    assert_fails(client, f"SELECT k, count(*) FROM {name} GROUP BY k", "42804", f"k={later}")
    client.execute(create(f"{name}_cast", tmp_path, clauses=f"PARTITIONED BY (k {declared})"))
    assert client.run(f"SELECT count(*) FROM {name}_cast GROUP BY k").rows == [(2,)]
