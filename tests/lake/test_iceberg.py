"""Tables that pyiceberg wrote, read through a REST catalog, against DuckDB on pyiceberg's scan."""

import contextlib
import datetime
import struct
import threading
import uuid

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.manifest import DataFileContent, Record, write_manifest_list
from pyiceberg.table import Table, update
from pyiceberg.transforms import BucketTransform, DayTransform, MonthTransform
from pyiceberg.types import LongType, StringType

from harness import iceberg
from harness.answers import canonical_rows
from harness.client import Client
from tests.fuzz.iceberg import history
from tests.fuzz.iceberg.by_pyiceberg import PyIceberg
from tests.lake.conftest import assert_fails, create, written_by


def parcels(start: int, end: int) -> pa.Table:
    return duckdb.sql(f"""
        SELECT i AS id, (i % 50)::int AS depot, nullif('kind ' || i % 3, 'kind 0') AS kind,
               TIMESTAMP '2026-03-01' + to_hours(i % 96) AS sent, (i / 8)::decimal(12, 3) AS price
        FROM range({start}, {end}) AS t(i)
    """).to_arrow_table()


def attach(lake, client: Client, name: str, table: str | None = None, options: str = "") -> None:
    clauses = f"OPTIONS ('table' 'freight.{table or name}' {options})"
    client.execute(create(name, lake.catalog.url, "ICEBERG", clauses))


def check(client: Client, table: Table, sql: str, **settings):
    """`{t}` stands for the table."""
    with duckdb.connect() as oracle:
        oracle.execute("SET TimeZone = 'UTC'").register("scanned", table.scan().to_arrow())
        expected = oracle.sql(sql.format(t="scanned")).fetchall()
    result = client.run(sql.format(t=table.name()[-1]), **settings)
    ours, theirs = (sorted(canonical_rows(rows), key=repr) for rows in (result.rows, expected))
    assert ours == theirs, sql
    return result


@pytest.fixture
def table(lake, client, name) -> Table:
    """It is attached while it is empty, and then given two files."""
    table = lake.catalog.tables.create_table(f"freight.{name}", parcels(0, 0).schema)
    attach(lake, client, name)
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(0,)]
    table.append(parcels(0, 3000))
    table.append(parcels(3000, 5000))
    return table


def test_filters_rule_out_partitions_and_files(lake, client, table):
    with table.update_spec() as spec:
        spec.add_field("sent", DayTransform()).add_identity("kind")
    table.append(parcels(5000, 9000))
    with table.update_spec() as spec:
        spec.remove_field("kind").add_field("depot", BucketTransform(3))
    table.append(parcels(9000, 12000))
    with lake.store.under() as seen:
        check(client, table, "SELECT sum(price) FROM {t} WHERE id >= 9000 AND depot = 7")
    read = {request.path for request, _ in seen if request.path.endswith(".parquet")}
    assert 0 < len(read) <= 4
    for condition in [
        "true",
        "sent >= '2026-03-02 12:00' AND sent < '2026-03-04'",
        "depot IN (3, 4, 5, 6, 7) OR kind IS NULL",
        "kind = 'kind 1' AND 8000 < id",
        "kind <> 'kind 1' OR price = 0.125",
        "id < 0",
    ]:
        check(client, table, f"SELECT * FROM {{t}} WHERE {condition}")


def test_columns_are_followed_by_their_ids(client, name, table):
    client.execute(f"ANALYZE {name}")
    with table.update_schema() as schema:
        schema.rename_column("kind", "service").delete_column("price")
        schema.update_column("depot", LongType()).move_first("sent")
    with table.update_schema() as schema:
        schema.add_column("kind", StringType()).add_column("price", LongType())
    queries = ["SELECT * FROM {t}", "SELECT id FROM {t} WHERE depot = 7 AND service = 'kind 2'"]
    check(client, table, "SELECT count(*) FROM {t} WHERE kind IS NULL AND service = 'kind 2'")
    table.append(pa.table({"id": [-1], "depot": [7], "kind": ["new"], "price": [5]}))
    client.execute(f"ANALYZE {name}")
    for sql in queries:
        check(client, table, sql)
    columns = f"SELECT column_name FROM information_schema.columns WHERE table_name = '{name}'"
    assert {row[0] for row in client.records(columns)} == set(table.schema().column_names)


def test_every_type_and_files_with_no_ids(lake, client, name, tmp_path):
    rows = duckdb.sql("""
        SELECT i AS id, i % 2 = 0 AS even, i::float / 4 AS f, DATE '2026-01-01' + i::int AS day,
               TIME '12:00' AS t, TIMESTAMPTZ '2026-01-01 00:00:00+02' AS moment, 'x'::blob AS b,
               [i, NULL] AS stops, {'city': 'Oslo', 'gate': i} AS place, MAP {'k': i} AS tags
        FROM range(5) AS t(i)
    """).to_arrow_table()
    rows = rows.set_column(5, "moment", rows["moment"].cast(pa.timestamp("us", "UTC")))
    table = lake.catalog.tables.create_table(f"freight.{name}", rows.schema)
    table.append(rows)
    pq.write_table(rows, tmp_path / "plain.parquet")
    table.add_files([f"file://{tmp_path}/plain.parquet"])
    with table.update_schema() as schema:
        schema.rename_column("even", "is_even")
    attach(lake, client, name)
    inner = "stops[1], place['gate'], map_extract(tags, 'k')[1]"
    check(client, table, f"SELECT id, is_even, f, day, t, moment, b, {inner} FROM {{t}}")
    with table.update_schema() as schema:
        schema.rename_column("place.gate", "door")
    check(client, table, "SELECT id, place['door'] FROM {t}")


def test_position_deletes_are_applied(client, table):
    small, large = sorted(
        (task.file for task in table.scan().plan_files()), key=lambda f: f.record_count
    )
    for deleted in [[(large, range(0, 3000, 7)), (small, [1999])], [(large, range(100))]]:
        rows = [{"file_path": file.file_path, "pos": at} for file, ats in deleted for at in ats]
        iceberg.add_delete_file(table, pa.Table.from_pylist(rows))
    table.append(parcels(0, 10))
    assert check(client, table, "SELECT count(*) FROM {t}").rows == [(5010 - 429 - 85 - 1,)]
    join = "SELECT a.id, b.price FROM {t} a FULL JOIN {t} b ON a.id = b.id + 7 AND b.depot < 9"
    for seed in range(3):
        check(client, table, join, pivot_chaos=seed)


@pytest.mark.parametrize("odd", ["sent-month", "ship mode", "2nd", "région"])
def test_a_partition_whose_name_is_no_avro_name(lake, client, name, odd):
    rows = parcels(0, 100).rename_columns({"kind": odd})
    table = lake.catalog.tables.create_table(f"freight.{name}", rows.schema)
    table.update_spec().add_identity(odd).add_field("sent", MonthTransform(), f"{odd}-2").commit()
    table.append(rows)
    attach(lake, client, name)
    with lake.store.under() as seen:
        sql = f"SELECT id FROM {{t}} WHERE \"{odd}\" = 'kind 1' AND sent >= '2026-03-02'"
        assert check(client, table, sql).rows
    assert len({it.path for it, _ in seen if it.path.endswith(".parquet")}) == 1


def test_deletes_of_a_partition_whose_column_was_widened(lake, client, name):
    table = lake.catalog.tables.create_table(f"freight.{name}", parcels(0, 0).schema)
    table.update_spec().add_identity("depot").commit()
    for first in (7, 57):
        table.append(pa.concat_tables([parcels(first, first + 1)] * 2))
    table.update_schema().update_column("depot", LongType()).commit()
    rows = [{"file_path": task.file.file_path, "pos": 0} for task in table.scan().plan_files()]
    iceberg.add_delete_file(table, pa.Table.from_pylist(rows), partition=Record(7))
    attach(lake, client, name)
    for condition in ["true", "depot = 7"]:
        assert client.run(f"SELECT id FROM {name} WHERE {condition} ORDER BY 1").rows == [
            (7,),
            (57,),
        ]


def test_two_partition_fields_of_one_size(lake, client, name):
    rows = parcels(0, 2).append_column("tax", parcels(8, 10)["price"])
    table = lake.catalog.tables.create_table(f"freight.{name}", rows.schema)
    table.update_spec().add_identity("price").add_identity("tax").commit()
    table.append(rows)
    attach(lake, client, name)
    check(client, table, "SELECT * FROM {t} WHERE tax > 1")


def test_a_uuid_equals_its_literal(lake, client, name):
    keys = [uuid.UUID(int=2**127 + 10), uuid.UUID(int=11)]
    rows = pa.table({"id": [1, 2], "u": pa.array([it.bytes for it in keys], pa.uuid())})
    lake.catalog.tables.create_table(f"freight.{name}", rows.schema).append(rows)
    attach(lake, client, name)
    for literal in [f"'{keys[0]}'", f"'{keys[0]}'::uuid", f"'{keys[0].hex.upper()}'"]:
        assert client.run(f"SELECT id FROM {name} WHERE u = {literal}").rows == [(1,)]


def test_the_first_version_after_a_partition_field_is_dropped(lake, client, name):
    first = {"format-version": "1"}
    table = lake.catalog.tables.create_table(
        f"freight.{name}", parcels(0, 0).schema, properties=first
    )
    table.update_spec().add_identity("kind").commit()
    table.append(parcels(0, 10))
    table.update_spec().remove_field("kind").commit()
    table.append(parcels(10, 20))
    attach(lake, client, name)
    check(client, table, "SELECT id FROM {t} WHERE kind = 'kind 1'")
    table.update_schema().delete_column("kind").commit()
    assert client.run(f"SELECT count(*) FROM {name} WHERE id > 4").rows == [(15,)]
    assert_fails(client, create(f"{name}_raw", table.location()), "42809", "Iceberg")


def test_random_histories(lake, client, tmp_path):
    tally = history.play(range(1, 9), PyIceberg(tmp_path), lake.catalog, client.connection)
    assert not tally.failures, "\n".join(tally.failures[:3])
    assert tally.counts["equal answers"] > 200 and tally.counts["add_partition"] > 10, tally


def delete_by_key(table: Table, keys: dict, **properties) -> None:
    fields = [table.schema().as_arrow().field(it) for it in keys]
    ids = [table.schema().find_field(it).field_id for it in keys]
    properties |= {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": ids}
    iceberg.add_delete_file(table, pa.table(keys, pa.schema(fields)), **properties)


def test_equality_deletes_take_the_rows_that_came_before_them(client, name, table):
    """pyiceberg reads none, so the rows that remain are computed here."""
    rows = {(it["id"], it["depot"], it["kind"]) for it in parcels(0, 5000).to_pylist()}
    delete_by_key(table, {"id": [1, 4000, 5001]})
    table.append(parcels(4000, 4001))
    table.append(parcels(5001, 5002))
    delete_by_key(table, {"kind": [None, "kind 1"], "depot": [3, 4]})
    rows = {it for it in rows if it[0] != 1 and it[1:] not in [(3, None), (4, "kind 1")]}
    rows.add((5001, 1, None))
    assert sorted(client.run(f"SELECT id, depot, kind FROM {name}").rows) == sorted(rows)
    with table.update_schema() as schema:
        schema.delete_column("kind").update_column("depot", LongType()).rename_column("id", "n")
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(len(rows),)]
    assert client.run(f"SELECT n FROM {name} WHERE n < 5 ORDER BY 1").rows == [(0,), (2,)]


def test_an_equality_delete_keeps_to_its_partition(client, name, table):
    table.update_spec().add_identity("kind").commit()
    table.append(parcels(0, 3))
    delete_by_key(table, {"id": [1, 2]}, partition=Record("kind 1"))
    ids = client.run(f"SELECT id FROM {name} WHERE id IN (1, 2) ORDER BY 1").rows
    assert ids == [(1,), (2,), (2,)]


def test_an_equality_delete_under_void_partitions_is_refused(lake, client, name):
    """Version 1 drops a partition field by making it void, and an upgrade leaves it so."""
    schema, old = parcels(0, 0).schema, {"format-version": "1"}
    table = lake.catalog.tables.create_table(f"freight.{name}", schema, properties=old)
    table.update_spec().add_identity("depot").commit()
    table.append(parcels(0, 3))
    table.update_spec().remove_field("depot").commit()
    table.transaction().upgrade_table_version(2).commit_transaction()
    table.append(parcels(3, 3))
    attach(lake, client, name)
    assert [str(field.transform) for field in table.spec().fields] == ["void"]
    equality = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}
    iceberg.add_delete_file(table, pa.table({"id": [1]}), partition=Record(None), **equality)
    assert_fails(client, f"SELECT count(*) FROM {name}", "0A000", name, "equality delete")


def test_a_query_keeps_its_snapshot(lake, client, name, table):
    first, once = table.current_snapshot().snapshot_id, threading.Lock()

    def overwrite_at_the_first_read(_) -> None:
        if once.acquire(blocking=False):
            table.overwrite(parcels(0, 5))

    both = f"SELECT count(*), (SELECT max(id) FROM {name} WHERE depot = 49) FROM {name}"
    with lake.store.under(overwrite_at_the_first_read):
        assert client.run(both).rows == [(5000, 4999)]
    assert client.run(both).rows == [(5, None)]
    attach(lake, client, f"{name}_then", name, f", 'snapshot' '{first}'")
    assert client.run(f"SELECT count(*) FROM {name}_then").rows == [(5000,)]


def test_a_join_that_pivots_outlives_a_worker(lake, table, name, tmp_path):
    table.append(parcels(5000, 400_000))
    join = "SELECT a.id, b.price FROM {t} a JOIN {t} b ON a.id = b.id + 1 WHERE a.depot < 2"
    with (
        lake.new_cluster(tmp_path, workers=3) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        attach(lake, client, name)
        client.execute(f"EXPLAIN SELECT * FROM {name}")
        reads, killed, lock = [], [], threading.Lock()

        def kill_amid_the_scans(request) -> None:
            with lock:
                reads.append(request)
                if len(reads) >= 6 and not killed:
                    killed.extend(it for it in cluster.workers if request.is_from(it.pid))
                    for reader in killed:
                        reader.kill()

        with lake.store.under(kill_amid_the_scans):
            result = check(client, table, join, pivot_chaos=5)
        assert killed and result.adaptations
        assert result.record.attempts_retried > 0


def test_what_is_missing_or_forbidden(lake, cluster, client, name, table):
    def attaching(url: str, target: str) -> str:
        return create("refused", url, "ICEBERG", f"OPTIONS ('table' 'freight.{target}')")

    assert_fails(client, attaching(lake.catalog.url, "absent"), "42P01", "freight.absent")
    assert_fails(client, attaching(lake.store.url, name), "42501", "permission denied")
    rows = parcels(0, 5)
    lake.catalog.tables.create_table(f"freight.{name}x", rows.schema, "s3://lake/closed").append(
        rows
    )
    assert_fails(client, attaching(lake.catalog.url, f"{name}x"), "42501", "s3://lake/closed")
    lake.catalog.token = "another"
    try:
        text = assert_fails(client, f"SELECT * FROM {name}", "42501", "401")
    finally:
        lake.catalog.token = iceberg.TOKEN
    assert iceberg.TOKEN not in text + cluster.log_of(cluster.coordinator)
    check(client, table, "SELECT count(*) FROM {t}")


def test_sec2_a_required_field_of_a_null_struct_is_null(lake, client, name):
    place = pa.struct([pa.field("zip", pa.int32(), nullable=False)])
    places = [None, {"zip": 7}, None, {"zip": 8}]
    rows = pa.table(
        {
            "place": pa.array(places, place),
            "route": pa.array([[it] for it in places], pa.list_(place)),
            "sites": pa.array([{"k": it} for it in places], pa.map_(pa.string(), place)),
        }
    )
    lake.catalog.tables.create_table(f"freight.{name}", rows.schema).append(rows)
    attach(lake, client, name)
    for field in "(place).zip", "(route[1]).zip", "(sites['k']).zip":
        assert client.run(f"SELECT count({field}), sum({field}) FROM {name}").rows == [(2, 15)]


def test_lak6_false_bounds_of_an_added_file_skip_no_row(lake, client, name, tmp_path):
    rows, bounds = pa.table({"k": [1, 9, 5]}), (struct.pack("<q", 1), struct.pack("<q", 5))
    (tmp_path / "a.parquet").write_bytes(written_by("fastparquet-python", rows, bounds))
    table = lake.catalog.tables.create_table(f"freight.{name}", rows.schema, f"file://{tmp_path}/t")
    table.add_files([f"file://{tmp_path}/a.parquet"])
    attach(lake, client, name)
    assert client.run(f"SELECT k FROM {name} WHERE k = 9").rows == [(9,)]


def test_lak8_repeatable_read_holds_a_table_to_its_columns(client, name, table):
    query = f"SELECT max(depot) FROM {name}"
    client.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {query}")
    table.update_schema().add_column("note", StringType()).commit()
    client.execute(query)
    table.update_schema().delete_column("depot").commit()
    table.update_schema().rename_column("id", "depot").commit()
    assert_fails(client, query, "40001")


@pytest.mark.parametrize("before", [200, datetime.date(2026, 3, 1)])
def test_lak9_a_table_that_was_replaced_with_another_type(lake, client, name, before):
    """As Spark's `CREATE OR REPLACE TABLE`: a column keeps its id, and the old schema is kept."""
    old, new = pa.table({"v": [before]}), pa.table({"v": ["north"]})
    table = lake.catalog.tables.create_table(f"freight.{name}", old.schema)
    if isinstance(before, datetime.date):
        table.update_spec().add_field("v", MonthTransform(), "month").commit()
        table.update_spec().remove_field("month").commit()
    table.append(old)
    first = table.current_snapshot().snapshot_id
    table.delete()
    schema = lake.catalog.tables.create_table(f"freight.{name}_new", new.schema).schema()
    added = update.AddSchemaUpdate(schema=schema.model_copy(update={"schema_id": 1}))
    table.catalog.commit_table(table, (), (added, update.SetCurrentSchemaUpdate(schema_id=-1)))
    table.refresh().append(new)
    # The library holds the schemas in another order each time.
    for turn in range(8):
        attach(lake, client, f"{name}_{turn}", name)
        assert client.run(f"SELECT v FROM {name}_{turn} WHERE v > 'a'").rows == [("north",)]
    attach(lake, client, name, options=f", 'snapshot' '{first}'")
    assert client.run(f"SELECT v FROM {name} WHERE v = '{before}'").rows == [(before,)]


def test_lak16_inverted_bounds_in_a_manifest_list_skip_no_row(lake, client, name):
    rows = pa.table({"k": [1, 5, 9]})
    table = lake.catalog.tables.create_table(f"freight.{name}", rows.schema)
    table.update_spec().add_identity("k").commit()
    table.append(rows)
    snapshot = table.current_snapshot()
    [listed] = snapshot.manifests(table.io)
    [bounds] = listed.partitions
    bounds[2], bounds[3] = bounds.upper_bound, bounds.lower_bound
    output = table.io.new_output(snapshot.manifest_list)
    with write_manifest_list(2, output, snapshot.snapshot_id, None, 1, "null") as listing:
        listing.add_manifests([listed])
    attach(lake, client, name)
    assert client.run(f"SELECT k FROM {name} WHERE k = 5").rows == [(5,)]


def test_sec10_a_manifests_bounds_let_no_reader_search_for_an_infinity(lake, name, tmp_path):
    days = pa.array([0, 2**31 - 1], pa.date32())
    times = {"at": pa.array([0, 0], pa.timestamp("us")), "clock": pa.array([0, 0], pa.time64("us"))}
    rows = pa.table({"team": ["open", "board"], "pay": [100, 73519], "day": days} | times)
    unbounded = {"write.metadata.metrics.column.day": "none"}  # Python has no such date.
    table = lake.catalog.tables.create_table(f"freight.{name}", rows.schema, properties=unbounded)
    for at in range(2):
        table.append(rows.slice(at, 1))
    with lake.new_cluster(tmp_path, workers=1) as cluster:
        with contextlib.closing(Client(cluster)) as client:
            attach(lake, client, name)
            client.execute(f"""CREATE VIEW v AS SELECT * FROM {name}
                WHERE team IN (SELECT max(team) FROM {name});
                CREATE USER root SUPERUSER PASSWORD 'x'; CREATE USER ada PASSWORD 'x';
                GRANT SELECT ON v TO ada""")
        with cluster.connect(user="ada", password="x") as ada:
            assert ada.execute("SELECT count(at), count(clock) FROM v").fetchall() == [(1, 1)]
            for guess in 73518, 73519:
                with pytest.raises(psycopg.errors.FeatureNotSupported):
                    ada.execute(f"SELECT day FROM v WHERE pay > {guess}")
