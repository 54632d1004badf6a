"""Files with an object of JSON on each line, as tables and as loads."""

import datetime
import gzip
import json
from decimal import Decimal

import duckdb
import pytest

from tests.lake.conftest import assert_fails, create


def lines(*rows) -> bytes:
    return "".join(json.dumps(it) + "\n" for it in rows).encode()


def test_inferred_types_lose_nothing(client, name, folder):
    first = {"id": 1, "Zip": "0150", "n": "7", "due": "2026-03-01", "ok": True, "kg": 1.5}
    folder("day=1/a.jsonl", b"\xef\xbb\xbf" + lines(first | {"any": 1, "none": None}) + b"\r\n")
    second = {"kg": 2, "id": 2, "n": 'é"\n😀', "any": "x", "box": {"tags": ["a"]}}
    folder("day=2/b.json.gz", gzip.compress(lines(second).rstrip()))
    client.execute(create(name, folder.location, "JSON"))
    assert [it[:2] for it in client.connection.execute(f"DESCRIBE {name}")] == [
        *[("id", "bigint"), ("Zip", "text"), ("n", "text"), ("due", "date"), ("ok", "boolean")],
        *[("kg", "double precision"), ("any", "jsonb"), ("none", "jsonb"), ("box", "jsonb")],
        ("day", "bigint"),
    ]
    assert client.connection.execute(f"SELECT * FROM {name} ORDER BY id").fetchall() == [
        (1, "0150", "7", datetime.date(2026, 3, 1), True, 1.5, 1, None, None, 1),
        (2, None, second["n"], None, None, 2, "x", None, second["box"], 2),
    ]


def test_a_large_file_is_read_in_parts_as_duckdb_reads_it(client, name, tmp_path):
    rows = "SELECT i AS id, repeat('\"\\,', i % 40) || chr(10) AS note FROM range(200000) t(i)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/a.json'")
    assert (tmp_path / "a.json").stat().st_size > 16 << 20
    client.execute(create(name, tmp_path, "JSON"))
    sums = "SELECT count(*), sum(id * length(note)), max(note) FROM"
    assert client.run(f"{sums} {name}").rows == duckdb.sql(f"{sums} ({rows})").fetchall()


@pytest.mark.parametrize("way", ["file", "client"])
def test_a_load_goes_by_name(client, name, tmp_path, way):
    columns = "id int, userid text, kg numeric(4, 1), tags text[], due date[], body jsonb"
    client.execute(f"CREATE TABLE {name} ({columns}, n int DEFAULT 7)")
    row = {"body": "x", "tags": ['a"\\', None, "NULL"], "userId": 5, "id": "1", "kg": 1.25}
    data = lines(row | {"due": ["2026-03-01"], "more": 1}, {})
    (tmp_path / "in.ndjson").write_bytes(data)
    copy = f"COPY {name} (id, userid, kg, tags, due, body) FROM"
    if way == "file":
        assert_fails(client, f"{copy} '{tmp_path}/in.ndjson'", "22P04", "line 1", '"more"')
        client.execute(f"{copy} '{tmp_path}/in.ndjson' (other_keys 'ignore')")
    else:
        with client.connection.cursor().copy(
            f"{copy} STDIN (FORMAT json, other_keys ignore)"
        ) as to:
            to.write(data)
    assert client.connection.execute(f"SELECT * FROM {name} ORDER BY id").fetchall() == [
        (1, "5", Decimal("1.3"), row["tags"], [datetime.date(2026, 3, 1)], "x", 7),
        (*[None] * 6, 7),
    ]


@pytest.mark.parametrize(
    "line, state, cause",
    [
        (b'{"id": 2, "s": "cut', "22P04", "EOF"),
        (b'[{"id": 2}]', "22P04", "jq"),
        (b'{"id": 2} {"id": 3}', "22P04", "trailing"),
        (b'{"id": 2, "s": "\xff"}', "22P04", "unicode"),
        (b'{"id": 2, "id": 3}', "22P04", "twice"),
        (b'{"id": 2, "t": 3}', "22P04", '"t"'),
        (b'{"id": 2.5}', "22P02", '"id"'),
        (b'{"id": {"n": 2}}', "22P02", '"id"'),
        (b'{"id": 2, "s": 5}', "22P02", '"s"'),
        (b'{"id": 2, "s": "\\u0000"}', "22P02", '"s"'),
    ],
)
def test_a_bad_line_is_named(client, name, tmp_path, line, state, cause):
    (tmp_path / "a.json").write_bytes(good := lines({"id": 1, "s": "a"}))
    client.execute(create(name, tmp_path, "JSON"))
    (tmp_path / "b.json").write_bytes(good + b"\n" + line)
    assert_fails(client, f"SELECT * FROM {name}", state, f"line 3 of {tmp_path}/b.json", cause)


def test_declared_columns_are_some_of_the_keys(client, name, tmp_path):
    (tmp_path / "a.json").write_bytes(lines({"id": 1, "depot": "OSL"}))
    misspelt = create(f"{name} (id int, depto text)", tmp_path, "JSON")
    assert_fails(client, misspelt, "42703", "depto", "depot")
    client.execute(create(f"{name} (depot text)", tmp_path, "JSON"))
    assert client.run(f"SELECT * FROM {name}").rows == [("OSL",)]
    assert_fails(client, f"COPY {name} TO '{tmp_path}/out/' (FORMAT json)", "0A000")


@pytest.mark.parametrize("kind, options", [("JSON", ""), ("CSV", "OPTIONS ('delimiter' ';')")])
def test_an_external_table_is_made_again_from_its_statement(client, name, tmp_path, kind, options):
    (tmp_path / "a").write_bytes(lines({"Id": 1, "s": "a"}) if kind == "JSON" else b"Id;s\n1;a\n")
    client.execute(create(name, tmp_path, kind, options))
    (statement,) = client.connection.execute(f"SHOW CREATE TABLE {name}").fetchone()
    client.execute(f"DROP TABLE {name}; {statement}")
    assert client.run(f'SELECT "Id", s FROM {name}').rows == [(1, "a")]
