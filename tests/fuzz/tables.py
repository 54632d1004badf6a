"""Random tables. All have the same column names, but not the same types, sizes or layouts.

Every number is a small multiple of a quarter, so that it is exact in every numeric type and
nothing that is later compared or grouped depends on rounding.
"""

import datetime
from collections import Counter
from dataclasses import dataclass
from decimal import Decimal
from enum import Enum
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq


class Kind(Enum):
    """Values of one kind can be compared with each other."""

    NUMBER = "number"
    TEXT = "text"
    DATE = "date"
    BOOLEAN = "boolean"


@dataclass(frozen=True)
class Column:
    sql: str
    kind: Kind
    #: The chance that two of its rows hold the same value, by which joins are kept small.
    collision: float = 1.0


@dataclass(frozen=True)
class Relation:
    sql: str
    columns: list[Column]
    #: A rough upper bound.
    rows: float


_INTEGERS = [pa.int16(), pa.int32(), pa.int32(), pa.int64(), pa.int64()]
_FRACTIONS = [pa.decimal128(9, 2), pa.decimal128(20, 4), pa.float64(), pa.float32()]
_TEXTS = [pa.string(), pa.string(), pa.large_string(), pa.dictionary(pa.int32(), pa.string())]
_COLUMNS = {
    "k1": (Kind.NUMBER, _INTEGERS),
    "k2": (Kind.NUMBER, _INTEGERS),
    "n": (Kind.NUMBER, _FRACTIONS),
    "s": (Kind.TEXT, _TEXTS),
    "d": (Kind.DATE, [pa.date32()]),
    "b": (Kind.BOOLEAN, [pa.bool_()]),
}


def value(kind: Kind, code: int):
    """The value that stands for a code. Small codes are the most common."""
    match kind:
        case Kind.NUMBER:
            return code - 2
        case Kind.TEXT:
            return ["", f"k{code}", f"é{code}", f"a long shared prefix {code}"][
                code and code % 3 + 1
            ]
        case Kind.DATE:
            return datetime.date(2024, 1, 1) + datetime.timedelta(days=code)
        case Kind.BOOLEAN:
            return code % 2 == 0


def write_table(rng: Random, folder: Path) -> Relation:
    rows = rng.choices([0, 1, 4, 20, 80, 300, 1500], weights=[1, 1, 1, 8, 16, 12, 3])[0]
    arrays = {"id": pa.array(range(rows), pa.int32())}
    columns = [Column("id", Kind.NUMBER, 1 / max(rows, 1))]
    for name, (kind, types) in _COLUMNS.items():
        values = [None if code is None else value(kind, code) for code in _codes(rng, rows)]
        arrays[name] = _array(rng, values, rng.choice(types))
        pairs = sum(count**2 for key, count in Counter(values).items() if key is not None)
        columns.append(Column(name, kind, max(pairs, 1) / max(rows, 1) ** 2))
    _write_files(rng, pa.table(arrays), folder)
    return Relation(folder.name, columns, rows)


def _codes(rng: Random, rows: int) -> list[int | None]:
    domain = rng.choice([2, 8, 30, rows // 2 + 1, rows + 1, rows * 3 + 1])
    nulls = rng.choices([0, 0.05, 0.4, 1], weights=[8, 10, 3, 0.15])[0]
    hot = rng.choice([0, 0, 0, 0.35])
    codes = [
        None if rng.random() < nulls else 3 if rng.random() < hot else rng.randrange(domain)
        for _ in range(rows)
    ]
    if rng.random() < 0.25:
        # Clustered values let statistics skip row groups, and put a hot key in few files.
        codes.sort(key=lambda code: -1 if code is None else code, reverse=rng.random() < 0.5)
    return codes


def _array(rng: Random, values: list, type: pa.DataType) -> pa.Array:
    if type in _FRACTIONS:
        exact = Decimal if pa.types.is_decimal(type) else float
        values = [v if v is None else exact(v + rng.choice([0, 0, 0, 0.25])) for v in values]
    return pa.array(values, type)


def _write_files(rng: Random, table: pa.Table, folder: Path) -> None:
    folder.mkdir(parents=True)
    cuts = sorted(rng.randint(0, len(table)) for _ in range(rng.choice([0, 1, 2, 5])))
    group_rows = max(2, len(table) // rng.choice([1, 3, 12]))
    for number, (start, end) in enumerate(zip([0, *cuts], [*cuts, len(table)], strict=True)):
        # Encodings have a generator of their own, so that a seed keeps its tables and its queries.
        options = _encodings(
            Random(f"{cuts} {number} {table[start:end][:3].to_pylist()}"), table.schema
        )
        path = folder / f"{number}.parquet"
        pq.write_table(table[start:end], path, row_group_size=group_rows, **options)


def _encodings(rng: Random, schema: pa.Schema) -> dict:
    """Options of PyArrow's writer, so that the files of one table reach different decoders."""
    integers = [field.name for field in schema if pa.types.is_integer(field.type)]
    differences = [name for name in integers if rng.random() < 0.3]
    others = [name for name in schema.names if name not in differences]
    return {
        "column_encoding": dict.fromkeys(differences, "DELTA_BINARY_PACKED"),
        "use_dictionary": [name for name in others if rng.random() < 0.7],
        "data_page_version": rng.choice(["1.0", "2.0"]),
        "data_page_size": rng.choice([1, 1 << 20]),
        "dictionary_pagesize_limit": rng.choice([64, 1 << 20]),
        "write_batch_size": rng.choice([3, 17, 1024]),
        "write_page_index": rng.random() < 0.5,
        "store_decimal_as_integer": rng.random() < 0.5,
    }
