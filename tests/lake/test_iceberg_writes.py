"""Iceberg tables that Pivotwell writes, as pyiceberg, DuckDB and Pivotwell itself read them."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.io.pyarrow import pyarrow_to_schema
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import LongType, NestedField, StringType

from harness import s3
from harness.client import Client
from tests.lake.conftest import assert_fails
from tests.tools import install

EVERYTHING = """
    SELECT i::int8 AS id, (i % 7 - 3)::int2 AS small, nullif(i % 3, 2) = 0 AS flag,
        CASE WHEN i % 9 > 0 THEN 'dépôt/' || i % 4 END AS depot,
        (i * 1.25 - 9)::numeric(9, 2) AS kg,
        (i * -1e17)::numeric(30, 4) AS large, i / 4::float8 AS share, (i % 2)::float4 AS half,
        DATE '1969-12-20' + i::int AS day, TIME '10:00' + i % 2 * INTERVAL '1 second' AS clock,
        TIMESTAMP '1969-12-31 22:30' + i % 5 * INTERVAL '1 hour' AS local,
        TIMESTAMPTZ '2026-01-31 20:00+00' + i * INTERVAL '1 hour' AS at,
        md5((i % 2)::text)::uuid AS tag, ('ab' || i % 3)::bytea AS raw,
        ARRAY[i, NULL] AS list, named_struct('a', i, 'b', ARRAY['x']) AS nested
    FROM generate_series(1, 24) g(i)"""
PARTITIONINGS = [
    "depot, flag, month(day)",
    "day(at), hour(local), year(day)",
    "bucket(id, 3), bucket(depot, 2), bucket(kg, 2), bucket(at, 2), bucket(tag, 4)",
    "truncate(small, 2), truncate(depot, 3), truncate(kg, 1000), truncate(raw, 2)",
    "local, clock, half, raw",
    "kg, day, at",
]
FILTERS = [
    "id = 5",
    "small < -1",
    "depot = 'dépôt/2'",
    "depot IS NULL",
    "kg <= -1.50",
    "day = '1969-12-31'",
    "local < '1970-01-01T00:00:00'",
    "at >= '2026-02-01T00:00:00+00:00'",
]


@pytest.fixture(scope="module")
def duck(lake):
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as duck:
        for extension in install.duckdb_extensions():
            duck.execute(f"LOAD '{extension}'")
        key, secret, _ = s3.CREDENTIALS.values()
        duck.execute(f"""SET TimeZone = 'UTC'; CREATE SECRET (TYPE s3, KEY_ID '{key}',
            SECRET '{secret}', REGION 'us-east-1', URL_STYLE 'path', USE_SSL false,
            ENDPOINT '{lake.store.direct_url.removeprefix("http://")}')""")
        yield duck


@pytest.fixture
def schema(lake, client, name):
    lake.catalog.tables.create_namespace(name)
    client.execute(f"ATTACH '{lake.catalog.url}' AS {name} (TYPE iceberg, NAMESPACES '{name}')")
    yield name
    lake.catalog.weather = lambda _: None
    client.execute(f"DETACH {name} CASCADE")


@pytest.fixture
def ids(lake, client, duck):
    """Those of a table's rows that meet a condition, if all three readers agree."""

    def ids(table: str, condition: str = "true") -> list[int]:
        theirs = lake.catalog.tables.load_table(table)
        found = sorted(theirs.scan(condition, ("id",)).to_arrow()["id"].to_pylist())
        sql = "SELECT id FROM {} WHERE {} ORDER BY id"
        assert [it for (it,) in client.run(sql.format(table, condition)).rows] == found
        sql = sql.format(f"iceberg_scan('{theirs.metadata_location}')", condition)
        assert [it for (it,) in duck.execute(sql.replace(" at ", ' "at" ')).fetchall()] == found
        return found

    return ids


def files_of(lake, table: str) -> set[str]:
    location = lake.catalog.tables.load_table(table).location() + "/data/"
    return {location + key for key in lake.store.objects(location)}


def test_every_type_is_read_alike(lake, client, duck, schema):
    client.execute(f"CREATE TABLE {schema}.t AS {EVERYTHING}")
    table = lake.catalog.tables.load_table(f"{schema}.t")
    wanted = client.run(f"{EVERYTHING} ORDER BY id").rows
    assert client.run(f"SELECT * FROM {schema}.t ORDER BY id").rows == wanted
    by_pyiceberg = table.scan().to_arrow().sort_by("id").to_pylist()
    scan = f"FROM iceberg_scan('{table.metadata_location}') ORDER BY id"
    by_duckdb = duck.execute(scan).to_arrow_table().to_pylist()
    for ours, *theirs in zip(wanted, by_pyiceberg, by_duckdb, strict=True):
        for row in theirs:
            assert list(map(str, row.values()))[:-1] == list(map(str, ours))[:-1]
            assert row["nested"] == {"a": row["id"], "b": ["x"]}


@pytest.mark.parametrize("partitioning", PARTITIONINGS)
def test_each_file_is_in_its_partition_and_within_its_bounds(
    lake, client, schema, ids, partitioning
):
    name = f"{schema}.t"
    client.execute("SET TIME ZONE 'Asia/Tokyo'")
    rows = EVERYTHING + " WHERE i <= 12"
    client.execute(f"CREATE TABLE {name} WITH (partitioning = '{partitioning}') AS {rows}")
    table = lake.catalog.tables.load_table(name)
    columns, tasks = table.schema(), list(table.scan().plan_files())
    assert len({it.file.partition for it in tasks}) == len(tasks) > 1
    for task in tasks:
        with table.io.new_input(task.file.file_path).open() as file:
            # `read_table` can deadlock on a stream from a bucket.
            stored = pq.ParquetFile(pa.BufferReader(file.read())).read(use_threads=False)
        assert pyarrow_to_schema(stored.schema).as_struct() == columns.as_struct()
        for at, field in enumerate(table.spec().fields):
            source = columns.find_field(field.source_id)
            values, transform = stored[source.name], field.transform.transform(source.field_type)
            if pa.types.is_temporal(values.type):
                values = values.cast(pa.int32() if pa.types.is_date(values.type) else pa.int64())
            assert set(map(transform, values.to_pylist())) == {task.file.partition[at]}
    for condition in FILTERS[:: 1 if "bucket" in partitioning else 3]:
        wanted = client.run(f"SELECT id FROM ({rows}) r WHERE {condition} ORDER BY id").rows
        assert ids(name, condition) == [it for (it,) in wanted], condition


def test_create_append_overwrite_and_replace(lake, client, schema, ids, tmp_path):
    name = f"{schema}.t"
    client.execute(f"CREATE TABLE {name} (id bigint NOT NULL, depot text)")
    client.execute(f"CREATE TABLE IF NOT EXISTS {name} AS SELECT 7 AS id")
    assert_fails(client, f"CREATE TABLE {name} (id int)", "42P07")
    assert ids(name) == []
    client.execute(f"INSERT INTO {name} (id) VALUES (1), (2)")
    table = lake.catalog.tables.load_table(name)
    table.append(pa.table({"id": [3], "depot": ["Hull"]}, table.schema().as_arrow()))
    (tmp_path / "more.csv").write_text("4,Gent\n")
    client.execute(f"COPY {name} FROM '{tmp_path}/more.csv'")
    client.execute(f"INSERT INTO {name} SELECT id + 4 FROM {name}")
    before = files_of(lake, name)
    assert_fails(client, f"INSERT INTO {name} SELECT nullif(id, 8) FROM {name}", "23502")
    assert (ids(name), files_of(lake, name)) == ([*range(1, 9)], before)
    earlier = table.refresh().current_snapshot()
    assert earlier.summary["total-records"] == "8"

    client.execute(f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE id > 6")
    assert ids(name) == [7, 8]
    for partitioning in ["bucket(id, 2), kg", "kg", "bucket(id, 2), kg"]:
        client.execute(f"""CREATE OR REPLACE TABLE {name} WITH (partitioning = '{partitioning}')
            AS SELECT 2.5::numeric(4, 1) AS kg, id + 1 AS id FROM {name}""")
    assert ids(name, "kg = 2.5") == [10, 11]
    assert len(table.refresh().scan(snapshot_id=earlier.snapshot_id).to_arrow()) == 8
    client.execute(f"INSERT OVERWRITE {name} SELECT * FROM {name} WHERE false")
    assert ids(name) == []


def test_what_cannot_be_honoured_is_refused(lake, client, schema, ids):
    columns = Schema(NestedField(1, "id", LongType()), NestedField(2, "depot", StringType()))
    spec = PartitionSpec(PartitionField(1, 1000, BucketTransform(4), "shard"))
    lake.catalog.tables.create_table(f"{schema}.t", columns, partition_spec=spec)
    lake.catalog.tables.create_table(f"{schema}.old", columns, properties={"format-version": "1"})
    lake.catalog.tables.create_table(f"{schema}.far", columns, location="s3://lake/closed/far")
    client.execute(f"SET search_path = {schema}")
    for sql, state in {
        "INSERT INTO old VALUES (1)": "0A000",
        "INSERT INTO far VALUES (1)": "42501",
        "INSERT INTO t VALUES (1); SELECT 1": "25001",
        "INSERT INTO t VALUES (1) RETURNING id": "42809",
        "UPDATE t SET id = 2": "42809",
        "COPY t FROM '/nowhere/' (FORMAT csv, NEW_FILES)": "0A000",
        "CREATE TABLE u (id int PRIMARY KEY)": "0A000",
        "CREATE TABLE u (id int DEFAULT 1)": "0A000",
        "CREATE TABLE u (late interval)": "0A000",
        "CREATE TABLE u (id int) WITH (copies = 2)": "22023",
        "CREATE TABLE u (id int) WITH (partitioning = 'day(id)')": "22023",
        "CREATE TABLE u (id int) WITH (partitioning = 'bucket(id, 0)')": "22023",
        "CREATE TABLE u (id int) WITH (partitioning = 'day')": "42703",
        "CREATE TABLE u AS SELECT 1 / (i - 9) AS id FROM generate_series(1, 9) g(i)": "22012",
    }.items():
        assert_fails(client, sql, state)
    assert len(lake.catalog.tables.list_tables(schema)) == 3
    client.execute("INSERT INTO t SELECT i FROM generate_series(1, 9) g(i)")
    assert ids(f"{schema}.t", "id > 7") == [8, 9]


@pytest.mark.parametrize("faults", [["lose"], ["error", "lose"], ["drop"] * 5, ["lose"] * 9])
def test_a_commit_whose_answer_is_lost_is_made_once(lake, client, schema, ids, faults):
    name = f"{schema}.t"
    for sql, wanted in [
        (f"CREATE TABLE {name} AS SELECT 1 AS id", [1]),
        (f"INSERT INTO {name} VALUES (2)", [1, 2]),
        (f"INSERT OVERWRITE {name} SELECT id + 1 FROM {name}", [2, 3]),
    ]:
        left = iter(faults)
        lake.catalog.weather = lambda it, left=left: next(left, None) if is_commit(it) else None
        client.execute(sql)
        assert ids(name) == wanted


def is_commit(request: s3.Request) -> bool:
    return request.method == "POST" and "/tables/" in request.path


def test_a_commit_in_doubt_keeps_its_files_and_a_refused_one_does_not(lake, client, schema, ids):
    name = f"{schema}.t"
    client.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")
    for fault, state, files in [("deny", "42501", 1), ("drop", "08007", 2)]:
        lake.catalog.weather = lambda it, fault=fault: fault if is_commit(it) else None
        assert_fails(client, f"INSERT INTO {name} VALUES (2)", state)
        assert (ids(name), len(files_of(lake, name))) == ([1], files)


def test_appends_follow_other_writers_and_an_overwrite_does_not(lake, cluster, client, schema, ids):
    name = f"{schema}.t"
    client.execute(f"CREATE TABLE {name} AS SELECT 0::int8 AS id")

    def append(number: int) -> None:
        with contextlib.closing(Client(cluster)) as own:
            own.execute(f"INSERT INTO {name} VALUES ({number})")

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(append, range(1, 7)))
    table, commits = lake.catalog.tables.load_table(name), itertools.count()

    def come_first(request: s3.Request) -> None:
        if is_commit(request) and next(commits) == 0:
            table.append(pa.table({"id": [7]}))

    lake.catalog.weather = come_first
    assert_fails(client, f"INSERT OVERWRITE {name} SELECT id FROM {name}", "40001")
    assert ids(name) == [*range(8)]
    assert files_of(lake, name) == {it.file.file_path for it in table.scan().plan_files()}


def test_writing_takes_the_rights_that_a_stored_table_would(lake, name, tmp_path):
    lake.catalog.tables.create_namespace(name)
    with lake.new_cluster(tmp_path, workers=1) as cluster:
        with cluster.connect() as first:
            first.execute("CREATE USER root SUPERUSER PASSWORD 'root'")
            first.execute("CREATE USER ada PASSWORD 'ada'")
        root, ada = (cluster.connect(user=it, password=it) for it in ("root", "ada"))
        with root, ada:
            root.execute(f"ATTACH '{lake.catalog.url}' AS l (TYPE iceberg, NAMESPACES '{name}')")
            root.execute(f"CREATE TABLE {name}.t (id int)")
            root.execute(f"GRANT USAGE ON SCHEMA {name} TO ada")
            for sql, grant in {
                f"INSERT INTO {name}.t VALUES (1)": f"INSERT ON {name}.t",
                f"INSERT OVERWRITE {name}.t VALUES (1)": f"TRUNCATE ON {name}.t",
                f"CREATE TABLE {name}.own (id int)": f"CREATE ON SCHEMA {name}",
            }.items():
                assert_fails(ada, sql, "42501")
                root.execute(f"GRANT {grant} TO ada")
                ada.execute(sql)
            ada.execute(f"CREATE OR REPLACE TABLE {name}.own AS SELECT 1 AS n")
            assert_fails(ada, f"CREATE OR REPLACE TABLE {name}.t (id int)", "42501")
            root.execute(f"""CREATE POLICY low ON {name}.t USING (id < 5);
                ALTER TABLE {name}.t ENABLE ROW LEVEL SECURITY""")
            assert_fails(ada, f"INSERT INTO {name}.t VALUES (5)", "42501", "row-level")
