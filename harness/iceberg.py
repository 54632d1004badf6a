"""Iceberg tables that `pyiceberg` writes, and a REST catalog that serves them."""

import io
import json
import traceback
import uuid
from pathlib import Path
from types import SimpleNamespace
from typing import cast
from urllib.parse import parse_qsl, unquote

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest
from pyiceberg.catalog.rest import CreateTableRequest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import (
    CommitFailedException,
    NoSuchNamespaceError,
    NoSuchTableError,
    TableAlreadyExistsError,
)
from pyiceberg.table import CommitTableRequest, Table
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate

from harness import s3

TOKEN = "the-token-of-the-catalog"
CREDENTIAL = "pivotwell:the-secret-of-the-catalog"

_PAGE_ITEMS = 3


class Published(s3.Server):
    """Serves the local file of metadata that `latest` has for a name. Readers must show `token`."""

    def __init__(self):
        super().__init__(_Rest)
        self.token = TOKEN
        self.latest: dict[tuple[str, ...], str] = {}
        #: As for a store, with `wait` for a `Retry-After` of a second.
        self.weather: s3.Weather = lambda _: None
        self.token_seconds = 3600

    def issue(self, form: dict[str, str]) -> tuple[int, object]:
        """OAuth's exchange of `CREDENTIAL` for a token, which ends the one before it."""
        if f"{form.get('client_id')}:{form.get('client_secret')}" != CREDENTIAL:
            return 401, f"{form} is not valid"
        self.token = uuid.uuid4().hex
        return 200, {"access_token": self.token, "expires_in": self.token_seconds}

    def describe(self, name: tuple[str, ...]) -> tuple[str, str]:
        """The location of a table's metadata, and its text."""
        if name not in self.latest:
            raise NoSuchTableError
        return self.latest[name], Path(self.latest[name].removeprefix("file:")).read_text()


class Catalog(Published):
    """Also serves `tables`, which writes to the store, round its proxy."""

    def __init__(self, folder: Path, store: s3.Store | None, warehouse: str):
        super().__init__()
        properties = {}
        if store:
            store.client.create_bucket(Bucket=warehouse.split("/")[2])
            properties = {
                "s3.endpoint": store.direct_url,
                "s3.region": "us-east-1",
                "s3.access-key-id": s3.CREDENTIALS["AWS_ACCESS_KEY_ID"],
                "s3.secret-access-key": s3.CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
            }
        self.tables = SqlCatalog(
            "tests", uri=f"sqlite:///{folder}/iceberg.db", warehouse=warehouse, **properties
        )

    def describe(self, name: tuple[str, ...]) -> tuple[str, str]:
        if name in self.latest:
            return super().describe(name)
        table = self.tables.load_table(name)
        return table.metadata_location, table.metadata.model_dump_json()

    def answer(
        self, method: str, path: list[str], query: dict[str, str], body: bytes
    ) -> tuple[int, object]:
        """To a request for a `path` under `namespaces`."""
        namespace = tuple(path[0].split("\x1f")) if path else ()
        match method, path[1:]:
            case "GET", [] if not path:
                parent = tuple(filter(None, query.get("parent", "").split("\x1f")))
                return _page("namespaces", sorted(self.tables.list_namespaces(parent)), query)
            case "GET", ["tables"]:
                names = sorted(self.tables.list_tables(namespace))
                listed = [{"namespace": it[:-1], "name": it[-1]} for it in names]
                return _page("identifiers", listed, query)
            case "POST", ["tables"]:
                # The protocol lets a client leave these out.
                whole = {"location": None, "write-order": None} | json.loads(body)
                return 200, self._stage(namespace, CreateTableRequest.model_validate(whole))
            case "POST", ["tables", name]:
                commit = CommitTableRequest.model_validate_json(body)
                table = SimpleNamespace(name=lambda: (*namespace, name))
                done = self.tables.commit_table(
                    cast(Table, table), commit.requirements, commit.updates
                )
                return 200, json.loads(done.model_dump_json())
        return 400, "no such endpoint"

    def _stage(self, namespace: tuple[str, ...], new: CreateTableRequest) -> object:
        assert new.stage_create and new.partition_spec is not None
        if self.tables.table_exists(name := (*namespace, new.name)):
            raise TableAlreadyExistsError
        staging = self.tables.create_table_transaction(
            name, new.table_schema, partition_spec=new.partition_spec, properties=new.properties
        )
        return {"metadata": json.loads(staging.table_metadata.model_dump_json())}


class _Rest(s3.Handler):
    server: Published

    def serve(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.weather(s3.Request(self.command, self.path))
        self.close_connection = fault in ("drop", "lose")
        if fault in ("wait", "throttle"):
            return self.reply(429, b"{}", [("Retry-After", "1")] * (fault == "wait"))
        if fault in ("error", "deny"):
            return self.reply(500 if fault == "error" else 403, b"{}")
        if fault == "drop":
            return None
        try:
            status, answer = self._answer(body)
        except (NoSuchTableError, NoSuchNamespaceError):
            status, answer = 404, "no such table or namespace"
        except (CommitFailedException, TableAlreadyExistsError) as conflict:
            status, answer = 409, str(conflict)
        except Exception as trouble:
            traceback.print_exc()
            status, answer = 500, str(trouble)
        if status != 200:
            answer = {"error": {"message": answer, "type": "Exception", "code": status}}
        if fault != "lose":
            self.reply(status, json.dumps(answer).encode(), [("Content-Type", "application/json")])

    do_GET = do_POST = do_DELETE = serve

    def _answer(self, body: bytes) -> tuple[int, object]:
        path, _, query = self.path.partition("?")
        parts = [unquote(it) for it in path.split("/")[1:]]
        if parts == ["v1", "oauth", "tokens"]:
            return self.server.issue(dict(parse_qsl(body.decode())))
        if (shown := self.headers["Authorization"]) != f"Bearer {self.server.token}":
            return 401, f"{shown} is not valid"
        match self.command, parts:
            case "GET", ["v1", "config"]:
                return 200, {"defaults": {}, "overrides": {"prefix": "main"}}
            case "GET", ["v1", "main", "namespaces", namespace, "tables", name]:
                location, text = self.server.describe((*namespace.split("\x1f"), name))
                return 200, {"metadata-location": location, "metadata": json.loads(text)}
            case method, ["v1", "main", "namespaces", *rest] if isinstance(self.server, Catalog):
                return self.server.answer(method, rest, dict(parse_qsl(query)), body)
        return 400, "no such endpoint"


def _page(key: str, items: list[object], query: dict[str, str]) -> tuple[int, object]:
    start = int(query.get("pageToken", 0))
    end = start + _PAGE_ITEMS
    return 200, {key: items[start:end], "next-page-token": str(end) if end < len(items) else None}


class _DeleteManifestWriter(manifest.ManifestWriterV2):
    def content(self) -> manifest.ManifestContent:
        return manifest.ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return super()._meta | {"content": "deletes"}


def add_delete_file(table: Table, rows: pa.Table, **properties) -> None:
    """Commits a delete file with these properties. `pyiceberg` only ever rewrites data."""
    stem, parent = f"{table.location()}/metadata/{uuid.uuid4()}", table.current_snapshot()
    snapshot_id, sequence = table.metadata.new_snapshot_id(), parent.sequence_number + 1
    pq.write_table(rows, content := io.BytesIO())
    with table.io.new_output(f"{stem}.parquet").create() as output:
        output.write(content.getvalue())
    file = manifest.DataFile.from_args(
        file_path=f"{stem}.parquet",
        file_format=manifest.FileFormat.PARQUET,
        record_count=len(rows),
        file_size_in_bytes=len(content.getvalue()),
        **{"content": manifest.DataFileContent.POSITION_DELETES, "partition": manifest.Record()}
        | properties,
    )
    output = table.io.new_output(f"{stem}.avro")
    with _DeleteManifestWriter(table.spec(), table.schema(), output, snapshot_id, "null") as writer:
        writer.add(manifest.ManifestEntry.from_args(snapshot_id=snapshot_id, data_file=file))
    output = table.io.new_output(f"{stem}-list.avro")
    ids = (snapshot_id, parent.snapshot_id, sequence)
    with manifest.write_manifest_list(2, output, *ids, "null") as listing:
        listing.add_manifests([writer.to_manifest_file(), *parent.manifests(table.io)])
    snapshot = Snapshot(
        snapshot_id=snapshot_id,
        parent_snapshot_id=parent.snapshot_id,
        sequence_number=sequence,
        manifest_list=output.location,
        summary=Summary(Operation.DELETE),
        schema_id=table.schema().schema_id,
    )
    main = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot_id)
    table.catalog.commit_table(table, (), (AddSnapshotUpdate(snapshot=snapshot), main))
    table.refresh()
