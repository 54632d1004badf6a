"""A column that a Parquet file names otherwise is never read as NULL without a word."""

import os

import pyarrow as pa
import pytest

from harness import parquet
from tests.lake.conftest import assert_fails, create


def written(**columns) -> bytes:
    return parquet.written(pa.table(columns))


#: One row with a toll, by the name of the toll.
SHAPES = {
    "column": lambda toll: {"id": [1], toll: [5]},
    "struct": lambda toll: {"id": [1], "leg": [{"km": 1, toll: 5}]},
    "list": lambda toll: {"id": [1], "legs": [[{"km": 1, toll: 5}]]},
    "map": lambda toll: {
        "id": [1],
        "legs": pa.array([[("a", {toll: 5})]], pa.map_(pa.utf8(), pa.struct({toll: pa.int64()}))),
    },
}


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(("first", "second"), [("toll", "Toll"), ("Øre", "øre")])
def test_f43_a_name_in_other_capitals_is_refused(client, name, folder, shape, first, second):
    folder("a.parquet", written(**SHAPES[shape](first)))
    client.execute(create(name, folder.location))
    before = client.run(f"SELECT * FROM {name}").rows
    folder("b.parquet", written(**SHAPES[shape](second)))
    assert_fails(client, f"SELECT * FROM {name}", "42804", first, second, "b.parquet")
    assert_fails(client, create(f"{name}_new", folder.location), "42804", first, second)
    folder("b.parquet", written(**SHAPES[shape](first)))
    assert client.run(f"SELECT * FROM {name}").rows == before * 2


def test_f43_two_spellings_may_be_declared(client, name, folder):
    folder("a.parquet", written(id=[1], toll=[5]))
    folder("b.parquet", written(id=[2], Toll=[7]))
    assert_fails(client, create(f"{name} (id INT, toll INT)", folder.location), "42804", "Toll")
    client.execute(create(f'{name} (id INT, toll INT, "Toll" INT)', folder.location))
    assert client.run(f'SELECT sum(coalesce(toll, "Toll")) FROM {name}').rows == [(12,)]


def test_f43_one_file_may_have_both_spellings(client, name, folder):
    folder("a.parquet", written(toll=[5], Toll=[7]))
    client.execute(create(name, folder.location))
    assert client.run(f'SELECT toll, "Toll" FROM {name}').rows == [(5, 7)]


def many_and_one(tmp_path, odd: bytes) -> None:
    """More files than a query or a new table looks at, with one old file unlike the others."""
    (tmp_path / "0.parquet").write_bytes(written(id=[1], toll=[5]))
    for number in range(1, 9_000):
        os.link(tmp_path / "0.parquet", tmp_path / f"{number}.parquet")
    (tmp_path / "0a.parquet").write_bytes(odd)
    os.utime(tmp_path / "0a.parquet", (0, 0))


def test_f43_a_file_whose_footer_only_a_worker_reads(client, name, tmp_path):
    many_and_one(tmp_path, written(id=[2], Toll=[7]))
    client.execute(create(f"{name} (id INT, toll INT)", tmp_path))
    assert_fails(client, f"SELECT sum(toll) FROM {name}", "42804", "Toll", "0a.parquet")


@pytest.mark.parametrize(
    ("columns", "shape"),
    [
        ("toll INT", "column"),
        ("leg STRUCT<km INT, toll INT>", "struct"),
        ("legs STRUCT<km INT, toll INT>[]", "list"),
    ],
)
def test_f44_a_load_refuses_a_renamed_column(client, name, folder, columns, shape):
    client.execute(f"CREATE TABLE {name} (id INT, {columns})")
    folder("a.parquet", written(**SHAPES[shape]("toll")))
    folder("b.parquet", written(**SHAPES[shape]("net")))
    load = f"COPY {name} FROM '{folder.location}/'"
    assert_fails(client, load, "22P04", "b.parquet", '"toll"', '"net"')
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(0,)]


def test_f44_a_load_looks_at_every_file(client, name, tmp_path):
    many_and_one(tmp_path, written(id=[2], net=[7]))
    client.execute(f"CREATE TABLE {name} (id INT, toll INT)")
    assert_fails(client, f"COPY {name} FROM '{tmp_path}/'", "22P04", "0a.parquet")


def test_f44_a_loaded_file_may_lack_columns_or_have_others(client, name, folder):
    folder("day=1/a.parquet", written(id=[1], toll=[5], note=["x"]))
    folder("day=2/b.parquet", written(id=[2]))
    client.execute(f"CREATE TABLE {name} (id INT, toll INT, day INT)")
    client.execute(f"COPY {name} FROM '{folder.location}/'")
    assert client.run(f"SELECT * FROM {name} ORDER BY 1").rows == [(1, 5, 1), (2, None, 2)]


def test_f44_a_folder_in_other_capitals_gives_its_column(client, name, folder):
    folder("DAY=1/a.parquet", written(id=[1], note=["x"]))
    client.execute(f"CREATE TABLE {name} (id INT, day INT); COPY {name} FROM '{folder.location}/'")
    assert client.run(f"SELECT * FROM {name}").rows == [(1, 1)]


def test_f44_a_load_refuses_a_renamed_folder(client, name, folder):
    folder("day=1/a.parquet", written(id=[1]))
    folder("date=2/a.parquet", written(id=[2]))
    client.execute(f"CREATE TABLE {name} (id INT, day INT)")
    assert_fails(client, f"COPY {name} FROM '{folder.location}/'", "22P04", '"day"', '"date"')


def test_f44_a_folder_that_is_no_column_renames_none(client, name, folder):
    folder("batch=1/a.parquet", written(id=[1]))
    folder("batch=2/a.parquet", written(id=[2], toll=[5]))
    client.execute(f"CREATE TABLE {name} (id INT, toll INT); COPY {name} FROM '{folder.location}/'")
    assert client.run(f"SELECT * FROM {name} ORDER BY 1").rows == [(1, None), (2, 5)]


@pytest.mark.parametrize("spelling", ["road_toll ", "\ufeffroad_toll", "Road Toll"])
def test_f43_blanks_in_a_name_hide_no_values(client, name, folder, spelling):
    folder("a.parquet", parquet.written(pa.table({"id": [1], "road_toll": [5]})))
    client.execute(create(name, folder.location))
    folder("b.parquet", parquet.written(pa.table({"id": [2], spelling: [7]})))
    assert_fails(client, f"SELECT sum(road_toll) FROM {name}", "42804", f'"{spelling}"')
