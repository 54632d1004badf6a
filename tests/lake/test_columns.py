"""Files add columns over time, and a table takes them up unasked."""

import concurrent.futures
import json
import os
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.lake.conftest import assert_fails, create


@pytest.fixture
def add(client, name, tmp_path):
    """Writes one more file of the table `name`, which begins with the column `id`."""

    def add(file: str, **columns) -> None:
        pq.write_table(pa.table(columns), tmp_path / f"{file}.parquet")

    add("first", id=[1])
    client.execute(create(name, tmp_path))
    return add


def test_the_first_query_has_a_new_column(client, name, add):
    add("a", id=[2], city=["Oslo"], untyped=[None])
    assert client.run(f"SELECT * FROM {name} ORDER BY id").rows == [(1, None), (2, "Oslo")]
    add("b", id=[3], untyped=[7])
    assert client.run(f"SELECT id FROM {name} WHERE untyped = 7").rows == [(3,)]
    add("c", id=[4], weight=[0.5])
    found = client.connection.execute(f"SELECT id FROM {name} WHERE weight = %s", ["0.5"])
    assert found.fetchall() == [(4,)]
    add("d", id=[5], gate=[9])
    client.execute(f"CREATE TABLE {name}_gates AS SELECT gate FROM {name} WHERE gate > 0")
    assert client.run(f"SELECT * FROM {name}_gates").rows == [(9,)]
    add("e", id=[6], late=[True])
    client.execute(f"ANALYZE {name}")
    columns = f"SELECT count(*) FROM information_schema.columns WHERE table_name = '{name}'"
    assert client.run(columns).rows == [(6,)]
    assert_fails(client, f"SELECT nowhere FROM {name}", "42703", "nowhere")


def test_declared_columns_stay_as_they_are(client, name, add, tmp_path):
    client.execute(create(f"{name}_declared (id BIGINT)", tmp_path))
    add("a", id=[2], city=["Oslo"])
    assert client.run(f"SELECT * FROM {name}_declared ORDER BY id").rows == [(1,), (2,)]


def test_new_columns_that_conflict_change_nothing(client, name, add, tmp_path):
    add("a", id=[2], gate=[9])
    add("b", id=[3], gate=["north"])
    assert_fails(client, f"SELECT * FROM {name}", "42804", "gate", "b.parquet")
    (tmp_path / "a.parquet").unlink()
    assert client.run(f"SELECT * FROM {name} ORDER BY id").rows == [(1, None), (3, "north")]


def test_queries_that_find_a_column_together(cluster, name, add):
    add("a", id=[2], city=["Oslo"])

    def cities(_):
        with cluster.connect() as connection:
            return connection.execute(f"SELECT max(city) FROM {name}").fetchall()

    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        assert list(threads.map(cities, range(8))) == [[("Oslo",)]] * 8


def test_the_newest_of_more_files_than_a_query_opens(client, name, add, tmp_path):
    for number in range(4_200):
        os.link(tmp_path / "first.parquet", tmp_path / f"{number}.parquet")
    os.utime(tmp_path / "first.parquet", (0, 0))
    add("2100a", id=[2], city=["Oslo"])
    assert client.run(f"SELECT count(*), max(city) FROM {name}").rows == [(4_202, "Oslo")]


def test_a_struct_gains_fields(client, name, add, tmp_path):
    def nested(**fields) -> dict:
        tags = pa.array([[("k", fields)]], pa.map_(pa.string(), pa.scalar(fields).type))
        return {"place": [fields], "stops": [[None, fields]], "tags": tags}

    def read(table: str, field: str) -> list:
        sql = f"SELECT (place).{field}, stops[2].{field}, tags['k'].{field} FROM {table} t"
        return client.run(f"{sql} WHERE id > 1 ORDER BY id").rows

    add("a", id=[2], **nested(x=1))
    assert read(name, "x") == [(1, 1, 1)]
    add("b", id=[3], **nested(y="north", x=2))
    add("c", id=[4], **nested(z=0.5))
    client.execute(create(f"{name}_anew", tmp_path))
    for table in [name, f"{name}_anew"]:
        assert read(table, "y") == [(None,) * 3, ("north",) * 3, (None,) * 3]
        assert read(table, "x") == [(1,) * 3, (2,) * 3, (None,) * 3]
    client.execute(f"CREATE TABLE {name}_stored AS SELECT * FROM {name}")
    assert read(f"{name}_stored", "z") == [(None,) * 3, (None,) * 3, (0.5,) * 3]
    add("d", id=[5], **nested(x="text"))
    assert_fails(client, f"SELECT * FROM {name}", "42804", "d.parquet")


@pytest.mark.parametrize(
    ("value", "declared"),
    [
        (2.7, "INT"),
        (Decimal("-2.5"), "BIGINT"),
        (1e20, "TEXT"),
        ("1.25", "NUMERIC(5, 1)"),
        ("2026-01-02 23:30:00-05", "DATE"),
        ("2026-01-02 23:30:00-05", "TIMESTAMP"),
        ("5", "INTERVAL"),
        ("A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "UUID"),
    ],
)
def test_a_declared_type_is_reached_as_by_a_cast(client, name, tmp_path, value, declared):
    for folder in ["parquet", "csv", f"hive/v={value}"]:
        (tmp_path / folder).mkdir(parents=True)
    pq.write_table(pa.table({"v": [value]}), tmp_path / "parquet/0.parquet")
    client.execute(create(name, tmp_path / "parquet"))
    expected = client.run(f"SELECT v::{declared} FROM {name}").rows
    tables = [create(f"{name}_as (v {declared})", tmp_path / "parquet")]
    if isinstance(value, str):
        (tmp_path / "csv/0.csv").write_text(f"v\n{value}\n")
        pq.write_table(pa.table({"id": [1]}), tmp_path / f"hive/v={value}/0.parquet")
        tables.append(create(f"{name}_as (v {declared})", tmp_path / "csv", "CSV"))
        tables.append(
            create(f"{name}_as", tmp_path / "hive", clauses=f"PARTITIONED BY (v {declared})")
        )
    for table in tables:
        client.execute(f"DROP TABLE IF EXISTS {name}_as; {table}")
        assert client.run(f"SELECT v FROM {name}_as WHERE v IS NOT NULL").rows == expected, table


@pytest.mark.parametrize("kind", ["PARQUET", "CSV"])
def test_declared_limits_hold_for_what_is_read(client, name, tmp_path, kind):
    def add(file: str, rows: str) -> None:
        duckdb.sql(f"COPY (FROM (VALUES {rows}) AS t(id, port)) TO '{tmp_path}/{file}.{kind}'")

    add("good", "(1, 'ÅES'), (2, NULL), (3, 'ÅES')")
    client.execute(create(f"{name} (id INT NOT NULL, port VARCHAR(3))", tmp_path, kind))
    client.execute(f"ANALYZE {name}")
    both = f"SELECT count(*) FROM (SELECT * FROM {name} UNION SELECT 4, 'Oslo') AS both_sides"
    assert client.run(both).rows == [(4,)]
    add("bad", "(NULL, 'OSL'), (5, 'BGO')")
    assert_fails(client, f"SELECT count(*) FROM {name} WHERE id IS NULL", "23502", "bad", '"id"')
    add("bad", "(4, 'OSL'), (5, 'Bergen')")
    assert_fails(client, f"SELECT max(port) FROM {name}", "22001", "bad", '"port"')


def test_sparks_intervals_are_intervals(client, name, tmp_path):
    def struct(**types) -> dict:
        return {"type": "struct", "fields": [{"name": it, "type": types[it]} for it in types]}

    hours = [25 * 3_600_000_000, -1, None]
    lease = pa.array([14, -1, None], pa.int32())
    rows = pa.table(
        {"legs": [[{"n": 1, "wait": it}] for it in hours], "wait": hours, "lease": lease}
    )
    legs = {"type": "array", "elementType": struct(n="long", wait="interval hour")}
    noted = struct(legs=legs, wait="interval day to second", lease="interval year to month")
    with pq.ParquetWriter(tmp_path / "part-0.parquet", rows.schema, store_schema=False) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata(
            {"org.apache.spark.sql.parquet.row.metadata": json.dumps(noted)}
        )
    client.execute(create(name, tmp_path))
    client.execute(create(f"{name}_declared (wait INTERVAL, lease INTERVAL)", tmp_path))
    for table in [name, f"{name}_declared"]:
        sql = f"SELECT extract(epoch FROM wait), lease::text FROM {table} WHERE "
        assert client.run(sql + "wait > '1 day'").rows == [(90_000, "1 year 2 mons")]
        assert client.run(sql + "lease < '0'").rows == [(Decimal("-0.000001"), "-1 mons")]
    for test in ["= INTERVAL '25 hours'", "= '25 hours'", "IN (INTERVAL '25 hours')"]:
        nested = f"SELECT count(*) FROM {name} WHERE legs[1].wait {test}"
        assert client.run(nested).rows == [(1,)], test


def test_a_time_in_milliseconds_meets_a_finer_constant(client, name, add):
    add("a", id=[2], at=pa.array([1], pa.time32("ms")))
    for test, rows in [("= {}", 0), (">= {}", 0), ("< {}", 1), ("IN ({}, '01:00')", 0)]:
        for constant in ["'00:00:00.0015'", "TIME '00:00:00.0015'"]:
            sql = f"SELECT count(*) FROM {name} WHERE at {test.format(constant)}"
            assert client.run(sql).rows == [(rows,)], sql
