"""COPY writes every row once or nothing, and loads every line or none."""

import contextlib
import io
import os
import random
import threading
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from harness import datasets
from harness.cluster import wait_until
from harness.database import Database
from tests.lake.conftest import assert_fails, create
from tests.test_faults import JOIN

ODD_VALUES = r"""
    SELECT value AS id, [E'two\nlines, "quoted"', '', NULL, ' é '][value % 4 + 1] AS note,
           value / 7.0::float8 AS ratio, (value * 0.25)::decimal(12, 2) AS price,
           DATE '2026-01-01' + (value % 90)::int AS day, value % 2 = 0 AS even,
           TIMESTAMPTZ '2026-01-01 10:00:00.123456+02' AS moment, 'a,b'::bytea AS code
    FROM generate_series(1::int8, {rows})
"""


def download(lake, url: str, folder: Path) -> Path:
    for key, content in lake.store.objects(url).items():
        (folder / key).parent.mkdir(parents=True, exist_ok=True)
        (folder / key).write_bytes(content)
    return folder


def tag(client, sql: str) -> str:
    return client.connection.execute(sql).statusmessage


@pytest.mark.parametrize("place", ["folder", "bucket"])
@pytest.mark.parametrize(
    ("target", "options"),
    [
        ("one.csv", "(HEADER)"),
        ("one.parquet", ""),
        ("many/", "WITH (FORMAT csv, DELIMITER '|', NULL 'nil', ESCAPE '\\', HEADER true)"),
        ("many", "STORED AS PARQUET"),
    ],
)
def test_what_is_copied_out_loads_as_it_was(client, name, tmp_path, place, target, options):
    """The one CSV file is large enough to be sent in parts, and to be read in parts."""
    rows = 250_000 if target == "one.csv" else 5000
    location = f"{tmp_path if place == 'folder' else f's3://lake/open/{name}'}/{target}"
    source = ODD_VALUES.format(rows=rows)
    assert tag(client, f"COPY ({source}) TO '{location}' {options}") == f"COPY {rows}"
    client.execute(f"CREATE TABLE {name} AS {source} LIMIT 0; SET pivotwell.pivot_chaos = 1")
    assert tag(client, f"COPY {name} FROM '{location}' {options}") == f"COPY {rows}"
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(rows,)]
    assert client.run(f"({source}) EXCEPT ALL SELECT * FROM {name}").rows == []


def test_one_file_keeps_the_order_and_is_replaced_whole(client, tmp_path):
    file = tmp_path / "out.csv"
    client.execute(f"COPY (SELECT value FROM range(300000) ORDER BY 1 DESC) TO '{file}' CSV HEADER")
    expected = ["value", *map(str, range(299_999, -1, -1))]
    assert file.read_text().splitlines() == expected
    assert_fails(client, f"COPY (SELECT 1 / value FROM range(9)) TO '{file}'", "22012")
    assert (os.listdir(tmp_path), file.read_text().splitlines()) == (["out.csv"], expected)
    client.execute(f"COPY (SELECT 1 AS a, 'b' AS b WHERE false) TO '{file}' STORED AS CSV")
    assert file.read_text() == "a,b\n"
    assert_fails(client, f"COPY (SELECT 1) TO '{tmp_path}/.bashrc' (FORMAT csv)", "22023")


def test_exported_texts_and_bytes_are_plain(client, tmp_path):
    file = tmp_path / "out.parquet"
    items = "'a' || value AS s, value::text::bytea AS b, ARRAY[value::text] AS l, '1'::jsonb AS j"
    client.execute(f"COPY (SELECT {items} FROM range(3)) TO '{file}'")
    assert "view" not in str(pq.read_schema(file))
    assert pq.read_table(file, filters=[("s", "=", "a1")])["b"].to_pylist() == [b"1"]


def test_a_folder_is_written_only_if_it_is_empty(lake, client, name, tmp_path):
    for folder in (tmp_path / "new/out", f"s3://lake/open/{name}"):
        assert_fails(client, f"COPY (SELECT 1 / value FROM range(9)) TO '{folder}/'", "22012")
        client.execute(f"COPY (SELECT value FROM range(0)) TO '{folder}/'")
        assert_fails(client, f"COPY (SELECT 1) TO '{folder}/'", "58P02", "not empty")
    written = lake.store.objects(f"s3://lake/open/{name}/")
    assert sorted(os.listdir(tmp_path / "new/out")) == ["_SUCCESS", "part-00000.parquet"]
    assert sorted(written) == ["_SUCCESS", "part-00000.parquet"]
    assert pq.read_table(io.BytesIO(written["part-00000.parquet"])).column_names == ["value"]


@pytest.mark.parametrize("place", ["folder", "bucket"])
def test_rows_are_written_once_whatever_is_retried(lake, name, tmp_path, place):
    """One worker is killed and one wakes late, and the store loses answers to what it has done."""
    url, out, rng = f"s3://lake/open/{name}/", tmp_path / "out", random.Random(1)
    with (
        lake.new_cluster(tmp_path / "cluster", workers=4) as cluster,
        Database(cluster, datasets.dataset("tpch", 0.1)) as database,
        lake.store.under(lambda _: rng.choice(["lose", "throttle", *[None] * 6])) as seen,
    ):

        def has_begun() -> bool:
            return any(".tmp" in it.path for it, _ in seen) or bool(list(out.glob("_staging*/*")))

        def strike() -> None:
            wait_until(has_begun, "the first file")
            cluster.workers[1].pause()
            cluster.workers[2].kill()

        (striking := threading.Thread(target=strike)).start()
        database.client.execute("SET pivotwell.pivot_chaos = 1")
        database.client.execute(f"COPY ({JOIN}) TO '{out if place == 'folder' else url}'")
        striking.join()
        cluster.workers[1].resume()
        record = "SELECT attempts_retried FROM system.queries WHERE sql LIKE 'COPY%'"
        assert database.client.records(record)[0].attempts_retried > 0, "the fault came too late"
        with contextlib.closing(duckdb.connect()) as reader:
            files = f"{download(lake, url, out)}/**/*.parquet"
            database.expect(JOIN).check(reader.sql(f"FROM '{files}'").fetchall())
    assert (out / "_SUCCESS").exists()


@pytest.mark.parametrize(
    ("line", "sqlstate", "complaint"),
    [
        ("x7,fine", "22P02", '"x7" is not a value for column "id"'),
        ("7,one,too many", "22P04", "expected 2 fields, found 3"),
        ('7,"never closed', "22P04", "a quote is not closed"),
    ],
)
def test_a_bad_line_is_numbered_and_loads_nothing(
    client, name, tmp_path, line, sqlstate, complaint
):
    good = f'1,"two\nlines{" of padding" * 15}"\n'
    (tmp_path / "in.csv").write_text(f"id,note\n{good * 120_000}{line}\n2,last\n")
    client.execute(f"CREATE TABLE {name} (note TEXT, id INT, added INT DEFAULT 5)")
    load = f"COPY {name} (id, note) FROM '{tmp_path}/in.csv' (FORMAT csv, HEADER)"
    assert_fails(client, load, sqlstate, f"line 240002 of {tmp_path}/in.csv: {complaint}")
    (tmp_path / "in.csv").write_text("id,note\n3,three")
    client.execute(load)
    assert client.run(f"SELECT * FROM {name}").rows == [("three", 3, 5)]


def test_csv_as_an_external_table(client, name, tmp_path):
    rows = "SELECT i AS id, i / 4 AS kg, DATE '2026-01-01' + i::int % 9 AS day, 'a;' || i AS s"
    for part in range(2):
        duckdb.sql(f"COPY ({rows} FROM range(9000) t(i)) TO '{tmp_path}/{part}.csv' (SEP ';')")
    client.execute(create(name, tmp_path, "CSV", "OPTIONS ('delimiter' ';')"))
    sql = "SELECT a.day, sum(b.kg), max(b.s) FROM {t} a JOIN {t} b USING (id) GROUP BY 1 ORDER BY 1"
    expected = duckdb.sql(sql.format(t=f"'{tmp_path}/*.csv'")).fetchall()
    assert client.run(sql.format(t=name), pivot_chaos=2).rows == expected


def test_no_path_leads_out(lake, client, name, tmp_path, tmp_path_factory):
    outside = tmp_path_factory.getbasetemp().parent / f"outside-{name}"
    outside.mkdir()
    try:
        (outside / "secret.csv").write_text("1\n")
        (tmp_path / "folder").symlink_to(outside)
        (tmp_path / "file.csv").symlink_to(outside / "secret.csv")
        (tmp_path / "dangling.csv").symlink_to(outside / "new.csv")
        (tmp_path / "inside").mkdir()
        (tmp_path / "inside/0.csv").symlink_to(outside / "secret.csv")
        client.execute(f"CREATE TABLE {name} (n INT)")
        climb = f"{tmp_path}/{'../' * 20}{outside}"
        ways = [
            outside,
            climb,
            f"{tmp_path}/folder",
            f"{tmp_path}/new/../folder",
            f"file://{climb}",
        ]
        ways = [f"{way}/{end}" for way in ways for end in ("secret.csv", "new/")]
        ways += [
            f"{tmp_path}/file.csv",
            f"{tmp_path}/dangling.csv",
            "secret.csv",
            "/proc/self/cwd/",
        ]
        for way in [*ways, "s3://lake/closed/x.csv", "s3://lake/open/../closed/", lake.store.url]:
            assert_fails(client, f"COPY {name} TO '{way}' (FORMAT csv)", "42501")
            assert_fails(client, f"COPY {name} FROM '{way}' (FORMAT csv)", "42501")
            assert_fails(client, create("secret", way, "CSV"), "42501")
        assert_fails(client, f"COPY {name} FROM '{tmp_path}/inside' (FORMAT csv)", "42501")
        for sql in [
            f"COPY {name} FROM PROGRAM 'cat {outside}/secret.csv'",
            f"COPY {name} TO PROGRAM 'cat > {outside}/new.csv'",
            f"EXPLAIN ANALYZE COPY {name} TO '{outside}/new.csv'",
            f"SELECT * FROM '{outside}/secret.csv'",
            *(f"SELECT * FROM {f}('{outside}/secret.csv')" for f in ("read_csv", "read_parquet")),
            *(f"SELECT {f}('{outside}/secret.csv')" for f in ("pg_read_file", "pg_ls_dir")),
        ]:
            with pytest.raises(
                Exception, match=r"not (supported|found|exist)|needs a file|Invalid"
            ):
                client.execute(sql)
        assert [(it.name, it.read_text()) for it in outside.iterdir()] == [("secret.csv", "1\n")]
    finally:
        (outside / "secret.csv").unlink()
        outside.rmdir()
