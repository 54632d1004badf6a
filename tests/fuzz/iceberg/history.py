"""One table's random history. Every few steps, Pivotwell's rows are held against its writer's.

A step that the writer refuses is no part of the history. Conditions are applied here to all rows
that the writer reads, so that its own pruning is no part of the test.
"""

import random
from collections import Counter
from dataclasses import dataclass, field
from typing import Protocol

import psycopg
from pyiceberg import types as t
from pyiceberg.schema import Schema

from harness import iceberg
from tests.fuzz.iceberg import values

#: Every table has this column, which no step touches. Rows are deleted and updated by it.
KEY = "n"
_STEPS = 14
_CONDITIONS = 8


class Writer(Protocol):
    """It has one table at a time. A path is the names that lead to a field."""

    versions: list[int]

    def create(self, name: str, schema: Schema, properties: dict[str, str]) -> None: ...
    def metadata_location(self) -> str: ...
    def schema(self) -> Schema: ...
    def partition_fields(self) -> list[str]: ...
    def read(self) -> list[dict]: ...
    def append(self, rows: list[dict]) -> None: ...
    def delete(self, keys: list[int]) -> None: ...
    def update(self, rows: list[dict]) -> None: ...
    def add_column(self, parent: tuple, name: str, kind: t.IcebergType) -> None: ...
    def drop_column(self, path: tuple) -> None: ...
    def rename_column(self, path: tuple, name: str) -> None: ...
    def widen_column(self, path: tuple, kind: t.IcebergType) -> None: ...
    def move_first(self, path: tuple) -> None: ...
    def add_partition(self, path: tuple, transform: str, name: str | None) -> None: ...
    def drop_partition(self, name: str) -> None: ...
    def rename_partition(self, name: str, new_name: str) -> None: ...
    def upgrade(self) -> None: ...
    def maintain(self, rng: random.Random) -> None: ...


@dataclass
class Tally:
    counts: Counter = field(default_factory=Counter)
    failures: list[str] = field(default_factory=list)


class History:
    def __init__(self, seed: int, writer: Writer, tally: Tally):
        self.rng, self.writer, self.tally = random.Random(seed), writer, tally
        self.name, self.keys, self.log = f"history_{seed}", 0, []

    def play(self, catalog: iceberg.Published, connection: psycopg.Connection) -> None:
        self._create()
        for step in range(1, _STEPS + 1):
            self._step()
            if step % 4 == 0 or step == _STEPS:
                catalog.latest["fuzz", self.name] = self.writer.metadata_location()
                if failure := self._check(catalog, connection):
                    self.tally.failures.append("\n  ".join([f"{self.name}: {failure}", *self.log]))
                    break
        connection.execute(f"DROP TABLE IF EXISTS {self.name}")
        self.tally.counts["histories"] += 1

    def _create(self) -> None:
        rng = self.rng
        names = rng.sample(values.NAMES[:7], 4)
        columns = [(KEY, t.LongType()), *((name, values.column_type(rng)) for name in names)]
        fields = [t.NestedField(at, *column) for at, column in enumerate(columns, 1)]
        mode = rng.choice(["merge-on-read", "merge-on-read", "copy-on-write"])
        properties = {
            "format-version": str(rng.choice(self.writer.versions)),
            "write.delete.granularity": rng.choice(["file", "partition"]),
            "write.metadata.metrics.default": rng.choice(["full", "truncate(2)", "counts", "none"]),
            "commit.manifest-merge.enabled": "true",
            "commit.manifest.min-count-to-merge": rng.choice(["2", "100"]),
        }
        if properties["format-version"] != "1":
            properties |= {f"write.{it}.mode": mode for it in ("delete", "update", "merge")}
        self.writer.create(self.name, Schema(*fields), properties)
        self.log.append(f"create {', '.join(f'{n}: {kind}' for n, kind in columns)} {properties}")
        self.tally.counts[f"version {properties['format-version']}"] += 1
        for _ in range(rng.randrange(3)):
            self._do("add_partition", *self._partitioning())
        self._do("append", self._rows(self._new_keys()))

    def _step(self) -> None:
        rng, fields = self.rng, self._fields()
        path, kind = rng.choice(fields)
        keys = rng.sample(range(self.keys), min(self.keys, rng.randint(1, 9)))
        structs = [
            (),
            (),
            *(it for it, own in _walk(self.writer.schema()) if isinstance(own, t.StructType)),
        ]
        widenings = [(it, wide) for it, own in fields if (wide := values.wider(own))]
        partitions, name = self.writer.partition_fields(), rng.choice(values.NAMES)
        steps = [
            (5, "append", lambda: [self._rows(self._new_keys())]),
            (3, "delete", lambda: [keys]),
            (2, "update", lambda: [self._rows(keys)]),
            (2, "add_column", lambda: [rng.choice(structs), name, values.column_type(rng, 1)]),
            (2 * (len(fields) > 2), "drop_column", lambda: [path]),
            (2, "rename_column", lambda: [path, name]),
            (2 * bool(widenings), "widen_column", lambda: rng.choice(widenings)),
            (1, "move_first", lambda: [path]),
            (3 * (len(partitions) < 3), "add_partition", self._partitioning),
            (2 * bool(partitions), "drop_partition", lambda: [rng.choice(partitions)]),
            (bool(partitions), "rename_partition", lambda: [rng.choice(partitions), name]),
            (0.5, "upgrade", list),
            (1.5, "maintain", lambda: [rng]),
        ]
        _, step, arguments = rng.choices(steps, [step[0] for step in steps])[0]
        self._do(step, *arguments())

    def _do(self, step: str, *arguments) -> None:
        try:
            getattr(self.writer, step)(*arguments)
        except Exception as refusal:
            self.tally.counts[f"{step} refused by the writer"] += 1
            self.log.append(f"({step} refused: {str(refusal)[:150]!r})")
        else:
            self.tally.counts[step] += 1
            self.log.append(f"{step} {str(arguments)[:100]}")

    def _fields(self) -> list[tuple[tuple, t.IcebergType]]:
        named = _walk(self.writer.schema())
        return [(path, kind) for path, kind in named if path[-1] not in (KEY, "element", "value")]

    def _partitioning(self) -> tuple:
        flat = [
            it
            for it in self._fields()
            if it[1].is_primitive and not {"element", "value"} & {*it[0]}
        ]
        path, kind = self.rng.choice(flat or [((KEY,), t.LongType())])
        transforms = ["identity"] * 2
        if not isinstance(kind, t.BooleanType | t.FloatType | t.DoubleType):
            transforms += ["bucket[3]"]
        if isinstance(
            kind, t.IntegerType | t.LongType | t.StringType | t.DecimalType | t.BinaryType
        ):
            transforms += ["truncate[2]", "truncate[10]"]
        if isinstance(kind, t.DateType | t.TimestampType | t.TimestamptzType):
            transforms += [
                "year",
                "month",
                "day",
                "day" if isinstance(kind, t.DateType) else "hour",
            ]
        return (
            path,
            self.rng.choice(transforms),
            self.rng.choice([None, self.rng.choice(values.NAMES)]),
        )

    def _new_keys(self) -> range:
        first, self.keys = self.keys, self.keys + self.rng.randint(1, 12)
        return range(first, self.keys)

    def _rows(self, keys) -> list[dict]:
        """Some are alike but for their keys, so that files hold more than one row."""
        kinds = [values.value(self.rng, self.writer.schema().as_struct(), 0) for _ in range(5)]
        return [self.rng.choice(kinds) | {KEY: key} for key in keys]

    def _check(self, catalog: iceberg.Published, connection: psycopg.Connection) -> str | None:
        try:
            rows = self.writer.read()
        except Exception as refusal:
            self.tally.counts["states that the writer cannot read"] += 1
            self.log.append(f"(read refused: {str(refusal)[:150]!r})")
            return None
        leaves = values.leaves(self.writer.schema().as_struct())
        conditions = [values.condition(self.rng, leaves) for _ in range(_CONDITIONS)]
        sql = (
            f"CREATE EXTERNAL TABLE IF NOT EXISTS {self.name} STORED AS ICEBERG "
            f"LOCATION '{catalog.url}' OPTIONS ('table' 'fuzz.{self.name}')"
        )
        try:
            connection.execute(sql)
            for where, passes in [("true", lambda _: True), *conditions]:
                sql = f"SELECT {', '.join(it.sql for it in leaves)} FROM {self.name} WHERE {where}"
                ours = Counter(connection.execute(sql).fetchall())
                theirs = Counter(tuple(it.of(row) for it in leaves) for row in rows if passes(row))
                if ours != theirs:
                    extra, missing = [*ours - theirs][:2], [*theirs - ours][:2]
                    return f"{sql}\n  extra: {extra}\n  missing: {missing}"
                self.tally.counts["equal answers"] += 1
                self.tally.counts["equal rows"] += ours.total()
        except psycopg.errors.FeatureNotSupported as refusal:
            self.tally.counts[
                f"refused: {refusal.diag.message_primary.replace(self.name, '')}"
            ] += 1
        except psycopg.Error as error:
            return f"{sql}\n  {error.sqlstate} {error}"
        return None


def _walk(schema: Schema) -> list[tuple[tuple, t.IcebergType]]:
    def inside(path: tuple, kind: t.IcebergType):
        match kind:
            case t.StructType():
                parts = kind.fields
            case t.ListType():
                parts = [kind.element_field]
            case t.MapType():
                parts = [kind.value_field]
            case _:
                parts = []
        for part in parts:
            yield (*path, part.name), part.field_type
            yield from inside((*path, part.name), part.field_type)

    return list(inside((), schema.as_struct()))


def play(seeds: range, writer: Writer, catalog: iceberg.Published, connection) -> Tally:
    tally = Tally()
    for seed in seeds:
        History(seed, writer, tally).play(catalog, connection)
    return tally
