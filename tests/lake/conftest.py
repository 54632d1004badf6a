"""One S3 server and one Iceberg catalog for each pytest process, and a cluster for each module."""

import contextlib
import struct
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from harness import iceberg, parquet, paths, s3, thrift
from harness.client import Client
from harness.cluster import Cluster

ONE_ROW = parquet.written(pa.table({"id": [1]}))


@dataclass
class Lake:
    store: s3.Store
    catalog: iceberg.Catalog
    folder: Path

    def new_cluster(self, folder: Path, **size) -> Cluster:
        """It may reach `s3://lake/open`, the catalog, and every test's `tmp_path`."""
        allow = ["s3://lake/open", self.catalog.url, self.folder, paths.DATA]
        token = {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
        return Cluster(folder, allow, environment=s3.environment(self.store.url) | token, **size)


@pytest.fixture(scope="session")
def lake(tmp_path_factory) -> Iterator[Lake]:
    folder = tmp_path_factory.mktemp("lake")
    with s3.Store() as store, iceberg.Catalog(folder, store, "s3://lake/open/iceberg") as catalog:
        catalog.tables.create_namespace("freight")
        yield Lake(store, catalog, tmp_path_factory.getbasetemp())


@pytest.fixture(scope="module")
def cluster(lake, tmp_path_factory) -> Iterator[Cluster]:
    with lake.new_cluster(tmp_path_factory.mktemp("cluster"), workers=3) as cluster:
        yield cluster


@pytest.fixture
def client(cluster) -> Iterator[Client]:
    with contextlib.closing(Client(cluster)) as client:
        yield client


@pytest.fixture
def name() -> str:
    """For a table, or a folder in the bucket."""
    return f"t{uuid.uuid4().hex[:12]}"


@pytest.fixture(params=["disk", "bucket"])
def folder(request, lake, name, tmp_path):
    """It has a `location`, and `folder(path, content)` writes a file there."""

    def write(path: str, content: bytes = ONE_ROW) -> None:
        if request.param == "bucket":
            lake.store.client.put_object(Bucket="lake", Key=f"open/{name}/{path}", Body=content)
        else:
            (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / path).write_bytes(content)

    write.location = f"s3://lake/open/{name}" if request.param == "bucket" else str(tmp_path)
    return write


def error_of(client: Client, sql: str) -> psycopg.errors.Diagnostic:
    with pytest.raises(psycopg.Error) as raised:
        client.execute(sql)
    return raised.value.diag


def assert_fails(client: Client, sql: str, sqlstate: str, *mentions: str) -> str:
    """Returns all of the error's text."""
    error = error_of(client, sql)
    text = f"{error.message_primary} {error.message_detail} {error.message_hint}"
    assert error.sqlstate == sqlstate, text
    assert all(mention in text for mention in mentions), text
    return text


def create(name: str, location, kind: str = "PARQUET", clauses: str = "") -> str:
    return f"CREATE EXTERNAL TABLE {name} STORED AS {kind} LOCATION '{location}' {clauses}"


def written_by(
    writer: str, rows: pa.Table | bytes, bounds: tuple[bytes, bytes] | None = None
) -> bytes:
    """A file under that writer's name, with these bounds for its first column."""
    file = rows if isinstance(rows, bytes) else parquet.written(rows)
    at = parquet.footer(file)
    footer = thrift.decode(file[at.start : at.stop])
    footer[6] = thrift.BINARY, writer.encode()
    if bounds:
        statistics = footer[4][1][1][0][1][1][1][0][3][1][12][1]
        statistics |= {6: (thrift.BINARY, bounds[0]), 5: (thrift.BINARY, bounds[1])}
    encoded = thrift.encode(footer)
    return file[: at.start] + encoded + struct.pack("<I", len(encoded)) + b"PAR1"
