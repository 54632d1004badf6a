"""Only the files that Databricks has committed count. The marks are written here, by its layout."""

import json
import time

import pyarrow as pa
import pytest

from harness import parquet
from tests.lake.conftest import assert_fails, create


@pytest.fixture
def write(folder):
    """Starts the write `tid`, with one file for each weight. Returns the files' names."""

    def write(tid: int, *weights: int, under: str = "") -> list[str]:
        folder(f"{under}_started_{tid}", b"")
        names = [f"part-00000-tid-{tid}-a-{kg}-c000.snappy.parquet" for kg in weights]
        for name, kg in zip(names, weights, strict=True):
            folder(under + name, parquet.written(pa.table({"kg": [kg]})))
        return names

    def commit(tid: int, added: list[str], removed=(), under: str = "") -> None:
        listed = json.dumps({"added": added, "removed": list(removed)})
        folder(f"{under}_committed_{tid}", listed.encode())

    write.commit = commit
    return write


def weights(client, name: str, where: str = "true") -> list[int]:
    return [kg for (kg,) in client.run(f"SELECT kg FROM {name} WHERE {where} ORDER BY 1").rows]


def test_f45_only_committed_files_are_read(client, name, folder, write):
    write(1, 1)
    kept, _of_a_repeated_task = write(2, 2, 3)
    write.commit(2, [kept])
    client.execute(create(name, folder.location))
    assert weights(client, name) == [2]
    appended = write(3, 4)
    assert weights(client, name) == [2]
    write.commit(3, appended)
    assert weights(client, name) == [2, 4]
    write.commit(4, write(4, 5), removed=[kept, *appended])
    assert weights(client, name) == [5]
    client.execute(f"CREATE TABLE {name}_s (kg INT); COPY {name}_s FROM '{folder.location}/'")
    assert weights(client, f"{name}_s") == [5]
    client.execute(create(f"{name}_one", f"{folder.location}/{kept}"))
    assert weights(client, f"{name}_one") == [2]


def test_f45_each_partition_has_its_own_marks(client, name, folder, write):
    write.commit(1, write(1, 1, under="day=1/"), under="day=1/")
    write(2, 2, under="day=1/")
    write.commit(3, write(3, 3, under="day=2/"), under="day=2/")
    # Its marks have been vacuumed.
    folder("day=2/part-00000-tid-2-b-c000.parquet", parquet.written(pa.table({"kg": [4]})))
    folder("day=2/_committed_vacuum9", b'{"added":[],"removed":["_started_2"]}')
    client.execute(create(name, folder.location))
    assert weights(client, name) == [1, 3, 4]
    assert weights(client, name, "day = 1") == [1]


def test_f45_csv_too(client, name, folder, write):
    for tid in (1, 2):
        write(tid)
        folder(f"part-00000-tid-{tid}-a-c000.csv", b"kg\n5\n")
    write.commit(2, ["part-00000-tid-2-a-c000.csv"])
    client.execute(create(name, folder.location, "CSV"))
    assert weights(client, name) == [5]


def test_f45_a_commit_that_cannot_be_read_is_an_error(client, name, folder, write):
    write.commit(1, write(1, 1))
    client.execute(create(name, folder.location))
    write(2, 2)
    folder("_committed_2", b'{"added": ["part')
    assert_fails(client, f"SELECT * FROM {name}", "42809", "_committed_2")


def test_f45_a_removed_name_that_is_used_again_is_not_passed_over(client, name, folder, write):
    folder("data.parquet", parquet.written(pa.table({"kg": [1]})))
    write.commit(1, write(1, 2), removed=["data.parquet"])
    client.execute(create(name, folder.location))
    assert weights(client, name) == [2]
    # A bucket's times are in whole seconds.
    time.sleep(1.1)
    folder("data.parquet", parquet.written(pa.table({"kg": [3]})))
    assert_fails(client, f"SELECT * FROM {name}", "42809", "data.parquet", "_committed_1")


def test_f45_a_write_counts_once_it_is_committed_in_every_folder(client, name, folder, write):
    old = write(1, 1, under="day=1/")
    write.commit(1, old, under="day=1/")
    client.execute(create(name, folder.location))
    second = write(2, 3, under="day=2/")
    write.commit(2, write(2, 2, under="day=1/"), removed=old, under="day=1/")
    assert weights(client, name) == weights(client, name, "day = 1") == [1]
    write.commit(2, second, under="day=2/")
    assert weights(client, name) == [2, 3]
    write(3, under="day=2/")
    write.commit(3, [], removed=["vacuumed.parquet"], under="day=1/")
    assert_fails(client, f"SELECT * FROM {name}", "42809", "_committed_3")


def test_n43_somebody_elses_mark_is_passed_over(client, name, folder):
    folder("a.parquet")
    folder("_committed_20260101", b"done")
    client.execute(create(name, folder.location))
    assert client.run(f"SELECT count(*) FROM {name}").rows == [(1,)]
