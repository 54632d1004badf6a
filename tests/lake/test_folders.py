"""Which files of a folder are a table's, on a disk and in a bucket alike."""

import os

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.lake.conftest import ONE_ROW, assert_fails, create

UUID = "6f1c2a52-3b0e-4a5d-9d7b-0c8f4e2a9b11"
#: What each system keeps beside `data/day=1/0.parquet`.
LOGS = {
    "Delta": "_delta_log/00000000000000000000.json",
    "Iceberg": f"metadata/00001-{UUID}.metadata.json",
    "Hudi": ".hoodie/hoodie.properties",
    "Spark stream": "_spark_metadata/0",
}


@pytest.mark.parametrize("manager", LOGS)
def test_a_managed_folder_is_refused_also_once_it_becomes_one(client, name, folder, manager):
    folder("t/data/day=1/0.parquet")
    root = f"{folder.location}/t"
    around = {
        "holds": folder.location,
        "is": root,
        "in": f"{root}/data",
        "deep": f"{root}/data/day=1",
    }
    for way, location in around.items():
        client.execute(create(f"{name}_{way}", location))
    folder(f"t/{LOGS[manager]}", b"{}")
    for way, location in around.items():
        assert_fails(client, create(name, location), "42809", manager, f"{root} is")
        assert_fails(client, f"SELECT * FROM {name}_{way}", "42809", manager)
    assert_fails(client, f"SELECT * FROM {name}_is WHERE day = 1", "42809", manager)
    client.execute(f"CREATE TABLE {name} (id BIGINT)")
    assert_fails(client, f"COPY {name} FROM '{root}'", "42809", manager)
    client.execute(f"COPY {name} FROM '{root}/data/day=1/0.parquet'")


@pytest.mark.parametrize(
    ("path", "manager"),
    [
        ("delta_0000002_0000002_0000/000000_0", "Hive"),
        ("snapshot/snapshot-2", "Paimon"),
        (f"ducklake-{UUID}-delete.parquet", "DuckLake"),
        ("metadata/v2.gz.metadata.json", "Iceberg"),
    ],
)
def test_other_systems_folders(client, name, folder, path, manager):
    folder("0.parquet")
    folder(path)
    assert_fails(client, create(name, folder.location), "42809", manager)


def test_a_link_into_a_managed_folder(client, name, tmp_path):
    for made in ["delta/_delta_log", "delta/day=1", "t"]:
        (tmp_path / made).mkdir(parents=True)
    (tmp_path / "delta/day=1/0.parquet").write_bytes(ONE_ROW)
    (tmp_path / "t/day=1").symlink_to(tmp_path / "delta/day=1")
    assert_fails(client, create(name, tmp_path / "t"), "42809", "Delta")


def test_no_data_file_is_skipped_in_silence(client, name, folder):
    data = [
        "a.parquet",
        "b.parquet.snappy",
        "part-0.c000",
        "c.2026-01-01",
        "d.dat",
        "metadata/e.pq",
    ]
    data += ["base_2026001/f", "delta_1/g.PARQUET"]
    for path in data:
        folder(path)
    for path in ["README", "notes.md", "schema.json", "a.parquet.crc", "h.parquet._COPYING_"]:
        folder(path, b"no data")
    client.execute(create(name, folder.location))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(len(data),)]
    folder("late.csv", b"id\n2\n3\n4\n5\n")
    assert_fails(client, f"SELECT count(*) FROM {name}", "XX001", "late.csv")
    folder("a.parquet.bak")
    assert_fails(client, f"SELECT count(*) FROM {name}", "42809", "a.parquet.bak")


def test_no_csv_file_is_skipped_in_silence(client, name, folder):
    for path in ["a.csv", "a.csv.1", "part-0.c000", "b.dat", "README.txt"]:
        folder(path, b"id\n1\n")
    client.execute(create(name, folder.location, "CSV"))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(4,)]
    folder("c.csv.xz")
    assert_fails(client, f"SELECT count(*) FROM {name}", "0A000", "c.csv.xz")


@pytest.mark.parametrize("folder", ["disk"], indirect=True)
@pytest.mark.parametrize(
    ("links", "days"),
    [
        ({"latest": "t/day=2"}, [1, 2]),
        ({"latest.parquet": "t/day=2/a.parquet", "day=2/b.parquet": "t/day=2/a.parquet"}, [1, 2]),
        ({"day=3": "t/_hidden", "day=4": "outside"}, [1, 2, 3, 4]),
        ({"day=3": "t/day=2"}, None),
        ({"day=3": "outside", "day=1/b.parquet": "outside/a.parquet"}, None),
    ],
)
def test_led3_a_link_doubles_no_rows(client, name, folder, tmp_path, links, days):
    for place in ("t/day=1", "t/day=2", "t/_hidden", "outside"):
        folder(f"{place}/a.parquet")
    client.execute(f"{create(name, tmp_path / 't')}; CREATE TABLE {name}_s (id INT, day INT)")
    for link, target in links.items():
        (tmp_path / "t" / link).symlink_to(tmp_path / target)
    load = f"COPY {name}_s FROM '{tmp_path}/t/'"
    if days is None:
        for sql in (load, f"SELECT count(*) FROM {name}"):
            assert_fails(client, sql, "42809", "twice")
        return
    client.execute(load)
    for table in (name, f"{name}_s"):
        assert client.run(f"SELECT day FROM {table} ORDER BY 1").rows == [(it,) for it in days]
        assert client.run(f"SELECT id FROM {table} WHERE day IS NULL").rows == []


@pytest.mark.parametrize("ending", ["20260301", "1", "cafe"])
def test_lak14_somebody_elses_staging_folder_hides_no_part(client, name, folder, ending):
    for path in ("part-00000.parquet", "z.parquet", f"_staging-{ending}/a.parquet"):
        folder(path)
    client.execute(create(name, folder.location))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(2,)]


def test_n17_row_groups_that_are_listed_in_runs_give_each_row_once(client, name, tmp_path):
    """Each file has two whole runs and a part of a third. Only the last has negative keys."""
    pq.write_table(pa.table({"n": range(450)}), tmp_path / "0.parquet", row_group_size=3)
    pq.write_table(pa.table({"n": range(-450, 0)}), tmp_path / "z.parquet", row_group_size=3)
    for number in range(1, 440):
        os.link(tmp_path / "0.parquet", tmp_path / f"{number}.parquet")
    client.execute(create(name, tmp_path))
    for least, most in [(-450, 449), (-259, -258), (-1, -1), (-450, -450), (383, 384)]:
        keys = [n for n in range(least, most + 1) for _ in range(1 if n < 0 else 440)]
        sql = f"SELECT count(*), sum(n) FROM {name} WHERE n BETWEEN {least} AND {most}"
        assert client.run(sql).rows == [(len(keys), sum(keys))]
