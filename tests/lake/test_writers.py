"""A Parquet file is read as its writer meant it, through a table and through a load."""

import datetime as dt
import json
import math
import os
import struct

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import parquet
from tests.lake.conftest import assert_fails, create, written_by

NOON_IN_BERLIN = dt.datetime(2026, 7, 1, 10, tzinfo=dt.UTC)
SCANS = [dt.datetime(2026, 3, 1, 9, 30), dt.datetime(2026, 3, 1, 17, 5)]
with_and_without_bounds = pytest.mark.parametrize("bounds", [True, False], ids=["bounds", "none"])


def file(bounds: bool = True, **columns) -> bytes:
    return parquet.written(pa.table(columns), write_statistics=bounds)


def load(client, name: str, columns: str, location) -> str:
    client.execute(f"CREATE TABLE {name}_s ({columns})")
    client.execute(f"COPY {name}_s FROM '{location}/'")
    return f"{name}_s"


@pytest.mark.parametrize(
    ("writer", "most"),
    [("Polars", 999.5), ("Polars (python) version 1.38.0", 999.5), ("another", math.nan)],
)
def test_lak12_bounds_beside_a_nan_hide_no_rows(client, name, tmp_path, writer, most):
    kg = [math.nan if row == 5 else row + 0.5 for row in range(1000)]
    bounds = struct.pack("<d", 500.5), struct.pack("<d", most)
    (tmp_path / "a.parquet").write_bytes(written_by(writer, pa.table({"kg": kg}), bounds))
    client.execute(create(name, tmp_path))
    for table in (name, load(client, name, "kg FLOAT8", tmp_path)):
        assert client.run(f"SELECT count(*) FROM {table} WHERE kg < 100").rows == [(99,)]
        assert client.run(f"SELECT count(kg) FROM {table}").rows == [(1000,)]


def write_int96(path, by_spark: bool = True) -> None:
    at = NOON_IN_BERLIN
    pairs = pa.array([[("a", at)]], pa.map_(pa.string(), pa.timestamp("us", "UTC")))
    rows = pa.table({"at": [at], "many": [[at]], "one": [{"at": at}], "pairs": pairs})
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    with pq.ParquetWriter(path, rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({"org.apache.spark.version": "4.1.0"} if by_spark else {})


def test_lak1_sparks_timestamps_are_instants(client, name, tmp_path):
    write_int96(tmp_path / "a.parquet")
    client.execute(f"SET TimeZone = 'Europe/Berlin'; {create(name, tmp_path)}")
    client.execute(f"CREATE TABLE {name}_c AS SELECT * FROM {name} WHERE false")
    client.execute(f"COPY {name}_c FROM '{tmp_path}/'")
    for table in (name, f"{name}_c"):
        sql = f"SELECT at, many[1], one['at'], pairs['a'] FROM {table}"
        assert client.run(f"{sql} WHERE at = '2026-07-01 12:00'").rows == [(NOON_IN_BERLIN,) * 4]
    clocks = load(client, name, "at TIMESTAMP", tmp_path)
    assert client.run(f"SELECT at FROM {clocks}").rows == [(dt.datetime(2026, 7, 1, 12),)]


def test_a_table_that_took_int96_for_a_clock_still_reads_sparks_files(client, name, tmp_path):
    write_int96(tmp_path / "hive.parquet", by_spark=False)
    client.execute(create(name, tmp_path))
    write_int96(tmp_path / "spark.parquet")
    found = client.run(f"SELECT at, many[1], one['at'], pairs['a'] FROM {name}").rows
    assert found == [(dt.datetime(2026, 7, 1, 10),) * 4] * 2


@pytest.mark.parametrize("other", [[1, 2, 5], [1, 2, 3]], ids=["some", "all"])
def test_lak2_evenly_spaced_keys_of_pandas_are_kept(client, name, tmp_path, other):
    keys = [other, range(90_000, 10, -3)]
    for number, ids in enumerate(keys):
        frame = pd.DataFrame({"id": ids, "kg": [10 * id for id in ids]}).set_index("id")
        frame.to_parquet(tmp_path / f"{number}.parquet", row_group_size=11_000)
    assert pq.read_schema(tmp_path / "1.parquet").names == ["kg"]
    client.execute(create(name, tmp_path))
    everything = sorted((id, 10 * id) for ids in keys for id in ids)
    for table in (name, load(client, name, "id INT, kg INT", tmp_path)):
        for condition, holds in [
            ("true", lambda id: True),
            ("kg % 9990 = 0", lambda id: id % 999 == 0),
            ("kg BETWEEN 1000 AND 2000", lambda id: 100 <= id <= 200),
            ("id IN (2, 33)", lambda id: id in (2, 33)),
        ]:
            found = client.run(f"SELECT id, kg FROM {table} WHERE {condition} ORDER BY 1").rows
            assert found == [row for row in everything if holds(row[0])]


def test_lak2_keys_that_pandas_lost_are_not_null(client, name, tmp_path):
    for ids in ([1, 2, 5], [6, 7, 8]):
        frame = pd.DataFrame({"id": ids, "kg": ids, "day": [1, 1, 2]}).set_index("id")
        frame.to_parquet(tmp_path, partition_cols=["day"])
    client.execute(create(name, tmp_path))
    assert client.run(f"SELECT sum(kg) FROM {name}").rows == [(29,)]
    assert_fails(client, f"SELECT id FROM {name}", "42804", "index=True")


@with_and_without_bounds
@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin"])
def test_lak3_a_folder_of_a_day_keeps_its_times(client, name, folder, bounds, zone):
    folder("at=2026-03-01/a.parquet", file(bounds, at=SCANS))
    client.execute(f"SET TimeZone = '{zone}'; {create(name, folder.location)}")
    for table in (name, load(client, name, "at TIMESTAMP", folder.location)):
        assert client.run(f"SELECT at FROM {table} ORDER BY 1").rows == [(it,) for it in SCANS]
        assert client.run(f"SELECT at FROM {table} WHERE at > '{SCANS[0]}'").rows == [(SCANS[1],)]


@with_and_without_bounds
@pytest.mark.parametrize(
    ("text", "values"),
    [("north", ["south"]), ("north", ["north", None]), ("1", [1, 2]), ("1", [1.0, math.nan])],
)
def test_lak3_a_file_that_contradicts_its_folder(client, name, folder, bounds, text, values):
    folder(f"k={text}/a.parquet", file(id=[0]))
    client.execute(create(name, folder.location, clauses="PARTITIONED BY (k TEXT)"))
    client.execute(f"CREATE TABLE {name}_s (id INT, k TEXT)")
    folder(f"k={text}/b.parquet", file(bounds, id=range(len(values)), k=values))
    for sql in (f"SELECT k FROM {name}", f"COPY {name}_s FROM '{folder.location}/'"):
        assert_fails(client, sql, "42809", "b.parquet", '"k"')


def test_lak3_no_table_is_made_whose_folders_would_hide_rows(client, name, folder):
    folder("k=1/a.parquet", file(k=[2]))
    assert_fails(client, create(name, folder.location), "42809", "a.parquet")


@with_and_without_bounds
def test_lak3_a_folder_may_spell_its_files_value_otherwise(client, name, folder, bounds):
    folder("month=03/a.parquet", file(bounds, month=[3, 3]))
    folder("month=__HIVE_DEFAULT_PARTITION__/a.parquet", file(bounds, month=pa.nulls(1, "int64")))
    client.execute(create(name, folder.location))
    assert client.run(f"SELECT month FROM {name} ORDER BY 1").rows == [(3,), (3,), (None,)]
    assert client.run(f"SELECT count(*) FROM {name} WHERE month = 3").rows == [(2,)]


@with_and_without_bounds
@pytest.mark.parametrize(
    "values",
    [
        ["", "a b/ü=%", "NULL", "x" * 100, None],
        [0.0, 0.1, math.inf, None],
        [True, False, None],
        [dt.date(2026, 3, 1), None],
        [*SCANS, None],
        [NOON_IN_BERLIN, None],
    ],
    ids=lambda it: type(it[0]).__name__,
)
def test_polars_keeps_partition_columns_in_its_files(client, name, tmp_path, bounds, values):
    frame = pl.DataFrame({"id": range(len(values)), "k": values})
    frame.write_parquet(tmp_path, partition_by="k", statistics=bounds)
    client.execute(f"SET TimeZone = 'Europe/Berlin'; {create(name, tmp_path)}")
    client.execute(f"CREATE TABLE {name}_s AS SELECT * FROM {name} WHERE false")
    client.execute(f"COPY {name}_s FROM '{tmp_path}/'")
    for table in (name, f"{name}_s"):
        assert client.run(f"SELECT id, k FROM {table} ORDER BY 1").rows == frame.rows()


@pytest.mark.parametrize(
    ("writer", "meant"),
    [
        ("DuckDB", None),
        ("DuckDB version v1.3.2 (build 0b83e5d2f6)", None),
        ("DuckDB version v1.5.5 (build 0)", "NULL"),
        ("parquet-mr", "NULL"),
    ],
)
def test_lak13_the_folder_null_means_what_its_writer_meant(client, name, folder, writer, meant):
    folder("region=north/a.parquet", written_by(writer, pa.table({"id": [1]})))
    folder("region=NULL/a.parquet", written_by(writer, pa.table({"id": [2]})))
    client.execute(create(name, folder.location))
    for table in (name, load(client, name, "id INT, region TEXT", folder.location)):
        condition = "region = 'NULL'" if meant else "region IS NULL"
        assert client.run(f"SELECT * FROM {table} WHERE {condition}").rows == [(2, meant)]


@pytest.mark.parametrize("kind", ["jsonb", "json", "numeric", "jsonb[]"])
def test_led4_a_struct_is_not_read_as_an_empty_value(client, name, tmp_path, kind):
    value = {"amount": 12}
    (tmp_path / "a.parquet").write_bytes(file(v=[[value] if "[" in kind else value]))
    assert_fails(client, create(f"{name} (v {kind})", tmp_path), "42804", "a.parquet")


def test_led4_a_struct_is_not_read_as_one_with_other_fields(client, name, tmp_path):
    (tmp_path / "a.parquet").write_bytes(file(v=[{"amount": 12}], j=[json.dumps({"a": 1})]))
    assert_fails(client, create(f"{name} (v STRUCT<amont INT>)", tmp_path), "42703", '"v"')
    client.execute(create(f"{name} (v STRUCT<amount INT, later INT>, j JSONB)", tmp_path))
    assert client.run(f"SELECT v['amount'], j->>'a' FROM {name}").rows == [(12, "1")]


def many_files(folder, count: int = 5000) -> None:
    for number in range(1, count):
        os.link(folder / "0000.parquet", folder / f"{number:04}.parquet")


def test_led6_declared_columns_are_looked_for_in_all_files(client, name, tmp_path):
    (tmp_path / "0000x.parquet").write_bytes(file(amount=[1], rare=[7]))
    os.utime(tmp_path / "0000x.parquet", (0, 0))
    (tmp_path / "0000.parquet").write_bytes(file(amount=[1]))
    many_files(tmp_path)
    assert_fails(client, create(f"{name} (amount INT, rate INT)", tmp_path), "42703", "rate")
    client.execute(create(f"{name} (amount INT, rare INT)", tmp_path))


@pytest.mark.parametrize(("names", "state"), [(["a", "b"], "42804"), (["id", "id"], "42702")])
def test_lak7_a_stranger_is_noticed_among_many_files(client, name, tmp_path, names, state):
    (tmp_path / "0000.parquet").write_bytes(file(id=[1]))
    client.execute(create(name, tmp_path))
    pq.write_table(pa.table([[1], [2]], names=names), tmp_path / "0002x.parquet")
    os.utime(tmp_path / "0002x.parquet", (0, 0))
    many_files(tmp_path)
    assert_fails(client, f"SELECT count(*) FROM {name}", state, "0002x.parquet")


@pytest.mark.parametrize("source", ["PARQUET", "CSV", "folder"])
@pytest.mark.parametrize(
    ("kind", "text", "kept"),
    [("bpchar", "ab  ", "ab"), ("name", "é" * 35, "é" * 31)],
    ids=["bpchar", "name"],
)
def test_led7_a_declared_text_is_cut_as_by_a_cast(client, name, tmp_path, source, kind, text, kept):
    path = tmp_path / (f"v={text}" if source == "folder" else "plain") / "a"
    path.parent.mkdir()
    contents = {"PARQUET": file(v=[text]), "CSV": f"v\n{text}\n".encode(), "folder": file(id=[1])}
    path.write_bytes(contents[source])
    columns = f"(v {kind}{', id INT' * (source == 'folder')})"
    client.execute(create(f"{name} {columns}", tmp_path, source.replace("folder", "PARQUET")))
    found = client.run(f"SELECT v::text, length(v) FROM {name} WHERE v = '{kept}'").rows
    assert found == [(kept, len(kept))]


def test_led7_so_are_the_items_of_an_array(client, name, tmp_path):
    (tmp_path / "a.parquet").write_bytes(file(v=[["ab  ", None]]))
    client.execute(create(f"{name} (v BPCHAR[])", tmp_path))
    assert client.run(f"SELECT count(*) FROM {name} WHERE v[1] = 'ab'").rows == [(1,)]


def write_as_hive(path, zone: str, stored: list[str], legacy: str = "false") -> None:
    at = pa.array(stored).cast(pa.timestamp("us"))
    rows = pa.table(
        {
            "n": range(len(at)),
            "day": pa.array([it[:10] for it in stored]).cast(pa.date32()),
            "at": at,
            "many": pa.ListArray.from_arrays(range(len(at) + 1), at),
        }
    )
    notes = {"time.zone": zone, "date.proleptic": "false", "zone.conversion.legacy": legacy}
    notes = {f"writer.{key}": value for key, value in notes.items()}
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    with pq.ParquetWriter(path, rows.schema, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata(notes)
    path.write_bytes(written_by("parquet-mr version 1.13.1", path.read_bytes()))


@pytest.mark.parametrize(
    ("zone", "stored"),
    [
        ("UTC", ["12:00:00"] * 4),
        ("Europe/Berlin", ["11:06:32", "11:06:32", "11:00:00", "10:00:00"]),
        ("GMT+08:00", ["04:00:00"] * 4),
    ],
)
def test_lak15_hives_dates_and_times_are_as_hive_reads_them(client, name, tmp_path, zone, stored):
    """These are what Hive 4.0.1 stores for noon of each day."""
    days = ["0000-12-30", "1500-06-11", "2026-01-01", "2500-07-01"]
    stored = [f"{day} {time}" for day, time in zip(days, stored, strict=True)]
    write_as_hive(tmp_path / "000000_0", zone, stored)
    noons = [dt.datetime(*it, 1, 12) for it in [(1, 1), (1500, 6), (2026, 1), (2500, 7)]]
    client.execute(f"SET TimeZone = 'America/Denver'; {create(name, tmp_path)}")
    columns = "n INT, day DATE, at TIMESTAMP, many TIMESTAMP[]"
    for table in (name, load(client, name, columns, tmp_path)):
        found = client.run(f"SELECT day, at, many[1] FROM {table} ORDER BY n").rows
        assert found == [(it.date(), it, it) for it in noons]
        for condition in ("day = '1500-06-01'", "at = '2500-07-01 12:00'"):
            assert client.run(f"SELECT count(*) FROM {table} WHERE {condition}").rows == [(1,)]


@pytest.mark.parametrize(("zone", "year"), [("Europe/Berlin", 1800), ("Mars/Olympus", 2026)])
def test_lak15_a_time_that_cannot_be_told_is_refused(client, name, tmp_path, zone, year):
    write_as_hive(tmp_path / "000000_0", zone, [f"{year}-01-01 11:00"], legacy="true")
    client.execute(create(name, tmp_path))
    assert_fails(client, f"SELECT at FROM {name}", "0A000", "000000_0")


def test_lak2_a_period_of_pandas_is_no_number(client, name, tmp_path):
    months = pd.period_range("2026-01", periods=1, freq="M")
    pd.DataFrame({"month": months, "kg": [5]}).to_parquet(tmp_path / "a.parquet")
    client.execute(f"{create(name, tmp_path)}; CREATE TABLE {name}_s (month TEXT, kg INT)")
    for sql in (
        f"SELECT month FROM {name}",
        f"SELECT kg FROM {name} WHERE month = 202601",
        f"COPY {name}_s FROM '{tmp_path}/'",
    ):
        assert_fails(client, sql, "0A000", "a.parquet", "to_timestamp()")
    assert client.run(f"SELECT kg FROM {name}").rows == [(5,)]
    client.execute(create(f"{name}_n (month BIGINT)", tmp_path))
    assert client.run(f"SELECT month FROM {name}_n").rows == [(672,)]


@pytest.mark.parametrize("names", [["wait", "id"], ["id", "kg"], ["wait"], ["kg", "id", "wait"]])
def test_lak26_sparks_note_of_intervals_goes_by_name(client, name, folder, names):
    fields = '{"name":"id","type":"long"},{"name":"wait","type":"interval hour"}'
    note = {"org.apache.spark.sql.parquet.row.metadata": f'{{"type":"struct","fields":[{fields}]}}'}
    rows = pa.table({"id": [7], "wait": [7_200_000_000], "kg": [55]}, metadata=note)
    folder("a.parquet", parquet.written(rows.select(names)))
    client.execute(create(name, folder.location))
    meant = {"id": 7, "wait": dt.timedelta(hours=2), "kg": 55}
    assert client.run(f"SELECT * FROM {name}").rows == [tuple(meant[it] for it in names)]


def test_lak26_sparks_note_holds_in_a_list_that_pyarrow_has_cast(client, name, folder):
    waits = '{"name":"waits","type":{"type":"array","elementType":"interval hour"}}'
    note = {"org.apache.spark.sql.parquet.row.metadata": f'{{"type":"struct","fields":[{waits}]}}'}
    column = pa.array([[7_200_000_000]], pa.list_(pa.int64(), 1))
    folder("a.parquet", parquet.written(pa.table({"waits": column}, metadata=note)))
    client.execute(create(name, folder.location))
    assert client.run(f"SELECT waits[1] FROM {name}").rows == [(dt.timedelta(hours=2),)]
