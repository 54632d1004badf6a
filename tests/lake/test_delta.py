"""Tables that deltalake wrote, against its own reading of them. It writes no deletion vectors."""

import base64
import json
import shutil
import struct
import uuid
import zlib
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyroaring import BitMap64

from harness.answers import canonical_rows
from tests.lake.conftest import assert_fails, create
from tests.tools import install

Z85 = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
BASE85 = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"


def parcels(start: int, end: int) -> pa.Table:
    return duckdb.sql(f"""
        SELECT i AS id, (i % 5)::int AS depot, nullif('a/b %' || i % 3, 'a/b %0') AS kind,
               TIMESTAMP '2026-03-01' + to_hours(i % 2) AS sent, (i / 8)::decimal(12, 3) AS price,
               DATE '2026-03-01' + (i % 2)::int AS due, {{'kg': i, 'tags': ['x' || i]}} AS box
        FROM range({start}, {end}) AS t(i)
    """).to_arrow_table()


class Table:
    def __init__(self, client, name: str, root: Path):
        self.client, self.name, self.root = client, name, root
        self.library = install.deltalake()

    def write(self, rows: pa.Table, mode="append", **options) -> None:
        self.library.write_deltalake(self.root, rows, mode=mode, **options)

    def latest(self, version=None):
        return self.library.DeltaTable(self.root, version)

    def attach(self, options="") -> None:
        self.client.execute(create(self.name, self.root, "DELTA", options))

    def check(self, sql="SELECT * FROM {t}", version=None, **settings):
        reader = self.library.QueryBuilder().register("t", self.latest(version))
        with duckdb.connect() as oracle:
            oracle.register("read", pa.table(reader.execute("SELECT * FROM t").read_all()))
            oracle.execute("CREATE TABLE scanned AS FROM read")
            expected = oracle.sql(self.flat(sql).format(t="scanned")).fetchall()
        result = self.client.run(self.flat(sql).format(t=self.name), **settings)
        ours, theirs = (sorted(canonical_rows(it), key=repr) for it in (result.rows, expected))
        assert ours == theirs, sql
        return result

    @staticmethod
    def flat(sql: str) -> str:
        return sql.replace("SELECT *", "SELECT * EXCLUDE (box), box['kg'], box['tags']")

    def commit_file(self, version: int) -> Path:
        return self.root / "_delta_log" / f"{version:020}.json"

    def commit(self, *actions: dict) -> None:
        version = max(int(it.stem) for it in self.root.glob("_delta_log/*0*[0-9].json")) + 1
        self.commit_file(version).write_text("\n".join(map(json.dumps, actions)))

    def actions(self, version: int, kind: str) -> list[dict]:
        lines = map(json.loads, self.commit_file(version).read_text().splitlines())
        return [it[kind] for it in lines if kind in it]


@pytest.fixture
def table(client, name, tmp_path) -> Table:
    return Table(client, name, tmp_path / "t")


@pytest.mark.parametrize("mapping", ["none", "name", "id"])
def test_every_commit_is_followed(table, mapping):
    mapped = {"delta.columnMapping.mode": mapping} if mapping != "none" else {}
    table.write(parcels(0, 300), partition_by=["kind", "due"], configuration=mapped)
    table.attach()
    table.check()
    table.write(parcels(300, 500))
    table.check("SELECT * FROM {t} WHERE kind = 'a/b %1' AND due > '2026-03-01' OR kind IS NULL")
    table.latest().delete("id % 7 = 0")
    table.latest().create_checkpoint()
    table.latest().update({"depot": "9"}, predicate="id < 50")
    table.check()
    table.write(parcels(7, 9), "overwrite")
    table.check()


def test_columns_are_followed_and_versions_kept(table, client, name):
    table.write(parcels(0, 10))
    table.attach()
    table.write(parcels(10, 20).append_column("toll", pa.array(range(10))), schema_mode="merge")
    table.check()
    client.execute(f"DROP TABLE {name}")
    table.attach("OPTIONS ('version' '0')")
    table.check(version=0)
    assert_fails(client, create("u", table.root, "DELTA", "OPTIONS ('version' '2')"), "42704")


def test_a_renamed_column_is_found_and_one_added_again_is_new(table, client, name):
    table.write(parcels(0, 3), configuration={"delta.columnMapping.mode": "name"})
    table.attach()
    (metadata,) = table.actions(0, "metaData")
    schema = json.loads(metadata["schemaString"])
    schema["fields"][0]["name"] = "number"
    renewed = {"delta.columnMapping.id": 99, "delta.columnMapping.physicalName": "col-new"}
    schema["fields"][1]["metadata"] = renewed
    table.commit({"metaData": metadata | {"schemaString": json.dumps(schema)}})
    rows = client.run(f"SELECT number, depot FROM {name} ORDER BY 1").rows
    assert rows == [(0, None), (1, None), (2, None)]


@pytest.mark.parametrize("form", ["one file", "parts", "sidecars"])
def test_a_checkpoint_stands_for_the_commits_before_it(table, form):
    for start in range(3):
        table.write(parcels(10 * start, 10 * start + 10), partition_by=["depot"])
    table.latest().create_checkpoint()
    table.write(parcels(50, 55))
    (whole,) = table.root.glob("_delta_log/*.checkpoint.parquet")
    rows, stem = pq.read_table(whole), str(whole).removesuffix("parquet")
    if form == "parts":
        for part, some in enumerate([rows[:4], rows[4:]], 1):
            pq.write_table(some, f"{stem}{part:010}.{2:010}.parquet")
        # This one was never finished.
        pq.write_table(rows[:1], f"{stem}{1:010}.{3:010}.parquet")
    elif form == "sidecars":
        (whole.parent / "_sidecars").mkdir()
        pq.write_table(rows.select(["add"]), whole.parent / "_sidecars" / "a.parquet")
        lines = [{kind: table.actions(0, kind)[0]} for kind in ("protocol", "metaData")]
        lines.append({"sidecar": {"path": "a.parquet"}})
        Path(f"{stem}{uuid.uuid4()}.json").write_text("\n".join(map(json.dumps, lines)))
    if form != "one file":
        whole.unlink()
    for version in range(3):
        table.commit_file(version).unlink()
    table.attach()
    ids = table.client.run(f"SELECT id FROM {table.name} WHERE depot = id % 5 ORDER BY 1").rows
    assert ids == [(id,) for id in [*range(30), *range(50, 55)]]


def z85(data: bytes) -> str:
    return base64.b85encode(data, pad=True).translate(bytes.maketrans(BASE85, Z85)).decode()


def delete(table: Table, add: dict, positions, kind: str) -> dict:
    """Commits a vector, and returns the file's new action."""
    data = struct.pack("<I", 1681511377) + BitMap64(positions).serialize()
    vector = {"storageType": kind, "sizeInBytes": len(data), "cardinality": len(positions)}
    path = table.root / "ab" / f"deletion_vector_{(id := uuid.uuid4())}.bin"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(struct.pack(f">BI{len(data)}sI", 1, len(data), data, zlib.crc32(data)))
    text = {"i": z85(data), "u": "ab" + z85(id.bytes), "p": path.as_uri()}[kind]
    vector |= {"pathOrInlineDv": text} | ({} if kind == "i" else {"offset": 1})
    table.commit({"add": (new := add | {"deletionVector": vector})}, {"remove": add})
    return new


def test_deletion_vectors_are_obeyed(table, client, name):
    rows = parcels(0, 70_000).drop_columns("sent")
    table.write(rows, configuration={"delta.enableDeletionVectors": "true"})
    table.attach()
    (add,) = table.actions(0, "add")
    for kind, positions in [("i", [0, 5]), ("u", range(0, 70_000, 3)), ("p", range(9, 69_000))]:
        add = delete(table, add, positions, kind)
        assert table.check("SELECT count(*) FROM {t}").rows == [(70_000 - len(positions),)]
        table.check("SELECT sum(id), min(id), max(price) FROM {t} WHERE depot < 3")
    table.latest().create_checkpoint()
    client.execute(f"DROP TABLE {name}")
    table.attach()
    table.check()
    delete(table, add, [1], "u")
    for path in table.root.glob("ab/*"):
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    assert_fails(client, f"SELECT id FROM {name}", "XX001", "deletion_vector_", "checksum")


def test_what_cannot_be_obeyed_is_refused(table, client, name, tmp_path):
    assert_fails(client, create(name, tmp_path, "DELTA"), "58P01", "no Delta table")
    table.write(parcels(0, 5))
    assert_fails(client, create(name, table.root), "42809", "STORED AS DELTA")
    table.attach()
    (metadata,), (add,) = table.actions(0, "metaData"), table.actions(0, "add")
    variant = metadata["schemaString"].replace('"long"', '"variant"')
    features = {"minReaderVersion": 3, "readerFeatures": ["catalogManaged"]}
    for action, state, mention in [
        ({"protocol": features}, "0A000", "catalogManaged"),
        ({"protocol": {"minReaderVersion": 4}}, "0A000", "reader 4"),
        ({"metaData": metadata | {"schemaString": variant}}, "0A000", "variant"),
        ({"add": {"path": "x"}}, "XX001", "01.json"),
        ({"add": add | {"path": "gone.parquet"}}, "58P01", "gone.parquet"),
        ({"add": add | {"path": "../../../../../../../../outside"}}, "42501", "outside"),
    ]:
        table.commit(action)
        assert_fails(client, f"SELECT * FROM {name}", state, name, mention)
        table.commit_file(1).unlink()
    table.commit_file(2).write_text(json.dumps({"commitInfo": {}}))
    assert_fails(client, f"SELECT * FROM {name}", "XX001", "version 1")


def test_a_table_that_is_made_again_is_read_anew(table):
    table.write(parcels(0, 5))
    table.attach()
    table.check()
    shutil.rmtree(table.root)
    table.write(parcels(5, 9))
    table.write(parcels(9, 12))
    table.check()


def test_a_table_in_a_bucket_is_pruned_and_pivots(lake, table, client, name):
    table.write(parcels(0, 5000), partition_by=["depot"])
    lake.store.upload(table.root, url := f"s3://lake/open/{name}")
    client.execute(create(name, url, "DELTA"))
    table.write(parcels(5000, 9000))
    lake.store.upload(table.root, url)
    with lake.store.under() as seen:
        table.check("SELECT sum(price) FROM {t} WHERE depot = 3")
    read = {request.path for request, _ in seen if request.path.endswith(".parquet")}
    assert read and all("depot" in it and "3/" in it for it in read), read
    join = "SELECT count(*), sum(a.price) FROM {t} a JOIN {t} b ON a.id = b.id + b.depot"
    assert any(table.check(join, pivot_chaos=seed).adaptations for seed in (1, 2, 3))
