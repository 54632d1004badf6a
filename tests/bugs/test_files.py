"""Reading and writing files."""

import base64
import contextlib
import datetime as dt
import itertools
import json
import os
import random
import re
import struct
import subprocess
import threading
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg import manifest, transforms

from harness import iceberg, parquet, s3
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from tests.fuzz import bounds


@pytest.fixture(scope="module")
def store():
    with s3.Store() as store:
        store.client.create_bucket(Bucket="lake")
        yield store


@pytest.fixture(scope="module")
def catalog(store, tmp_path_factory):
    with iceberg.Catalog(tmp_path_factory.mktemp("catalog"), store, "s3://lake/ice") as catalog:
        catalog.tables.create_namespace("f")
        yield catalog


@pytest.fixture(scope="module")
def new_cluster(store, catalog, tmp_path_factory):
    allow = ["s3://lake", catalog.url, tmp_path_factory.getbasetemp()]
    environment = s3.environment(store.url) | {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
    size = {"workers": 2, "slots": 1, "memory": "256MiB", "disk": "512MiB"}
    return lambda: Cluster(tmp_path_factory.mktemp("c"), allow, environment=environment, **size)


@pytest.fixture(scope="module")
def cluster(new_cluster):
    with new_cluster() as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with cluster.connect(prepare_threshold=None) as connection:
        yield connection
        connection.execute("DROP TABLE IF EXISTS t, s")


def rows(db, sql: str) -> list[tuple]:
    return db.execute(sql).fetchall()


@contextlib.contextmanager
def may_refuse():
    """A clear error ends the block, and is as good as the right answer."""
    try:
        yield
    except psycopg.Error as error:
        assert error.sqlstate not in (None, "XX000"), error


def write(path: Path, **columns) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)


def attach(db, location, columns: str = "", kind: str = "PARQUET", options: str = "") -> None:
    db.execute(
        f"CREATE EXTERNAL TABLE t {columns} STORED AS {kind} LOCATION '{location}' {options}"
    )


def attach_iceberg(db, catalog, name: str) -> None:
    attach(db, catalog.url, kind="ICEBERG", options=f"OPTIONS ('table' 'f.{name}')")


def with_last_commits_totals(catalog, table, folder: Path) -> None:
    """Serves the table as iceberg-rust wrote it: `total-records` counts the last commit alone."""
    metadata = json.loads(table.metadata.model_dump_json())
    for snapshot in metadata["snapshots"]:
        snapshot["summary"]["total-records"] = snapshot["summary"]["added-records"]
    (folder / "metadata.json").write_text(json.dumps(metadata))
    catalog.latest[table.name()] = str(folder / "metadata.json")


@contextlib.contextmanager
def half_published(cluster, store, folder: Path, target: str):
    """`COPY` of 2,400,000 rows has published one file, and the store holds up the others."""
    for at in range(6):
        write(folder / f"{at}.parquet", id=range(at * 400_000, (at + 1) * 400_000))
    copies, over = itertools.count(), threading.Event()

    def weather(request):
        if request.method == "PUT" and "/part-" in request.path and next(copies):
            over.wait(90)
            return "deny"

    def copy():
        with contextlib.suppress(psycopg.Error), cluster.connect() as db:
            db.execute(f"CREATE OR REPLACE EXTERNAL TABLE s STORED AS PARQUET LOCATION '{folder}'")
            db.execute(f"COPY s TO '{target}'")

    copying = threading.Thread(target=copy)
    with store.under(weather):
        copying.start()
        try:
            wait_until(lambda: any("part-" in key for key in store.objects(target)), "one file")
            yield
        finally:
            over.set()
            copying.join()


def test_f1_a_confirmed_folder_is_synced_into_its_parent(cluster, db, tmp_path):
    trace, pids = tmp_path / "trace", [node.pid for node in cluster.nodes]
    command = ["strace", "-f", "-y", "-e", "trace=fsync,fdatasync,syncfs", "-o", trace]
    command += [f"-p{pid}" for pid in pids]

    def has_been_synced(folder: Path) -> bool:
        return bool(re.search(rf"syncfs|sync\(\d+<{re.escape(str(folder))}>", trace.read_text()))

    def sees_a_plain_file() -> bool:
        db.execute(f"COPY (SELECT 1 AS a) TO '{tmp_path}/one.csv'")
        return trace.exists() and has_been_synced(tmp_path)

    (tmp_path / "exports").mkdir()
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as strace:
        try:
            wait_until(sees_a_plain_file, "strace")
            db.execute(f"COPY (SELECT 1 AS a) TO '{tmp_path}/exports/march/late/'")
        finally:
            strace.terminate()
    assert has_been_synced(tmp_path / "exports/march/late")
    assert [it for it in ("exports", "exports/march") if not has_been_synced(tmp_path / it)] == []


def test_f2_an_export_whose_coordinator_died_is_no_whole_table(new_cluster, store, tmp_path):
    with new_cluster() as cluster:
        with half_published(cluster, store, tmp_path, "s3://lake/f2/"):
            cluster.coordinator.kill()
        cluster.stop()
        cluster.start()
        with cluster.connect() as db, may_refuse():
            attach(db, "s3://lake/f2/")
            assert rows(db, "SELECT count(*) FROM t") == [(2_400_000,)]


@pytest.mark.parametrize("how", ["renamed", "in place"])
def test_f3_a_file_replaced_with_its_size_and_mtime_is_read_anew(db, tmp_path, how):
    old, new = tmp_path / "t/a.parquet", tmp_path / "new.parquet"
    write(old, id=[1, 2, 3])
    write(new, id=[7, 8, 9])
    os.utime(old, (1_700_000_000, 1_700_000_000))
    attach(db, old.parent)
    assert rows(db, "SELECT id FROM t WHERE id = 2") == [(2,)]
    new.rename(old) if how == "renamed" else old.write_bytes(new.read_bytes())
    os.utime(old, (1_700_000_000, 1_700_000_000))
    assert rows(db, "SELECT id FROM t WHERE id = 8") == [(8,)]


@pytest.fixture(scope="module")
def postgres():
    with (
        contextlib.closing(Postgres()) as server,
        psycopg.connect(server.url, autocommit=True) as db,
    ):
        yield db


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        ("text[]", """{"a, b","",NULL}"""),
        ("timestamptz", "1960-01-01 00:00:00+00"),
        ("date", "0044-03-15 BC"),
        ("text", "\\."),
    ],
)
def test_f4_postgresql_reads_an_exported_csv_value_as_it_was(db, postgres, tmp_path, kind, value):
    db.execute("SET TIME ZONE 'Africa/Monrovia'")
    try:
        db.execute(f"COPY (SELECT '{value}'::{kind}) TO '{tmp_path}/out.csv'")
    except psycopg.errors.FeatureNotSupported:
        return
    postgres.execute(f"DROP TABLE IF EXISTS s; CREATE TABLE s (v {kind})")
    with postgres.cursor().copy("COPY s FROM STDIN (FORMAT csv)") as copy:
        copy.write((tmp_path / "out.csv").read_bytes())
    assert rows(postgres, "SELECT v::text FROM s") == rows(
        postgres, f"SELECT '{value}'::{kind}::text"
    )


def test_f5_a_partition_folder_that_comes_later_gives_its_value(db, tmp_path):
    write(tmp_path / "old.parquet", id=[1], year=[2025])
    attach(db, tmp_path)
    write(tmp_path / "year=2026/new.parquet", id=[2])
    with may_refuse():
        assert rows(db, "SELECT id, year FROM t ORDER BY id") == [(1, 2025), (2, 2026)]


def test_f6_a_folder_that_starts_with_an_underscore_adds_no_rows(db, tmp_path):
    write(tmp_path / "day=2026-03-01/a.parquet", id=[1])
    attach(db, tmp_path)
    write(tmp_path / "_new/a.parquet", id=[1])
    assert rows(db, "SELECT count(*) FROM t") == [(1,)]
    (tmp_path / "_new").rename(tmp_path / "_day=2026-03-01")
    with may_refuse():
        assert rows(db, "SELECT count(*) FROM t") == [(1,)]


def test_f7_a_location_that_is_gone_fails_a_query_of_one_partition(db, store, tmp_path):
    write(tmp_path / "day=1/a.parquet", id=[1])
    store.upload(tmp_path, "s3://lake/f7")
    attach(db, "s3://lake/f7/")
    store.client.delete_object(Bucket="lake", Key="f7/day=1/a.parquet")
    for condition in ("true", "day = 1"):
        with pytest.raises(psycopg.errors.UndefinedFile):
            db.execute(f"SELECT count(*) FROM t WHERE {condition}")


def test_f8_a_declared_date_is_that_in_utc_whatever_zone_a_file_notes(db, tmp_path):
    for name, zone in [("a", "UTC"), ("b", "Asia/Tokyo")]:
        at = pa.array(
            [dt.datetime(2026, 3, 1, 23, tzinfo=dt.timezone.utc)], pa.timestamp("us", zone)
        )
        write(tmp_path / f"{name}.parquet", at=at)
    attach(db, tmp_path, "(at DATE)")
    assert rows(db, "SELECT at::text FROM t") == [("2026-03-01",)] * 2


def test_f9_scans_of_an_iceberg_table_do_not_depend_on_its_summary(db, catalog, tmp_path):
    table = catalog.tables.create_table("f.f9", pa.schema([("id", pa.int64())]))
    table.append(pa.table({"id": range(100)}))
    table.append(pa.table({"id": range(100, 200)}))
    attach_iceberg(db, catalog, "f9")
    sql = "SELECT count(*) FROM t a JOIN t b ON b.id - a.id = 100 WHERE a.id < 100 AND b.id >= 100"
    assert rows(db, sql) == [(100,)]
    with_last_commits_totals(catalog, table, tmp_path)
    assert rows(db, sql) == [(100,)]


@pytest.mark.parametrize(
    ("transform", "value", "condition"),
    [
        ("day", dt.datetime(1969, 12, 30, 23, 59, 59, 999_999), "v > '1969-12-30 23:59:59'"),
        ("hour", dt.datetime(2026, 3, 1), "v < '290000-01-01'"),
        ("year", dt.date(2026, 3, 1), "v < '300000-01-01'"),
        ("truncate[10]", -(2**63), "v < 0"),
    ],
)
def test_f10_icebergs_transforms_rule_out_no_row(db, catalog, transform, value, condition):
    name, data = f"t{uuid.uuid4().hex}", pa.table({"v": [value]})
    table = catalog.tables.create_table(f"f.{name}", data.schema)
    table.update_spec().add_field("v", transforms.parse_transform(transform), "p").commit()
    table.append(data)
    attach_iceberg(db, catalog, name)
    assert rows(db, f"SELECT {condition} FROM t") == [(True,)]
    assert rows(db, f"SELECT count(*) FROM t WHERE {condition}") == [(1,)]


def test_f11_an_identity_partition_gives_the_column_that_a_file_lacks(db, catalog, tmp_path):
    schema = pa.schema([("id", pa.int64()), ("region", pa.string())])
    table, path = catalog.tables.create_table("f.f11", schema), tmp_path / "a.parquet"
    table.update_spec().add_identity("region").commit()
    only_id = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    pq.write_table(pa.table({"id": [1]}, only_id), path)
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent.DATA,
        file_path=f"file://{path}",
        file_format=manifest.FileFormat.PARQUET,
        partition=manifest.Record("north"),
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
        spec_id=table.spec().spec_id,
    )
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    assert table.scan().to_arrow().to_pylist() == [{"id": 1, "region": "north"}]
    with may_refuse():
        attach_iceberg(db, catalog, "f11")
        assert rows(db, "SELECT id, region FROM t") == [(1, "north")]


@pytest.mark.parametrize("nested", ["(s).x", "l[1]"])
def test_f12_a_nan_inside_a_struct_or_a_list_is_above_every_number(db, tmp_path, nested):
    (nan,) = struct.unpack(">d", bytes.fromhex("fff8000000000000"))  # What 0.0 / 0.0 is on x86.
    write(tmp_path / "a.parquet", x=[nan], s=[{"x": nan}], l=[[nan]])
    attach(db, tmp_path)
    for it in ("x", nested):
        assert rows(db, f"SELECT {it} < 0, {it} > 0, {it} = 'NaN' FROM t") == [(False, True, True)]


#: fastparquet.write(…, DataFrame({"v": Categorical([10, 20, 30], [30, 10, 20])}), stats=True)
BY_FASTPARQUET = """
eNptk8Fq20AQhkeOK0QLJYeukcAUsdDSgiMku4QSeumthx5CriWItTV2RFcrdbUyMcbQB+kL5S36KJ2V5MSiWSR25t9h
/m8H6frrTcLGLGbxd+YyAHgL3XrZ72/6nYEtmlHROb0ewIhE1/HOnBEMFhsFs29uvbrDQrARUPPfDhv5zhYmbjANpu+9
KRsH7+A8II2ROPnj0BN88V+rpkhXwuCm1DnWvrMA/xVp1S7NzK5Cf5wr85k0KZYoe+0FaZefYHJDfX3vSOt7x3tMAIIZ
QYBlAYK3uNbShWDqu5VQmaj9v2d7viplU6g0VxneY82vwh97vs5RZqkSBVKuGilnIS/QiEwY8aQMzztiC0car43mJHY+
j2qR32N2Qei4Qc0Pt1TR2T/ny7d8aLvnw0mRtKCKUmeoMaNsLWSNhyeyrsMQzM7yGbJj15WQPZdGYUrd2sp8qYXe2bq1
qE0l9K8Gje2yRV3npbIn83h+GSVJFHNL0I4zHVzuJ2m2UAu1Qf7f/GojtKE0bmOsKEzasLThooXqoU9cF1ESzbv7aJMb
Uk9Nbw/gRyfIF9XO3JUq7BuEj8zhh2WTyyyMP8IDfSnX9Hv8AwX/0jg=
"""


def test_f13_bounds_whose_least_is_above_their_most_rule_out_nothing(db, tmp_path):
    (tmp_path / "a.parquet").write_bytes(zlib.decompress(base64.b64decode(BY_FASTPARQUET)))
    attach(db, tmp_path)
    assert rows(db, "SELECT v FROM t ORDER BY v") == [(10,), (20,), (30,)]
    assert rows(db, "SELECT v FROM t WHERE v = 20") == [(20,)]


@pytest.mark.parametrize(
    ("kind", "text"), [("csv", r"a\\b\001"), ("csv", " a "), ("parquet", r"\x00ff")]
)
def test_f14_text_is_loaded_into_bytea_as_a_cast_reads_it(db, tmp_path, kind, text):
    write(tmp_path / "in.parquet", b=[text])
    (tmp_path / "in.csv").write_text(f"{text}\n")
    db.execute("CREATE TABLE s (b bytea)")
    expected = rows(db, f"SELECT '{text}'::bytea")
    with may_refuse():
        db.execute(f"COPY s FROM '{tmp_path}/in.{kind}'")
        assert rows(db, "SELECT b FROM s") == expected


def test_f15_a_declared_char_column_equals_its_value_without_padding(db, tmp_path):
    write(tmp_path / "a.parquet", code=["ab   "])
    db.execute(f"CREATE TABLE s (code CHAR(5)); COPY s FROM '{tmp_path}/a.parquet'")
    assert rows(db, "SELECT count(*) FROM s WHERE code = 'ab'") == [(1,)]
    with may_refuse():
        attach(db, tmp_path, "(code CHAR(5))")
        assert rows(db, "SELECT count(*) FROM t WHERE code = 'ab'") == [(1,)]


def test_f16_dates_of_a_spark_that_noted_no_version_are_in_its_calendar(db, tmp_path):
    table = pa.table({"d": pa.array([-719_164], pa.int32()).cast(pa.date32())})
    note = {"type": "struct", "fields": [{"name": "d", "type": "date", "nullable": True}]}
    with pq.ParquetWriter(tmp_path / "a.parquet", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(
            {"org.apache.spark.sql.parquet.row.metadata": json.dumps(note)}
        )
    with may_refuse():
        attach(db, tmp_path)
        assert rows(db, "SELECT d::text FROM t") == [("0001-01-01",)]


def test_f17_duckdbs_infinity_in_nanoseconds_is_no_time_of_2262(db, tmp_path):
    duckdb.sql(f"COPY (SELECT 'infinity'::timestamp_ns AS v) TO '{tmp_path}/a.parquet'")
    with may_refuse():
        attach(db, tmp_path)
        assert rows(db, "SELECT v::text FROM t") == [("infinity",)]


def test_f18_a_negative_time_does_not_lose_its_sign(db, tmp_path):
    """fastparquet writes a timedelta as a time."""
    write(tmp_path / "a.parquet", v=pa.array([-5_000_000]).view(pa.time64("us")))
    with may_refuse():
        attach(db, tmp_path)
        assert rows(db, "SELECT v::text FROM t") == [("-00:00:05",)]


def test_f19_a_timestamp_in_seconds_is_exported_as_a_timestamp(db, tmp_path):
    db.execute("CREATE TABLE s (at timestamp(0)); INSERT INTO s VALUES ('2026-03-01 10:00')")
    db.execute(f"COPY s TO '{tmp_path}/out.parquet'")
    assert duckdb.sql(f"FROM '{tmp_path}/out.parquet'").fetchall() == [
        (dt.datetime(2026, 3, 1, 10),)
    ]


def test_f20_an_interval_comes_back_from_parquet_as_it_was(db, tmp_path):
    db.execute("CREATE TABLE s (v interval)")
    with may_refuse():
        values = "VALUES (interval '36 hours'), (interval '1 day 12 hours')"
        db.execute(f"COPY (SELECT * FROM ({values}) AS given (v)) TO '{tmp_path}/out.parquet'")
        db.execute(f"COPY s FROM '{tmp_path}/out.parquet'")
        assert rows(db, "SELECT v::text FROM s ORDER BY 1") == [("1 day 12:00:00",), ("36:00:00",)]


def test_f21_a_column_that_two_folders_name_has_one_value(db, tmp_path):
    write(tmp_path / "k=1/k=2/a.parquet", id=[1])
    with may_refuse():
        attach(db, tmp_path)
        ((k,),) = rows(db, "SELECT k FROM t")
        assert rows(db, f"SELECT id FROM t WHERE k = {k}") == [(1,)]


@pytest.mark.parametrize(
    "test", ["at IS NOT DISTINCT FROM {}", "array_position(ARRAY[at], {}) = 1"]
)
def test_f22_milliseconds_do_not_match_a_finer_constant(db, tmp_path, test):
    write(tmp_path / "a.parquet", at=pa.array([1], pa.timestamp("ms")))
    attach(db, tmp_path)
    for it in ("at = {}", test):
        condition = it.format("'1970-01-01 00:00:00.0012'")
        assert rows(db, f"SELECT count(*) FROM t WHERE {condition}") == [(0,)]


def test_f23_a_quoted_carriage_return_in_the_first_row_is_loaded(db, tmp_path):
    db.execute(f"COPY (SELECT E'a\\rb') TO '{tmp_path}/out.csv'")
    db.execute(f"CREATE TABLE s (v text); COPY s FROM '{tmp_path}/out.csv'")
    assert rows(db, "SELECT v FROM s") == [("a\rb",)]


def test_f24_the_mark_of_a_folder_named_like_a_file_is_no_file(db, store, tmp_path):
    write(tmp_path / "march.parquet/part-0.parquet", id=[1])
    store.upload(tmp_path, "s3://lake/f24")
    attach(db, "s3://lake/f24/")
    store.client.put_object(Bucket="lake", Key="f24/march.parquet/", Body=b"")
    assert rows(db, "SELECT id FROM t") == [(1,)]


def test_f25_files_in_two_units_of_time_are_widened_only_if_they_fit(db, tmp_path):
    write(tmp_path / "a.parquet", at=pa.array([dt.datetime(9999, 12, 31)], pa.timestamp("us")))
    write(tmp_path / "b.parquet", at=pa.array([dt.datetime(2026, 3, 1)], pa.timestamp("ns")))
    try:
        attach(db, tmp_path)
    except psycopg.errors.DatatypeMismatch:
        return
    assert rows(db, "SELECT at::date::text FROM t ORDER BY 1") == [("2026-03-01",), ("9999-12-31",)]


def test_f26_a_location_that_ends_in_a_slash_is_the_folder(db):
    db.execute("COPY (SELECT 'old' AS v) TO 's3://lake/f26/scans.parquet'")
    with may_refuse():
        db.execute("COPY (SELECT 'new' AS v) TO 's3://lake/f26/scans.parquet/'")
        attach(db, "s3://lake/f26/scans.parquet/")
        assert rows(db, "SELECT v FROM t") == [("new",)]


def test_f27_the_bounds_of_strings_from_parquet_mr_1_6_rule_out_nothing(db, tmp_path):
    """It kept both bounds in a buffer that it reused, so both became the last value."""
    file = parquet.written(pa.table({"v": ["AMS", "ZRH", "OSL"]}), store_schema=False)
    start, footer = parquet.footer(file).start, file[parquet.footer(file).start : -8]
    writer = pq.read_metadata(pa.BufferReader(file)).created_by.encode()
    for true, forged in [
        (b"\x36\0\x28\3ZRH\x18\3AMS\x11\x11", b"\x18\3OSL\x18\3OSL\x16\0"),
        (bytes([len(writer)]) + writer, b"\x18parquet-mr version 1.6.0"),
    ]:
        assert footer.count(true) == 1
        footer = footer.replace(true, forged)
    path = tmp_path / "a.parquet"
    path.write_bytes(file[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")
    assert len(pq.read_table(path, filters=[("v", "=", "AMS")])) == 1
    attach(db, path)
    assert rows(db, "SELECT v FROM t WHERE v = 'AMS'") == [("AMS",)]


@pytest.fixture(params=["disk", "bucket"])
def place(request, store, tmp_path):
    """Gives the location of all that has been written under `tmp_path`."""
    url = f"s3://lake/{uuid.uuid4().hex}"
    if request.param == "disk":
        return lambda: f"{tmp_path}/"
    return lambda: store.upload(tmp_path, url) or f"{url}/"


def test_f2_an_unfinished_export_inside_a_table_is_passed_over(db, tmp_path, place):
    staged, earlier = (f"_staging-{'1' * digits}/a.tmp" for digits in (56, 32))
    for folder, marks in enumerate([[], ["_SUCCESS", staged], [staged], [earlier]]):
        for name in ["part-00001.parquet", *marks]:
            write(tmp_path / f"day={folder}" / name, id=[folder])
    attach(db, place())
    db.execute(f"CREATE TABLE s (id int8); COPY s FROM '{place()}'")
    for source in ("t", "s", "t WHERE day < 9"):
        assert rows(db, f"SELECT id FROM {source} ORDER BY id") == [(0,), (1,)]


def test_f3_folders_that_are_swapped_are_read_anew(db, tmp_path):
    for folder, columns in [("t", {"a": [1], "b": [2]}), ("new", {"b": [3], "a": [4]})]:
        write(tmp_path / folder / "a.parquet", **columns)
        os.utime(tmp_path / folder / "a.parquet", (0, 0))
    attach(db, tmp_path / "t")
    assert rows(db, "SELECT a, b FROM t") == [(1, 2)]
    (tmp_path / "t").rename(tmp_path / "old")
    (tmp_path / "new").rename(tmp_path / "t")
    assert rows(db, "SELECT a, b FROM t") == [(4, 3)]


def test_f5_a_later_level_of_folders_gives_what_a_file_lacks(db, tmp_path, place):
    write(tmp_path / "day=1/a.parquet", id=[1], hour=[5])
    attach(db, place())
    write(tmp_path / "day=2/hour=6/a.parquet", id=[2])
    write(tmp_path / "day=2/hour=NULL/a.parquet", id=[3])
    place()
    assert rows(db, "SELECT id, hour FROM t ORDER BY id") == [(1, 5), (2, 6), (3, None)]
    assert rows(db, "SELECT id FROM t WHERE hour = 6") == [(2,)]


def test_f5_a_folder_gives_what_a_csv_file_lacks(db, tmp_path, place):
    (tmp_path / "old.csv").write_text("id,year\n1,2025\n")
    attach(db, place(), kind="CSV")
    (tmp_path / "year=2026").mkdir()
    (tmp_path / "year=2026/new.csv").write_text("id\n2\n")
    place()
    assert rows(db, "SELECT id, year FROM t ORDER BY id") == [(1, 2025), (2, 2026)]


def test_f5_a_folder_that_was_left_out_does_not_replace_a_files_value(db, tmp_path):
    write(tmp_path / "day=1/region=north/a.parquet", region=["Oslo"])
    attach(db, tmp_path, options="PARTITIONED BY (day)")
    assert rows(db, "SELECT region FROM t WHERE region = 'Oslo'") == [("Oslo",)]


def test_f6_only_a_partitions_own_folders_may_start_with_an_underscore(db, tmp_path, place):
    for folder in ("_k=1/day=1", "_k=1/_day=1", "_k=1/_tmp.day=1", "_k=1/next.tmp"):
        write(tmp_path / folder / "a.parquet", id=[1])
    attach(db, place())
    assert rows(db, "SELECT * FROM t") == [(1, 1, 1)]
    write(tmp_path / "_k=1/earlier.bak/a.parquet", id=[1])
    place()
    with pytest.raises(psycopg.errors.WrongObjectType):
        db.execute("SELECT * FROM t")


def test_f7_a_partition_is_empty_only_while_the_table_has_some_file(db, tmp_path):
    for day in (1, 2):
        write(tmp_path / f"day={day}/a.parquet", id=[1])
    attach(db, tmp_path)
    for day in (2, 1):
        assert rows(db, "SELECT count(*) FROM t WHERE day = 3") == [(0,)]
        (tmp_path / f"day={day}/a.parquet").unlink()
    with pytest.raises(psycopg.errors.UndefinedFile):
        db.execute("SELECT count(*) FROM t WHERE day = 3")


def test_f8_a_declared_text_is_in_utc_at_any_depth(db, tmp_path):
    at = pa.array([[0]], pa.list_(pa.timestamp("us", "Asia/Tokyo")))
    write(tmp_path / "a.parquet", a=at.flatten(), b=at, c=at)
    attach(db, tmp_path, "(a TEXT, b TEXT[], c TIMESTAMP[])")
    utc = "1970-01-01 00:00:00"
    assert rows(db, "SELECT a, b[1], c[1]::text FROM t") == [(f"{utc}+00", f"{utc}+00", utc)]


@pytest.mark.parametrize(
    ("kind", "stored", "text"),
    [
        (pa.int32(), -7, "-7"),
        (pa.date32(), -1, "1969-12-31"),
        (pa.time64("us"), 1_500_000, "00:00:01.5"),
        (pa.timestamp("us", "UTC"), 1, "1970-01-01 00:00:00.000001+00"),
        (pa.binary(), b"\0\xff", r"\x00ff"),
        (pa.binary(2), b"\xff\0", r"\xff00"),
    ],
    ids=str,
)
def test_f11_a_partition_of_any_type_gives_its_value(db, catalog, tmp_path, kind, stored, text):
    name, path = f"t{uuid.uuid4().hex}", tmp_path / "a.parquet"
    table = catalog.tables.create_table(f"f.{name}", pa.schema([("id", pa.int64()), ("v", kind)]))
    table.update_spec().add_identity("v").commit()
    only_id = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    pq.write_table(pa.table({"id": [1]}, only_id), path)
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent.DATA,
        file_path=f"file://{path}",
        file_format=manifest.FileFormat.PARQUET,
        partition=manifest.Record(stored),
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
        spec_id=table.spec().spec_id,
    )
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    attach_iceberg(db, catalog, name)
    assert rows(db, f"SELECT v::text FROM t WHERE v = '{text}'") == [(text,)]


def forged(file: bytes, *changes: tuple[bytes, bytes], writer: bytes = b"") -> bytes:
    """With these bytes of its footer replaced, and perhaps the name of its writer."""
    start, footer = parquet.footer(file).start, file[parquet.footer(file).start : -8]
    own = pq.read_metadata(pa.BufferReader(file)).created_by.encode()
    names = [tuple(bytes([len(it)]) + it for it in (own, writer or own))]
    for true, false in [*changes, *names]:
        assert true in footer
        footer = footer.replace(true, false)
    return file[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1"


@pytest.mark.parametrize(
    ("values", "least", "most", "false_least", "writer"),
    [
        ([10, 20, 30], 10, 30, 40, b""),
        ([10, 20, 30], 10, 30, 25, b"fastparquet-python version 2024.11.0 (build 0)"),
        ([1.5, 2.5, 3.5], 1.5, 3.5, 4.5, b""),
        (["AMS", "OSL", "ZRH"], "AMS", "ZRH", "ZZZ", b""),
    ],
)
def test_f13_false_bounds_rule_out_nothing(db, tmp_path, values, least, most, false_least, writer):
    def stored(value) -> bytes:
        if isinstance(value, str):
            return value.encode()
        return struct.pack("<q" if isinstance(value, int) else "<d", value)

    file = parquet.written(pa.table({"v": values}), store_schema=False)
    file = forged(file, (stored(least), stored(false_least)), writer=writer)
    (tmp_path / "a.parquet").write_bytes(file)
    attach(db, tmp_path)
    assert rows(db, f"SELECT count(*) FROM t WHERE v <= '{values[1]}' AND v < '{most}'") == [(2,)]


@pytest.mark.parametrize("kind", ["PARQUET", "CSV"])
def test_f15_declared_texts_are_trimmed_as_stored_ones_are(db, tmp_path, kind):
    if kind == "CSV":
        (tmp_path / "a.csv").write_text("c,v\nab   ,ab   \n")
    else:
        write(tmp_path / "a.parquet", c=["ab   "], v=["ab   "])
    attach(db, tmp_path, "(c CHAR(5), v VARCHAR(3))", kind)
    for condition in ("c = 'ab'", "c = 'ab '", "v = 'ab '", "v <= 'ab '"):
        assert rows(db, f"SELECT length(c), v FROM t WHERE {condition}") == [(2, "ab ")]


@pytest.mark.parametrize("unit", ["us", "ns"])
def test_f17_fastparquets_nat_is_null(db, tmp_path, unit):
    schema = pa.schema([pa.field("v", pa.timestamp(unit), nullable=False)])
    table = pa.table([pa.array([-(2**63), 0], pa.timestamp(unit))], schema=schema)
    file = forged(parquet.written(table, store_schema=False), writer=b"fastparquet-python")
    (tmp_path / "a.parquet").write_bytes(file)
    attach(db, tmp_path)
    assert rows(db, "SELECT v::text FROM t ORDER BY v") == [("1970-01-01 00:00:00",), (None,)]
    assert rows(db, "SELECT count(*) FROM t WHERE v IS NULL") == [(1,)]


def test_f18_times_outside_the_day_can_be_declared_as_intervals(db, tmp_path):
    times = pa.array([-5_000_000, 90_000_000_000]).view(pa.time64("us"))
    write(tmp_path / "a.parquet", v=times)
    attach(db, tmp_path, "(v INTERVAL)")
    assert rows(db, "SELECT v::text FROM t ORDER BY v") == [("-00:00:05",), ("25:00:00",)]


@pytest.mark.parametrize(
    "test",
    [
        "NOT (at IS DISTINCT FROM {})",
        "{} IS NOT DISTINCT FROM at",
        "at IN ({0}, {0}, '2000-01-01')",
        "at = ANY (ARRAY[{}::timestamp])",
        "{} = ANY (ARRAY[at] || at)",
        "ARRAY[at] @> ARRAY[{}::timestamp]",
        "array_remove(ARRAY[at], {}) = '{{}}'",
        "nullif(at, {}) IS NULL",
        "CASE at WHEN {} THEN true END",
        "at BETWEEN {0} AND {0}",
        "(at, 1) = ({}, 1)",
    ],
)
def test_f22_no_comparison_cuts_a_constant_to_milliseconds(db, test):
    db.execute("CREATE TABLE s (at timestamp(3)); INSERT INTO s VALUES ('1970-01-01 00:00:00.001')")
    for fraction, count in [("0012", 0), ("0008", 0), ("001", 1)]:
        condition = test.format(f"'1970-01-01 00:00:00.{fraction}'")
        assert rows(db, f"SELECT count(*) FROM s WHERE {condition}") == [(count,)]


@pytest.mark.parametrize("text", [b"a\nb\rc\n", b'a\n"b"\rc\n', b"a\nb\0\n"])
def test_f23_what_postgresql_refuses_in_csv_is_refused(db, tmp_path, text):
    (tmp_path / "in.csv").write_bytes(text)
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="line 2"):
        db.execute(f"CREATE TABLE s (v text); COPY s FROM '{tmp_path}/in.csv'")


def test_f20_intervals_and_seconds_inside_arrays_are_exported(db, tmp_path):
    values = "ARRAY[interval '1 day 2 hours'] AS i, ARRAY['2026-03-01'::timestamp(0)] AS at"
    db.execute(f"COPY (SELECT {values}) TO '{tmp_path}/out.parquet'")
    expected = {"i": [dt.timedelta(hours=26)], "at": [dt.datetime(2026, 3, 1)]}
    assert pq.read_table(tmp_path / "out.parquet").to_pylist() == [expected]
    attach(db, tmp_path)
    assert rows(db, "SELECT i[1]::text FROM t") == [("1 day 02:00:00",)]


def test_f25_files_in_two_units_of_time_that_fit_are_one_table(db, tmp_path):
    for unit in ("us", "ns"):
        write(tmp_path / f"{unit}.parquet", at=pa.array([1, None], pa.timestamp(unit)))
    attach(db, tmp_path)
    assert rows(db, "SELECT count(DISTINCT at) FROM t") == [(2,)]


@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_f28_an_export_keeps_the_mode_of_the_file_that_it_replaces(db, tmp_path, mode):
    (file := tmp_path / "out.csv").touch()
    file.chmod(mode)
    db.execute(f"COPY (SELECT 1) TO '{file}'")
    assert (file.read_text(), file.stat().st_mode & 0o777) == ("1\n", mode)


EXTREMES = {
    "bool": ["t", "f"],
    "int2": ["-32768"],
    "int8": ["-9223372036854775808", "9223372036854775807"],
    "float4": ["NaN", "-Infinity", "-0", "1e-45", "3.4028235e38"],
    "float8": ["NaN", "Infinity", "-0", "5e-324", "0.1", "1.7976931348623157e308"],
    "numeric(38,10)": ["-9999999999999999999999999999.9999999999", "0.0000000001"],
    "text": ["", " a, b ", "NULL", "\\.", '"{\\}', "\r", "a\r\nb", "\ufeffa"],
    "bytea": ["\\x", "\\x005c2220", " a "],
    "uuid": ["ffffffff-0000-0000-0000-000000000001"],
    "jsonb": ['{"a": [1, "b,\\"c"]}', "null"],
    "date": ["0044-03-15 BC", "10000-01-01", "1969-12-31"],
    "time": ["00:00", "23:59:59.999999", "24:00"],
    "timestamp": ["0001-01-01 00:00:00.000001 BC", "12345-12-31 23:59:59.999999"],
    "timestamp(0)": ["1969-12-31 23:59:59", "9999-12-31"],
    "timestamptz": ["1960-01-01 00:00:00+00", "0044-03-15 12:00:00.5+00 BC"],
    "interval": ["-1 day -00:00:00.000001", "3 days 23:00:00", "0"],
}


@pytest.mark.parametrize("target", ["one.csv", "many/", "one.parquet", "parquet/"])
def test_f4_every_type_comes_back_from_an_export(db, postgres, tmp_path, target):
    """Alone and in arrays. The coordinator writes one file, and the workers a folder."""
    options = "(FORMAT parquet)" if "parquet" in target else "(FORMAT csv)"

    def cells(row: int):
        for kind, texts in EXTREMES.items():
            value = f"'{texts[row]}'::{kind}" if row < len(texts) else f"NULL::{kind}"
            yield value
            if f"{kind}[]" in kinds:
                yield f"ARRAY[{value}, NULL::{kind}]"

    kinds = [f"{kind}{array}" for kind in EXTREMES for array in ("", "[]")]
    kinds.remove("interval[]")  # No stored table can have it.
    names = [f"c{at}" for at in range(len(kinds))]
    source = " UNION ALL ".join(f"SELECT {row}, {', '.join(cells(row))}" for row in range(9))
    source = f"SELECT * FROM ({source}) AS given (id, {', '.join(names)})"
    texts = f"SELECT id, {', '.join(f'{it}::text' for it in names)} FROM ({{}}) AS it ORDER BY id"
    columns = ", ".join(f"{name} {kind}" for name, kind in zip(names, kinds, strict=True))
    db.execute("SET TIME ZONE 'Africa/Monrovia'")
    db.execute(f"COPY ({source}) TO '{tmp_path}/{target}' {options}")
    if "csv" in options:
        postgres.execute(f"DROP TABLE IF EXISTS s; CREATE TABLE s (id int, {columns})")
        for file in tmp_path.rglob("*.csv"):
            with postgres.cursor().copy("COPY s FROM STDIN (FORMAT csv)") as copy:
                copy.write(file.read_bytes())
        assert rows(postgres, texts.format("TABLE s")) == rows(postgres, texts.format(source))
    db.execute(f"CREATE TABLE s (id int, {columns}); COPY s FROM '{tmp_path}/{target}' {options}")
    assert rows(db, texts.format("SELECT * FROM s")) == rows(db, texts.format(source))


def test_f4_nanoseconds_are_exported_in_full(db, tmp_path):
    at = pa.array([-1, 1_500_000_000, 0], pa.timestamp("ns", "UTC"))
    write(tmp_path / "a.parquet", at=at, time=pa.array([1, 0, None], pa.time64("ns")))
    attach(db, tmp_path / "a.parquet")
    db.execute(f"COPY (SELECT * FROM t ORDER BY at) TO '{tmp_path}/out.csv'")
    assert (tmp_path / "out.csv").read_text().splitlines() == [
        "1969-12-31 23:59:59.999999999+00,00:00:00.000000001",
        "1970-01-01 00:00:00+00,",
        "1970-01-01 00:00:01.5+00,00:00:00",
    ]


@pytest.mark.parametrize("target", ["one.csv", "many/"])
@pytest.mark.parametrize("value", ["named_struct('a', 1)", "ARRAY[ARRAY[1]]", "ARRAY[ROW(1)]"])
def test_f4_what_no_text_is_cast_to_is_refused(db, tmp_path, target, value):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute(f"COPY (SELECT {value}) TO '{tmp_path}/{target}' (FORMAT csv)")


def test_f29_a_chunk_whose_size_leaves_out_its_dictionarys_header_is_read(db, tmp_path):
    """So wrote parquet-mr before 1.2.9."""
    table = pa.table({"v": ["AMS", "OSL", "AMS"]})
    file = parquet.written(table, store_schema=False, compression="none", write_statistics=False)
    size = pq.read_metadata(pa.BufferReader(file)).row_group(0).column(0).total_compressed_size
    sizes = [
        b"\x16" + parquet.varint(2 * it) for it in (size, size - len(parquet.pages(file)[0].header))
    ]
    (tmp_path / "a.parquet").write_bytes(forged(file, tuple(sizes), writer=b"parquet-mr"))
    attach(db, tmp_path)
    assert rows(db, "SELECT v FROM t ORDER BY v") == [("AMS",), ("AMS",), ("OSL",)]


def test_f29_a_field_that_a_writer_has_added_to_its_footer_is_passed_over(db, tmp_path):
    """Dremio's list has the id that the length of a Bloom filter got later."""
    file = parquet.written(pa.table({"v": [7]}), use_dictionary=False, write_statistics=False)
    encodings = b"\x1c\x15\x00\x15\x00\x15\x02\x00"
    foreign = b"\x29\x1c\x15\x02\x00"
    (tmp_path / "a.parquet").write_bytes(forged(file, (encodings, encodings + foreign)))
    assert pq.read_table(tmp_path / "a.parquet").to_pylist() == [{"v": 7}]
    attach(db, tmp_path)
    assert rows(db, "SELECT v FROM t") == [(7,)]


@pytest.mark.parametrize("target", ["one.parquet", "many/"])
def test_f30_damage_in_a_parquet_export_is_found(db, tmp_path, target):
    """Other readers agree with the checksums, and the index of pages still leads to them."""
    source = (
        "SELECT i, (i % 7)::text AS s, ARRAY[i] AS l FROM generate_series(1::int8, 600000) g(i)"
    )
    db.execute(f"COPY ({source}) TO '{tmp_path}/{target}'")
    files = sorted(tmp_path.rglob("*.parquet"))
    assert sum(len(pq.read_table(it, page_checksum_verification=True)) for it in files) == 600_000
    assert duckdb.sql(f"SELECT sum(i) FROM '{tmp_path}/**/*.parquet'").fetchall() == [
        (180000300000,)
    ]
    attach(db, tmp_path)
    assert rows(db, "SELECT s, l FROM t WHERE i = 500001") == [("5", [500_001])]
    file = bytearray(files[0].read_bytes())
    file[parquet.pages(bytes(file))[0].body[-1]] ^= 1
    files[0].write_bytes(file)
    with pytest.raises(psycopg.errors.DataCorrupted, match="checksum"):
        db.execute("SELECT sum(i) FROM t")


@pytest.mark.parametrize("late", [True, False])
@pytest.mark.parametrize(
    ("columns", "options"), [("", ""), ("(id int8, day int8)", ""), ("", "PARTITIONED BY (day)")]
)
def test_f31_folders_name_a_column_in_any_capitals(db, tmp_path, place, late, columns, options):
    for day, folder in enumerate(["Day", "day", "DAY"]):
        write(tmp_path / f"{folder}={day}/a.parquet", id=[day])
        if (late and day == 1) or (not late and day == 2):
            attach(db, place(), columns, options=options)
    place()
    assert rows(db, "SELECT * FROM t ORDER BY id") == [(0, 0), (1, 1), (2, 2)]
    assert rows(db, "SELECT id FROM t WHERE day = 2") == [(2,)]


def test_f31_names_that_differ_in_capitals_stay_apart_where_both_have_values(db, tmp_path):
    write(tmp_path / "k=1/K=2/DAY=3/a.parquet", day=[4])
    attach(db, tmp_path)
    assert rows(db, 'SELECT k, "K", "DAY", day FROM t') == [(1, 2, 3, 4)]


def test_f31_a_load_takes_a_folder_in_capitals(db, tmp_path):
    write(tmp_path / "day=1/a.parquet", id=[1])
    write(tmp_path / "DAY=2/a.parquet", id=[2])
    db.execute(f"CREATE TABLE s (id int8, day int8); COPY s FROM '{tmp_path}/'")
    assert rows(db, "SELECT * FROM s ORDER BY id") == [(1, 1), (2, 2)]


@pytest.mark.parametrize("encoding", ["plain", "dictionary"])
@pytest.mark.parametrize(
    ("values", "true", "false"),
    [
        (pa.array([10, 77, 90]), b"M\0\0\0", b"M\0\1\0"),
        (pa.array([10, 77, 90], pa.uint8()), b"M\0\0\0", b"\xcd\0\0\0"),
        (pa.array([10, 77, 90], pa.date32()), b"M\0\0\0", b"M\0\0\x80"),
        (pa.array([1.0, 1.5, 2.0]), b"\xf8\x3f", b"\xf8\xbf"),
        (pa.array(map(Decimal, [10, 77, 90]), pa.decimal128(9, 0)), b"\0\0\0M", b"\0\1\0M"),
        (pa.array(["AMS", "OSL", "ZRH"]), b"OSL", b"oSL"),
    ],
    ids=lambda it: str(getattr(it, "type", "")),
)
def test_f32_a_value_outside_its_bounds_is_damage(db, tmp_path, values, true, false, encoding):
    options = {"compression": "none", "use_dictionary": encoding == "dictionary"}
    file = parquet.written(pa.table({"v": values}), **options)
    at = file.index(true, parquet.pages(file)[0].body.start)
    (tmp_path / "a.parquet").write_bytes(file[:at] + false + file[at + len(false) :])
    attach(db, tmp_path)
    with pytest.raises(psycopg.errors.DataCorrupted, match="bounds"):
        db.execute("SELECT v FROM t")


def test_f32_a_null_more_than_were_counted_is_damage(db, tmp_path):
    table = pa.table({"v": [1, None, 2, 3]})
    file = bytearray(parquet.written(table, compression="none", use_dictionary=False))
    file[file.index(0b1101, parquet.pages(file)[0].body.start)] ^= 1
    (tmp_path / "a.parquet").write_bytes(file)
    attach(db, tmp_path)
    with pytest.raises(psycopg.errors.DataCorrupted, match="NULLs"):
        db.execute("SELECT v FROM t")


def test_f32_what_bounds_leave_out_is_no_damage(db, tmp_path):
    """Unused values of a dictionary, NaN, the other zero, and the end of a long text."""
    unused = pa.DictionaryArray.from_arrays([1, 1, None], ["a", "m", "z"])
    write(tmp_path / "a.parquet", d=unused, f=[float("nan"), -0.0, 0.0], t=["z" * 9000, "", None])
    attach(db, tmp_path)
    assert rows(db, "SELECT max(d), max(f)::text, max(length(t)) FROM t") == [("m", "NaN", 9000)]


@pytest.mark.parametrize("target", ["one.parquet", "many/"])
def test_f32_damage_in_the_footer_or_the_indexes_of_an_export_is_found(db, tmp_path, target):
    db.execute(f"COPY (SELECT * FROM generate_series(70, 90) g(i)) TO '{tmp_path}/{target}'")
    (path,) = tmp_path.rglob("*.parquet")
    file = path.read_bytes()
    after_pages = parquet.pages(file)[-1].body.stop
    bounds = [it.start() for it in re.compile(b"F\0\0\0").finditer(file, after_pages)]
    assert bounds[0] < parquet.footer(file).start < bounds[-1]
    attach(db, path)
    for at in bounds:
        path.write_bytes(file[:at] + b"G" + file[at + 1 :])
        with pytest.raises(psycopg.errors.DataCorrupted, match="checksum"):
            db.execute("SELECT i FROM t WHERE i = 70")


def test_f32_only_a_checksum_finds_damage_that_makes_another_valid_file(db, tmp_path):
    """Without one, the damaged file is, byte for byte, what pyarrow writes of 21."""

    def damaged(**options) -> bytes:
        file = bytearray(parquet.written(pa.table({"n": [10, 20, 40]}), **options))
        file[parquet.pages(file)[0].body[-16]] ^= 1
        return bytes(file)

    plain = {"compression": "none", "use_dictionary": False}
    assert damaged(**plain) == parquet.written(pa.table({"n": [10, 21, 40]}), **plain)
    (tmp_path / "a.parquet").write_bytes(damaged(**plain, write_page_checksum=True))
    attach(db, tmp_path)
    with pytest.raises(psycopg.errors.DataCorrupted):
        rows(db, "SELECT n FROM t ORDER BY n")


@pytest.mark.parametrize(
    ("name", "is_icebergs"),
    [
        ("00000-0-{}.parquet", True),
        ("00003-417-{}-0-00001.parquet", True),
        ("0101/0110/day=1/00000-3-{}-00001-deletes.parquet", True),
        ("20260301_101500_00042_k7xq2-{}.parquet", True),
        ("20260301_101500_00042_k7xq2_{}.parquet", False),
        ("part-00000-{}-c000.snappy.parquet", False),
        ("{}-0.parquet", False),
    ],
)
def test_f33_icebergs_data_is_told_by_its_names(db, tmp_path, place, name, is_icebergs):
    write(tmp_path / "first.parquet", id=[1])
    attach(db, place())
    write(tmp_path / (name := name.format(uuid.uuid4())), id=[2])
    db.execute(f"CREATE TABLE s (id int8); COPY s FROM '{place()}{name}'")
    refusal = pytest.raises(psycopg.errors.WrongObjectType, match="Iceberg")
    with refusal if is_icebergs else contextlib.nullcontext():
        assert rows(db, "SELECT id FROM t ORDER BY id") == [(1,), (2,)]


def forged_as(forgery, writer: str | None, table: pa.Table, **layout) -> bytes:
    file = parquet.written(table, store_schema=False, write_page_index=True, **layout)
    return bounds.forge(file, forgery, writer, random.Random(0))


def test_f35_bounds_of_pages_that_contradict_themselves_rule_out_nothing(db, tmp_path):
    table = pa.table({"l": range(8), "f": [1.0, 2.0] * 4})
    for forgery, test in [(bounds.pages_swapped, "l = 5"), (bounds.pages_of_nan, "f < 9")]:
        (tmp_path / "a.parquet").write_bytes(forged_as(forgery, None, table, max_rows_per_page=4))
        db.execute("DROP TABLE IF EXISTS t")
        attach(db, tmp_path)
        assert rows(db, f"SELECT count(*) FROM t WHERE {test}") == [(1 if "l" in test else 8,)]


def test_f35_one_inverted_row_group_discredits_the_others(db, tmp_path):
    def shifted(chunk, _) -> None:
        chunk.claim(chunk.values[0], chunk.values[1])

    table = pa.table({"l": [30, 10, 20, 1, 2, 9]})
    (tmp_path / "a.parquet").write_bytes(forged_as(shifted, None, table, row_group_size=3))
    attach(db, tmp_path)
    assert rows(db, "SELECT l FROM t WHERE l = 9") == [(9,)]


@pytest.mark.parametrize(
    ("forgery", "writer"),
    [
        (bounds.no_nulls_in_categories, "parquet-cpp-arrow version 5.0.0"),
        (bounds.nulls_unknown, None),
        (bounds.too_many_nulls, None),
    ],
)
def test_f36_a_false_count_of_nulls_changes_no_answer(db, tmp_path, forgery, writer):
    (tmp_path / "a.parquet").write_bytes(forged_as(forgery, writer, pa.table({"s": ["a", None]})))
    attach(db, tmp_path)
    for test in ("IS NULL", "IS NOT NULL", "= 'a'"):
        assert rows(db, f"SELECT count(*) FROM t WHERE s {test}") == [(1,)]


def test_f35_inverted_bounds_in_an_iceberg_manifest_rule_out_nothing(db, catalog, tmp_path):
    """`add_files` copies them from the footer."""
    rows_of, path = pa.table({"l": [10, 20, 30]}), tmp_path / "a.parquet"
    path.write_bytes(forged_as(bounds.swapped, None, rows_of))
    catalog.tables.create_table("f.f35", rows_of.schema).add_files([f"file://{path}"])
    attach_iceberg(db, catalog, "f35")
    assert rows(db, "SELECT l FROM t WHERE l = 20") == [(20,)]


def inflating(file: bytes, mib: int) -> bytes:
    """An Avro file that is compressed by deflate, with one more block of so many zeros."""
    packer = zlib.compressobj(wbits=-15)
    packed = (packer.compress(bytes(1 << 20)) + packer.flush(zlib.Z_FULL_FLUSH)) * mib
    packed += packer.flush()
    return file + parquet.varint(2) + parquet.varint(2 * len(packed)) + packed + file[-16:]


@pytest.mark.alone
@pytest.mark.parametrize("bomb", ["list", "manifest", "huge manifest", "deletes"])
def test_c29_icebergs_metadata_takes_bounded_memory(new_cluster, catalog, tmp_path, bomb):
    name, data = f"t{uuid.uuid4().hex}", pa.table({"id": [1]})
    table = catalog.tables.create_table(f"f.{name}", data.schema, f"file://{tmp_path}")
    table.append(data)
    last = table.current_snapshot()
    location = last.manifest_list if bomb == "list" else last.manifests(table.io)[0].manifest_path
    path = Path(location.removeprefix("file://"))
    if bomb == "deletes":
        names = pa.DictionaryArray.from_arrays([0] * 1000, ["a" * (2 << 20)])
        iceberg.add_delete_file(table, pa.table({"file_path": names, "pos": range(1000)}))
    elif bomb == "huge manifest":
        os.truncate(path, 2 << 30)
    else:
        path.write_bytes(inflating(path.read_bytes(), 2048))
    with new_cluster() as cluster, cluster.connect() as db:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            attach_iceberg(db, catalog, name)
            db.execute("SELECT id FROM t")
        assert cluster.coordinator.peak_memory_bytes < 1500 << 20


def test_f34_an_export_that_died_while_it_was_published_is_cleared_away(
    new_cluster, store, tmp_path
):
    with new_cluster() as cluster:
        with half_published(cluster, store, tmp_path, "s3://lake/f34/"):
            with cluster.connect() as db, pytest.raises(psycopg.errors.DuplicateFile):
                db.execute("COPY (SELECT 1) TO 's3://lake/f34/'")
            cluster.coordinator.kill()
        cluster.stop()
        cluster.start()
        with cluster.connect() as db:
            db.execute("COPY (SELECT 7 AS id) TO 's3://lake/f34/' (FORMAT csv)")
    assert store.objects("s3://lake/f34/") == {"part-00000.csv": b"7\n", "_SUCCESS": b""}


@pytest.mark.parametrize("held", ["publishing", "part-00000.csv"])
def test_f34_a_paused_export_and_its_successor_never_both_write(store, tmp_path, held):
    """One that has begun to publish is left alone. One that has not wakes up to touch nothing."""
    url, has_come, may_go = f"s3://lake/{uuid.uuid4().hex}/", threading.Event(), threading.Event()

    def weather(request):
        if request.method == "PUT" and request.path.endswith(held) and not has_come.is_set():
            has_come.set()
            may_go.wait(90)

    def copy(coordinator, value: str) -> bool:
        with cluster.connect(coordinator) as db, contextlib.suppress(psycopg.errors.DuplicateFile):
            return bool(db.execute(f"COPY (SELECT '{value}') TO '{url}' (FORMAT csv)"))
        return False

    size = {"workers": 1, "coordinators": 2, "environment": s3.environment(store.url)}
    with (
        Cluster(tmp_path, ["s3://lake"], **size) as cluster,
        store.under(weather),
        ThreadPoolExecutor() as threads,
        cluster.connect(cluster.coordinators[1]) as witness,
    ):
        first = threads.submit(copy, cluster.coordinators[0], "first")
        wait_until(has_come.is_set, "the request")
        cluster.coordinators[0].pause()
        try:
            running = "SELECT 1 FROM system.queries WHERE sql LIKE 'COPY%' AND finished_at IS NULL"
            wait_until(lambda: not rows(witness, running), "the first to be given up")
            second = copy(cluster.coordinators[1], "second")
        finally:
            cluster.coordinators[0].resume()
            may_go.set()
        assert (first.result(), second) == (held != "publishing", held == "publishing")
    content = b"second\n" if second else b"first\n"
    assert store.objects(url) == {"part-00000.csv": content, "_SUCCESS": b""}


def test_f34_only_what_an_export_of_this_cluster_left_is_cleared_away(db, tmp_path):
    for folder, names in enumerate([[f"_staging-{'0' * 56}/a"], ["_staging-1/a"], ["a.parquet"]]):
        for name in ["part-00000.parquet", *names]:
            write(tmp_path / str(folder) / name, id=[1])
        with pytest.raises(psycopg.errors.DuplicateFile):
            db.execute(f"COPY (SELECT 1) TO '{tmp_path}/{folder}/'")
    assert sum(it.is_file() for it in tmp_path.rglob("*")) == 6


@pytest.mark.parametrize(
    ("target", "held"),
    [("a.csv", "uploads"), ("a.csv", "partNumber"), ("a/", "list-type"), ("a/", "/part-")],
)
def test_c30_an_export_obeys_its_timeout_while_the_store_is_silent(db, store, target, held):
    """And it is not published when the store answers after all."""
    name, may_go = uuid.uuid4().hex, threading.Event()
    db.execute("SET statement_timeout = '2s'")
    with store.under(lambda it: None if held not in it.path or may_go.wait(90) else "drop"):
        try:
            with pytest.raises(psycopg.errors.QueryCanceled):
                db.execute(f"COPY (SELECT 1) TO 's3://lake/{name}/{target}'")
        finally:
            may_go.set()
    db.execute("RESET statement_timeout")
    running = f"SELECT 1 FROM system.queries WHERE sql LIKE 'COPY%{name}%' AND finished_at IS NULL"
    wait_until(lambda: not rows(db, running), "the export to end")
    assert store.objects(f"s3://lake/{name}/") == {}


def test_f37_a_uuid_is_exported_as_one(db, tmp_path):
    one = uuid.uuid4()
    db.execute(
        f"COPY (SELECT v, ARRAY[v] l FROM (SELECT '{one}'::uuid v)) TO '{tmp_path}/a.parquet'"
    )
    assert duckdb.sql(f"FROM '{tmp_path}/a.parquet'").fetchall() == [(one, [one])]
    attach(db, tmp_path, "(v TEXT, l TEXT[])")
    assert rows(db, "SELECT v, l FROM t") == [(str(one), [str(one)])]


def test_f38_an_exported_csv_file_is_read_in_place(db, tmp_path):
    source = (
        "SELECT i = 1 AS b, ARRAY[i, NULL] AS l, '[1]'::jsonb AS j FROM generate_series(1, 2) g(i)"
    )
    db.execute(f"COPY ({source}) TO '{tmp_path}/a.csv' (HEADER)")
    attach(db, tmp_path, "(b bool, l int[], j jsonb)", "CSV")
    assert rows(db, "SELECT * FROM t ORDER BY l") == rows(db, source)
    db.execute("DROP TABLE t")
    attach(db, tmp_path, kind="CSV")
    assert rows(db, "SELECT b FROM t ORDER BY l") == [(True,), (False,)]


def test_f38_the_greatest_unsigned_integer_is_loaded_from_csv(db, tmp_path):
    write(tmp_path / "a.parquet", v=pa.array([2**64 - 1], pa.uint64()))
    attach(db, tmp_path / "a.parquet")
    db.execute(f"CREATE TABLE s AS SELECT * FROM t; COPY t TO '{tmp_path}/a.csv'")
    db.execute(f"COPY s FROM '{tmp_path}/a.csv'")
    assert rows(db, "SELECT v::text FROM s") == [(str(2**64 - 1),)] * 2


def test_f39_a_staging_folder_of_somebody_else_hides_no_file(db, tmp_path, place):
    for name in ("part-00000.parquet", "z.parquet", "_staging-march/part-00001.parquet"):
        write(tmp_path / name, id=[1])
    attach(db, place())
    assert rows(db, "SELECT count(*) FROM t") == [(2,)]


@pytest.mark.parametrize("ending", [".bak", ".tmp", "~"])
def test_f39_a_copy_of_a_partition_doubles_no_row(db, tmp_path, place, ending):
    for folder in ("region=north", f"region=south{ending}"):
        write(tmp_path / folder / "day=1/a.parquet", id=[1])
    attach(db, place())
    assert rows(db, "SELECT max(region) FROM t") == [(f"south{ending}",)]
    write(tmp_path / f"region=north{ending}/day=1/a.parquet", id=[1])
    place()
    with pytest.raises(psycopg.errors.WrongObjectType):
        db.execute("SELECT count(*) FROM t")


def test_f39_a_folder_gives_its_value_to_a_column_without_a_type(db, tmp_path):
    write(tmp_path / "old.parquet", year=[2025])
    attach(db, tmp_path)
    write(tmp_path / "year=2026/new.parquet", year=pa.nulls(1))
    assert rows(db, "SELECT year FROM t ORDER BY 1") == [(2025,), (2026,)]


def test_g22_a_column_of_one_old_file_among_very_many_is_found(db, tmp_path):
    write(tmp_path / "first.parquet", id=[1])
    attach(db, tmp_path)
    for number in range(4_200):
        os.link(tmp_path / "first.parquet", tmp_path / f"{number}.parquet")
    write(tmp_path / "2100a.parquet", id=[2], city=["Oslo"])
    os.utime(tmp_path / "2100a.parquet", (0, 0))
    assert rows(db, "SELECT * FROM t WHERE id = 2") == [(2, "Oslo")]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT city FROM t WHERE id = 2", "Oslo"),
        ("SELECT s FROM t WHERE id = 2", "{a: 1, b: 7}"),
        ("SELECT count(*) FROM t NATURAL JOIN (VALUES (2, 'Rome')) v (id, city)", "0"),
        ("SELECT (SELECT max(city) FROM t) FROM (VALUES ('Rome')) v (city)", "Oslo"),
        ("SELECT count(*) FROM (VALUES ('Rome')) v (city) WHERE city IN (SELECT city FROM t)", "0"),
        ("SELECT min(id), 7 AS city FROM t GROUP BY city ORDER BY 1 DESC", "2"),
        ("CREATE TABLE s AS SELECT t.* FROM t; SELECT max(city) FROM s", "Oslo"),
    ],
)
def test_g22_whatever_depends_on_the_columns_of_a_bucket_finds_them(
    db, store, tmp_path, sql, expected
):
    location = f"s3://lake/{tmp_path.name}"
    write(tmp_path / "first.parquet", id=[1], s=[{"a": 1}])
    store.upload(tmp_path, location)
    attach(db, f"{location}/")
    write(tmp_path / "150a.parquet", id=[2], s=[{"a": 1, "b": 7}], city=["Oslo"])
    store.upload(tmp_path, location)
    for number in range(300):
        os.link(tmp_path / "first.parquet", tmp_path / f"{number}.parquet")
    (tmp_path / "150a.parquet").unlink()
    store.upload(tmp_path, location)
    assert db.pgconn.exec_(sql.encode()).get_value(0, 0) == expected.encode()


def test_g24_a_new_view_has_the_columns_of_files_that_came_before_it(db, tmp_path):
    write(tmp_path / "a.parquet", id=[1])
    attach(db, tmp_path)
    write(tmp_path / "b.parquet", id=[2], city=["Oslo"])
    with db.transaction(force_rollback=True):
        db.execute("CREATE VIEW v AS SELECT * FROM t")
        assert rows(db, "SELECT * FROM v WHERE id = 2") == [(2, "Oslo")]


@pytest.mark.parametrize(("value", "test"), [("infinity", "> '2263"), ("-infinity", "< '1600")])
def test_f17_infinity_in_nanoseconds_is_not_skipped_by_its_bounds(db, tmp_path, value, test):
    duckdb.sql(f"COPY (SELECT '{value}'::timestamp_ns AS v) TO '{tmp_path}/a.parquet'")
    attach(db, tmp_path)
    with may_refuse():
        assert rows(db, f"SELECT count(*) FROM t WHERE v {test}-01-01'") == [(1,)]


def test_f17_fastparquets_nat_in_int96_is_null(db, tmp_path):
    schema = pa.schema([pa.field("v", pa.timestamp("ns"), nullable=False)])
    table = pa.table([pa.array([7, 0], pa.timestamp("ns"))], schema=schema)
    plain = {"compression": "none", "use_dictionary": False, "store_schema": False}
    file = parquet.written(table, use_deprecated_int96_timestamps=True, **plain)
    days, nanoseconds = divmod(-(2**63), 86_400 * 10**9)
    seven, nat = (struct.pack("<qi", n, 2_440_588 + d) for n, d in [(7, 0), (nanoseconds, days)])
    file = forged(file.replace(seven, nat), writer=b"fastparquet-python")
    (tmp_path / "a.parquet").write_bytes(file)
    attach(db, tmp_path)
    assert rows(db, "SELECT v::text FROM t ORDER BY v") == [("1970-01-01 00:00:00",), (None,)]


def test_f18_a_list_of_times_outside_the_day_can_be_declared_as_intervals(db, tmp_path):
    times = pa.array([-5_000_000]).view(pa.time64("us"))
    write(tmp_path / "a.parquet", l=pa.ListArray.from_arrays([0, 1], times))
    attach(db, tmp_path, "(l INTERVAL[])")
    assert rows(db, "SELECT l[1]::text FROM t") == [("-00:00:05",)]


def test_f22_a_union_cuts_no_constant_to_a_time_of_milliseconds(db, tmp_path):
    write(tmp_path / "a.parquet", v=pa.array([1], pa.time32("ms")))
    attach(db, tmp_path)
    assert len(rows(db, "SELECT v FROM t UNION SELECT '00:00:00.0012'")) == 2


def test_f29_a_boolean_says_whether_a_column_of_fastparquets_is_optional(db, tmp_path):
    schema = pa.schema([pa.field("a", pa.int64(), nullable=False), ("b", pa.int64())])
    file = parquet.written(pa.table({"a": [1], "b": [None]}, schema), store_schema=False)
    changes = [(b"\x25\0\x18\1a", b"\x22\x18\1a"), (b"\x25\2\x18\1b", b"\x21\x18\1b")]
    (tmp_path / "a.parquet").write_bytes(forged(file, *changes))
    attach(db, tmp_path)
    assert rows(db, "SELECT a, b FROM t") == [(1, None)]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT (SELECT max(city) FROM t) AS c FROM (VALUES ('Rome')) r (city)", "Oslo"),
        ("SELECT (SELECT id FROM t ORDER BY city LIMIT 1) FROM (VALUES ('Rome')) r (city)", "2"),
        ("SELECT r.s FROM (SELECT id, s FROM t) r WHERE id = 2", "{a: 1, b: 7}"),
        ("SELECT s FROM t WHERE id = 2", "{a: 1, b: 7}"),
        ("SELECT min(id), 7 AS city FROM t GROUP BY city ORDER BY 1 DESC", "2"),
    ],
)
def test_g25_a_new_view_means_what_its_query_means(db, tmp_path, query, expected):
    write(tmp_path / "a.parquet", id=[1], s=[{"a": 1}])
    attach(db, tmp_path)
    write(tmp_path / "b.parquet", id=[2], s=[{"a": 1, "b": 7}], city=["Oslo"])
    with db.transaction(force_rollback=True):
        db.execute(f"CREATE VIEW v AS {query}")
        assert db.pgconn.exec_(b"SELECT * FROM v").get_value(0, 0) == expected.encode()


def test_f40_a_folder_gives_a_plain_numeric_all_of_its_digits(db, tmp_path):
    rates = ["0.123456789012345678901234567", "1.50", "12345678901234567890123456789012"]
    for number, rate in enumerate(rates):
        write(tmp_path / f"rate={rate}/a.parquet", id=[number])
    attach(db, tmp_path, "(id bigint, rate numeric)", options="PARTITIONED BY (rate)")
    assert rows(db, "SELECT rate::text FROM t ORDER BY id") == [(rate,) for rate in rates]
    assert rows(db, "SELECT id FROM t WHERE rate = 1.5") == [(1,)]
    assert rows(db, f"SELECT id FROM t WHERE rate = {rates[0]}") == [(0,)]
    assert rows(db, "SELECT id FROM t WHERE rate > 2") == [(2,)]


@pytest.mark.parametrize(
    ("value", "column"),
    [
        ("timestamp '2020-07-01 23:30'", "timestamptz"),
        ("date '2020-07-01'", "timestamptz"),
        ("'2020-07-01 23:30'::text", "timestamptz"),
        ("timestamptz '2020-07-01 01:30+00'", "timestamptz"),
        ("timestamptz '2020-07-01 01:30+00'", "date"),
        ("timestamptz '2020-07-01 01:30+00'", "time"),
        ("timestamptz '2020-07-01 01:30+00'", "timestamp"),
        ("timestamptz '2020-07-01 01:30+00'", "text"),
        ("ARRAY[timestamp '2020-07-01 23:30', NULL]", "timestamptz[]"),
        ("ARRAY[timestamptz '2020-07-01 01:30+00']", "date[]"),
        ("ARRAY[timestamptz '2020-07-01 01:30+00']", "text"),
        ("""'{"2020-07-01 23:30"}'::text""", "timestamptz[]"),
    ],
)
def test_f41_a_load_of_parquet_converts_in_the_sessions_zone(db, tmp_path, value, column):
    db.execute(f"COPY (SELECT {value} AS v) TO '{tmp_path}/a.parquet'")
    with db.transaction(force_rollback=True):
        db.execute(f"SET timezone = 'America/New_York'; CREATE TABLE loaded (v {column})")
        db.execute(f"COPY loaded FROM '{tmp_path}/a.parquet'")
        assert rows(db, "SELECT v::text FROM loaded") == rows(db, f"SELECT {value}::{column}::text")


def test_f41_each_file_and_each_folder_is_converted_as_what_it_is(db, tmp_path):
    noon = dt.datetime(2020, 7, 1, 12)
    write(tmp_path / "day=2020-07-01/a.parquet", v=[noon])
    write(tmp_path / "day=2020-07-01/b.parquet", v=[noon.replace(tzinfo=dt.timezone.utc)])
    with db.transaction(force_rollback=True):
        db.execute("SET timezone = 'America/New_York'")
        db.execute("CREATE TABLE loaded (v timestamptz, day timestamptz)")
        db.execute(f"COPY loaded FROM '{tmp_path}/' (FORMAT parquet)")
        assert rows(db, "SELECT v::text, day::text FROM loaded ORDER BY 1") == [
            ("2020-07-01 08:00:00-04", "2020-07-01 00:00:00-04"),
            ("2020-07-01 12:00:00-04", "2020-07-01 00:00:00-04"),
        ]


def test_f42_one_other_header_among_many_has_a_load_go_by_name(db, tmp_path):
    for number in range(200):
        text = "weight,price\n7,100\n" if number == 1 else "price,weight\n100,7\n"
        (tmp_path / f"{number:03}.csv").write_text(text)
    os.utime(tmp_path / "001.csv", (0, 0))
    with db.transaction(force_rollback=True):
        db.execute("CREATE TABLE loaded (weight int, price int)")
        db.execute(f"COPY loaded FROM '{tmp_path}/' (FORMAT csv, HEADER)")
        assert rows(db, "SELECT *, count(*) FROM loaded GROUP BY 1, 2") == [(7, 100, 200)]


@pytest.mark.parametrize("version", ["1", "2"])
@pytest.mark.parametrize("is_made_anew", [False, True])
def test_g27_a_file_of_iceberg_is_not_the_one_that_had_its_name(
    db, store, catalog, version, is_made_anew
):
    name, schema = f"t{uuid.uuid4().hex}", pa.schema([("rate", pa.int64())])

    def create():
        return catalog.tables.create_table(
            f"f.{name}", schema, properties={"format-version": version}
        )

    def add(table, rates: list[int]) -> None:
        file = parquet.written(pa.table([rates], schema=schema), compression="none")
        store.client.put_object(Bucket="lake", Key=f"in/{name}.parquet", Body=file)
        table.add_files([f"s3://lake/in/{name}.parquet"])

    add(table := create(), [10, 20, 30])
    attach_iceberg(db, catalog, name)
    for _ in range(5):
        assert rows(db, "SELECT sum(rate) FROM t") == [(60,)]
    if is_made_anew:
        catalog.tables.drop_table(f"f.{name}")
        table = create()
    else:
        table.delete()
    add(table, [100, 200, 300])
    assert rows(db, "SELECT sum(rate) FROM t") == [(600,)]
    assert rows(db, "SELECT sum(rate) FROM t WHERE rate > 50") == [(600,)]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT id FROM t WHERE coalesce(delay, 0) > 0", "2"),
        ("SELECT 2 NOT IN (SELECT id FROM t WHERE greatest(delay, 0) > 0)", "f"),
        ("CREATE TABLE s AS SELECT * FROM t WHERE false; SELECT count(city) FROM s", "0"),
    ],
)
def test_g28_a_scan_that_its_types_rule_out_still_finds_new_columns(db, tmp_path, sql, expected):
    write(tmp_path / "a.parquet", id=[1], delay=pa.nulls(1))
    attach(db, tmp_path)
    write(tmp_path / "b.parquet", id=[2], delay=[5], city=["Oslo"])
    with db.transaction(force_rollback=True):
        assert db.pgconn.exec_(sql.encode()).get_value(0, 0) == expected.encode()


def test_g28_nor_does_a_missing_type_rule_out_a_partition(db, tmp_path):
    write(tmp_path / "day=1/a.parquet", id=[1], delay=pa.nulls(1))
    attach(db, tmp_path)
    write(tmp_path / "day=2/a.parquet", id=[2], delay=[5])
    assert rows(db, "SELECT count(*) FROM t WHERE day = 1 OR coalesce(delay, 0) > 0") == [(2,)]


def test_f41_one_file_without_a_zone_among_very_many_is_converted_too(db, tmp_path):
    noon = dt.datetime(2020, 7, 1, 12)
    write(tmp_path / "0000.parquet", v=[noon.replace(tzinfo=dt.timezone.utc)])
    for number in range(2, 5000):
        os.link(tmp_path / "0000.parquet", tmp_path / f"{number:04}.parquet")
    write(tmp_path / "0001.parquet", v=[noon])
    os.utime(tmp_path / "0001.parquet", (0, 0))
    with db.transaction(force_rollback=True):
        db.execute("SET timezone = 'America/New_York'; CREATE TABLE loaded (v timestamptz)")
        db.execute(f"COPY loaded FROM '{tmp_path}/' (FORMAT parquet)")
        assert rows(db, "SELECT max(v)::text FROM loaded") == [("2020-07-01 12:00:00-04",)]
