"""`pyiceberg` as a writer. It deletes and updates by rewriting files."""

import random
import uuid
from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import In
from pyiceberg.schema import Schema
from pyiceberg.transforms import parse_transform

from tests.fuzz.iceberg.history import KEY


def as_arrow(rows: list[dict], schema: pa.Schema, spell_uuid=lambda it: it.bytes) -> pa.Table:
    def plain(value):
        match value:
            case dict():
                return {name: plain(part) for name, part in value.items()}
            case list() | tuple():
                return type(value)(map(plain, value))
        return spell_uuid(value) if isinstance(value, uuid.UUID) else value

    def stored(kind: pa.DataType) -> pa.DataType:
        if pa.types.is_struct(kind):
            return pa.struct([it.with_type(stored(it.type)) for it in kind])
        if pa.types.is_map(kind):
            return pa.map_(kind.key_type, stored(kind.item_type))
        if pa.types.is_list(kind) or pa.types.is_large_list(kind):
            return pa.list_(stored(kind.value_type))
        return getattr(kind, "storage_type", kind)

    table = pa.Table.from_pylist(plain(rows), pa.schema(stored(pa.struct(schema))))
    return table.cast(schema)


class PyIceberg:
    versions = [1, 2]

    def __init__(self, folder: Path):
        self._catalog = SqlCatalog(
            "fuzz", uri=f"sqlite:///{folder}/fuzz.db", warehouse=f"file://{folder}"
        )
        self._catalog.create_namespace("fuzz")

    def create(self, name, schema, properties) -> None:
        own = {key: value for key, value in properties.items() if not key.endswith(".mode")}
        self.table = self._catalog.create_table(f"fuzz.{name}", schema, properties=own)

    def metadata_location(self) -> str:
        return self.table.metadata_location

    def schema(self) -> Schema:
        return self.table.schema()

    def partition_fields(self) -> list[str]:
        return [it.name for it in self.table.spec().fields if str(it.transform) != "void"]

    def read(self) -> list[dict]:
        return [
            row for batch in self.table.scan().to_arrow_batch_reader() for row in batch.to_pylist()
        ]

    def append(self, rows) -> None:
        self.table.append(as_arrow(rows, self.schema().as_arrow()))

    def delete(self, keys) -> None:
        self.table.delete(In(KEY, keys))

    def update(self, rows) -> None:
        keys = In(KEY, [row[KEY] for row in rows])
        self.table.overwrite(as_arrow(rows, self.schema().as_arrow()), keys)

    def add_column(self, parent, name, kind) -> None:
        self.table.update_schema().add_column((*parent, name), kind).commit()

    def drop_column(self, path) -> None:
        self.table.update_schema().delete_column(path).commit()

    def rename_column(self, path, name) -> None:
        self.table.update_schema().rename_column(path, name).commit()

    def widen_column(self, path, kind) -> None:
        self.table.update_schema().update_column(path, kind).commit()

    def move_first(self, path) -> None:
        self.table.update_schema().move_first(path).commit()

    def add_partition(self, path, transform, name) -> None:
        self.table.update_spec().add_field(
            ".".join(path), parse_transform(transform), name
        ).commit()

    def drop_partition(self, name) -> None:
        self.table.update_spec().remove_field(name).commit()

    def rename_partition(self, name, new_name) -> None:
        self.table.update_spec().rename_field(name, new_name).commit()

    def upgrade(self) -> None:
        self.table.transaction().upgrade_table_version(2).commit_transaction()

    def maintain(self, rng: random.Random) -> None:
        earlier = rng.choice(self.table.snapshots())
        self.table.manage_snapshots().rollback_to_snapshot(earlier.snapshot_id).commit()
