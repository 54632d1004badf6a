"""`COPY … FROM` with `NEW_FILES` and `REJECTS`."""

import contextlib
import gzip
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import parquet
from harness.client import Client
from tests.lake.conftest import assert_fails


def copy(client: Client, table: str, location, options: str) -> int:
    return client.connection.execute(f"COPY {table} FROM '{location}/' ({options})").rowcount


def ids(client: Client, table: str) -> list[int]:
    return [it for (it,) in client.run(f"SELECT id FROM {table} ORDER BY 1").rows]


@pytest.fixture
def table(client, name) -> str:
    client.execute(f"CREATE TABLE {name} (id BIGINT NOT NULL, depot VARCHAR(8))")
    return name


def test_each_file_is_loaded_once(client, table, folder):
    def load() -> int:
        return copy(client, table, folder.location, "NEW_FILES")

    def rows(*numbers: int) -> bytes:
        return parquet.written(pa.table({"id": numbers}))

    notices = []
    client.connection.add_notice_handler(lambda it: notices.append(it.message_primary))
    assert load() == 0
    folder("depot=Hull/1.parquet", rows(1, 2))
    assert copy(client, table, folder.location, "FORMAT parquet") == 2
    folder("depot=Gent/1.parquet", rows(3))
    folder("_hidden/1.parquet", rows(9))
    assert (load(), load()) == (1, 0)
    assert notices[-2:] == ["new files: 1, loaded before: 1", "new files: 0, loaded before: 2"]
    folder("depot=Gent/2.parquet", rows(4))
    client.execute("BEGIN")
    assert (load(), load()) == (1, 0)
    client.execute("ROLLBACK")
    assert load() == 1
    expected = [(1, "Hull"), (2, "Hull"), (3, "Gent"), (4, "Gent")]
    assert client.run(f"SELECT * FROM {table} ORDER BY 1").rows == expected
    listed = f"SELECT count(*) FROM system.loaded_files WHERE table_name LIKE '%{table}'"
    assert client.run(listed).rows == [(3,)]

    folder("depot=Gent/2.parquet", rows(4, 5))
    sql = f"COPY {table} FROM '{folder.location}/' (NEW_FILES)"
    assert_fails(client, sql, "55000", "Gent/2.parquet", "by_name")
    assert copy(client, table, folder.location, "NEW_FILES by_name") == 0
    assert copy(client, table, folder.location, "FORMAT parquet") == 5
    assert load() == 0


def test_the_record_of_files_goes_where_their_rows_go(client, table, tmp_path):
    def load() -> int:
        return copy(client, table, tmp_path, "FORMAT csv, NEW_FILES")

    client.execute(f"ALTER TABLE {table} SET (retention = '1 hour')")
    (tmp_path / "1.csv").write_text("1,Hull\n")
    assert load() == 1
    ((between,),) = client.run("SELECT now()").rows
    (tmp_path / "2.csv").write_text("2,Gent\n")
    assert load() == 1
    for keeps_rows in [
        f"ALTER TABLE {table} ADD PRIMARY KEY (id)",
        f"ALTER TABLE {table} ALTER COLUMN id TYPE numeric(12, 0)",
        f"ALTER TABLE {table} RENAME TO {table}_2; ALTER TABLE {table}_2 RENAME TO {table}",
        f"DROP TABLE {table}",
    ]:
        client.execute(keeps_rows)
        if keeps_rows.startswith("DROP"):
            client.execute(f"UNDROP TABLE {table}")
        assert load() == 0, keeps_rows
    client.execute(f"RESTORE TABLE {table} TO TIMESTAMP '{between}'")
    assert (load(), ids(client, table)) == (1, [1, 2])
    client.execute(f"TRUNCATE {table}")
    assert (load(), ids(client, table)) == (2, [1, 2])


def test_a_new_file_with_another_order_of_columns_is_matched_by_name(client, name, tmp_path):
    client.execute(f"CREATE TABLE {name} (id INT, kg INT)")
    for at, text in enumerate(["id,kg\n1,10\n", "kg,id\n20,2\n"]):
        (tmp_path / f"{at}.csv").write_text(text)
        copy(client, name, tmp_path, "FORMAT csv, HEADER, NEW_FILES")
    assert ids(client, name) == [1, 2]


def test_loads_that_race_take_each_file_once(cluster, client, table, tmp_path):
    def load(_) -> int:
        with contextlib.closing(Client(cluster)) as own:
            return copy(own, table, tmp_path, f"FORMAT csv, NEW_FILES, REJECTS {table}_bad")

    for number in range(20):
        (tmp_path / f"{number}.csv").write_text(f"{number},Hull\nbad,Hull\n")
    with ThreadPoolExecutor(4) as threads:
        assert sorted(threads.map(load, range(4))) == [0, 0, 0, 20]
    assert ids(client, table) == list(range(20))
    assert client.run(f"SELECT count(*) FROM {table}_bad").rows == [(20,)]


BAD_LINES = {
    b"x7,Hull": "22P02",
    b",Hull": "23502",
    b"7,far too long": "22001",
    b"7": "22P04",
    b"7,Hull,more": "22P04",
    b"7,H\xfcll": "22P04",
    b"7,H\0ll": "22P04",
}


@pytest.mark.parametrize("way", ["file", "gzip", "stdin"])
def test_every_row_is_loaded_or_set_aside_with_its_line(client, table, tmp_path, way):
    rng = random.Random(way)
    lines = [
        rng.choice(list(BAD_LINES)) if rng.random() < 0.002 or 900 < at < 950 else b"%d,Hull" % at
        for at in range(2, 40_000)
    ]
    text, options = b"\n".join([b"id,depot", *lines]), f"FORMAT csv, HEADER, REJECTS {table}_bad"
    if way == "stdin":
        with client.connection.cursor().copy(f"COPY {table} FROM STDIN ({options})") as upload:
            upload.write(text)
    else:
        name, content = ("1.csv.gz", gzip.compress(text)) if way == "gzip" else ("1.csv", text)
        (tmp_path / name).write_bytes(content)
        copy(client, table, tmp_path, options)
    numbered = list(enumerate(lines, 2))
    assert ids(client, table) == [at for at, line in numbered if line not in BAD_LINES]
    shown = {it: it.decode(errors="backslashreplace").replace("\0", "\\x00") for it in BAD_LINES}
    expected = [(at, shown[line], BAD_LINES[line]) for at, line in numbered if line in BAD_LINES]
    aside = client.run(f"SELECT line, record, sqlstate FROM {table}_bad ORDER BY 1").rows
    assert aside == expected


def test_bad_lines_of_json_are_set_aside(client, table, folder):
    folder("1.jsonl", b'{"id": 1}\n{"id": "x"}\n\n[1]\n{"id": 2, "kg": 1}\n{"id": 3}\n')
    assert copy(client, table, folder.location, f"FORMAT json, REJECTS {table}_bad") == 2
    aside = client.records(f"SELECT * FROM {table}_bad ORDER BY line")
    assert [it.line for it in aside] == [2, 4, 5]
    assert aside[0].file == f"{folder.location}/1.jsonl" and 'column "id"' in aside[0].error


def test_a_load_that_fails_sets_nothing_aside_and_notes_no_file(client, table, tmp_path):
    (tmp_path / "1.csv").write_text("1,Hull\nx,Hull\ny,Hull\n1,Gent\n")
    sql = f"COPY {table} FROM '{tmp_path}/' (FORMAT csv, NEW_FILES, %s)"
    assert_fails(client, sql % f"REJECTS {table}_bad, REJECT_LIMIT 1", "22P02", "2 bad rows")
    assert_fails(client, sql % "ON_ERROR ignore", "22023", "REJECTS")
    assert_fails(client, sql % f"REJECTS {table}_bad, HEADER MATCH", "22P04", "header")
    client.execute(f"CREATE UNIQUE INDEX {table}_key ON {table} (id)")
    assert_fails(client, sql % f"REJECTS {table}_bad", "23505")
    assert_fails(client, f"SELECT * FROM {table}_bad", "42P01")
    client.execute(f"DROP INDEX {table}_key")
    client.execute(sql % f"ON_ERROR ignore, REJECTS {table}_bad, REJECT_LIMIT 2")
    assert ids(client, table) == [1, 1]
    assert_fails(client, f"COPY {table} FROM '{tmp_path}/' (REJECTS r)", "0A000", "REJECTS")
