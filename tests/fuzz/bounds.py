"""Random filters give the same rows with skipping as without, on files whose statistics are false.

scripts/python -m tests.fuzz.bounds --tables 500 --seed 1

Each file's footer is forged in one of the ways in which a real writer has erred, or so that it
contradicts itself. The files are read from a disk and a bucket, and their rows from an Iceberg
table with a false summary. The judge is a stored copy, in which the filter is only selected.
"""

import argparse
import datetime as dt
import random
import re
import struct
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness import iceberg, parquet, s3, thrift
from harness.cluster import Cluster
from harness.thrift import BINARY, I32, I64

_NAN = float("nan")
_DAYS = [dt.date(1969, 12, 31), dt.date(1970, 1, 1), dt.date(2026, 3, 1), dt.date(9999, 12, 31)]
_POOLS = {
    "i": pa.array([-(2**31), -7, 0, 3, 200, 2**31 - 1], pa.int32()),
    "l": pa.array([-(2**63) + 1, -1, 0, 256, 2**40, 2**63 - 1]),
    "u": pa.array([0, 5, 2**31 - 1, 2**31, 2**32 - 1], pa.uint32()),
    "f": pa.array([float("-inf"), -1.5, -0.0, 0.0, 2.5, _NAN]),
    "n": pa.array(map(Decimal, ["-300.5", "-1.2", "0", "1.28", "2.56"]), pa.decimal128(20, 2)),
    "s": pa.array(["", "AMS", "OSL", "ZRH", "Ålesund", "é" * 40, "z" * 70 + "a", "z" * 70 + "b"]),
    "d": pa.array(_DAYS),
    "t": pa.array([dt.datetime.combine(day, dt.time(23, 59, 59, 999_999)) for day in _DAYS]),
}
#: The field ids of `Statistics` in parquet.thrift.
_OLD_MOST, _OLD_LEAST, _NULLS, _MOST, _LEAST = 1, 2, 3, 5, 6


@dataclass
class Chunk:
    """One column of one row group."""

    name: str
    #: Those that are not NULL, as bounds have them.
    values: list[bytes]
    statistics: dict
    #: Its `ColumnIndex`, if it has one.
    pages: dict | None

    def claim(self, least: bytes, most: bytes, ids=(_LEAST, _MOST)) -> None:
        for field in self.statistics.keys() - {_NULLS}:
            del self.statistics[field]
        self.statistics |= {ids[0]: (BINARY, least), ids[1]: (BINARY, most)}


def _signed(text: bytes) -> list[int]:
    return [byte - 256 * (byte > 127) for byte in text]


def in_categories(chunk: Chunk, rng: random.Random) -> None:
    chunk.claim(rng.choice(chunk.values), rng.choice(chunk.values))


def in_a_reused_buffer(chunk: Chunk, _) -> None:
    if chunk.name in "sn":
        chunk.claim(chunk.values[-1], chunk.values[-1], (_OLD_LEAST, _OLD_MOST))


def as_signed(chunk: Chunk, _) -> None:
    key = {"s": _signed, "n": _signed, "u": lambda it: struct.unpack("<i", it)}.get(chunk.name)
    if key:
        chunk.claim(min(chunk.values, key=key), max(chunk.values, key=key), (_OLD_LEAST, _OLD_MOST))


def decimals_as_bytes(chunk: Chunk, _) -> None:
    if chunk.name == "n":
        chunk.claim(min(chunk.values), max(chunk.values))


def with_nan(chunk: Chunk, _) -> None:
    """Nothing is below or above a NaN that comes first, and either zero may stand for both."""
    if chunk.name == "f":
        floats = [struct.unpack("<d", it)[0] for it in chunk.values]
        chunk.claim(struct.pack("<d", min(floats)), struct.pack("<d", max(floats)))


def no_nulls_in_categories(chunk: Chunk, _) -> None:
    if chunk.name == "s":
        chunk.statistics[_NULLS] = (I64, 0)
        if chunk.pages:
            chunk.pages[5][1][1][:] = [0] * len(chunk.pages[5][1][1])


def nulls_unknown(chunk: Chunk, _) -> None:
    chunk.statistics[_NULLS] = (I64, -1)
    if chunk.pages:
        chunk.pages[5][1][1][:] = [-1] * len(chunk.pages[5][1][1])


def too_many_nulls(chunk: Chunk, _) -> None:
    chunk.statistics[_NULLS] = (I64, 10_000)


def in_part(chunk: Chunk, rng: random.Random) -> None:
    for field in rng.choice([[_NULLS], [_LEAST, _OLD_LEAST], [_MOST, _OLD_MOST]]):
        chunk.statistics.pop(field, None)


def swapped(chunk: Chunk, _) -> None:
    if {_LEAST, _MOST} <= chunk.statistics.keys():
        chunk.claim(chunk.statistics[_MOST][1], chunk.statistics[_LEAST][1])


def pages_swapped(chunk: Chunk, _) -> None:
    if chunk.pages:
        chunk.pages[2], chunk.pages[3] = chunk.pages[3], chunk.pages[2]


def pages_of_nan(chunk: Chunk, rng: random.Random) -> None:
    if chunk.pages and chunk.name == "f":
        least, most = chunk.pages[2][1][1], chunk.pages[3][1][1]
        at = rng.randrange(len(least))
        least[at] = most[at] = least[at] and struct.pack("<d", _NAN)


#: With the writer that errs so, if it is told by its name.
FORGERIES: list[tuple[Callable[[Chunk, random.Random], None], str | None]] = [
    (in_categories, "fastparquet-python version 2024.11.0 (build 0)"),
    (in_a_reused_buffer, "parquet-mr version 1.6.0"),
    (as_signed, "parquet-mr version 1.9.0"),
    (decimals_as_bytes, "parquet-cpp version 1.5.1-SNAPSHOT"),
    (with_nan, "parquet-mr version 1.9.0"),
    (no_nulls_in_categories, "parquet-cpp-arrow version 5.0.0"),
    (nulls_unknown, "impala version 2.9.0"),
    (too_many_nulls, None),
    (in_part, None),
    (swapped, None),
    (pages_swapped, None),
    (pages_of_nan, None),
]


def _plain(column: pa.ChunkedArray, name: str) -> list[bytes]:
    values = column.combine_chunks().drop_null()
    if name == "s":
        return [it.encode() for it in values.to_pylist()]
    if name == "n":
        return [int(it * 100).to_bytes(9, "big", signed=True) for it in values.to_pylist()]
    return values.view(pa.binary(values.type.byte_width)).to_pylist()


def forge(file: bytes, forgery, writer: str | None, rng: random.Random) -> bytes:
    """Forged indexes of pages go after the true ones."""
    place, source = parquet.footer(file), pq.ParquetFile(pa.BufferReader(file))
    footer, content = thrift.decode(file[place.start :]), file[: place.start]
    for number, group in enumerate(footer[4][1][1]):
        rows = source.read_row_group(number)
        for name, chunk in zip(rows.column_names, group[1][1][1], strict=True):
            if name == "id" or not (values := _plain(rows[name], name)):
                continue
            pages = thrift.decode(file[chunk[6][1] :]) if 6 in chunk else None
            forgery(Chunk(name, values, chunk[3][1][12][1], pages), rng)
            if pages:
                index = thrift.encode(pages)
                chunk |= {6: (I64, len(content)), 7: (I32, len(index))}
                content += index
    footer |= {6: (BINARY, writer.encode())} if writer else {}
    encoded = thrift.encode(footer)
    return content + encoded + struct.pack("<I", len(encoded)) + b"PAR1"


def _rows(rng: random.Random, first: int) -> pa.Table:
    """In short runs of few values, so that true bounds would rule out much."""
    columns = {"id": pa.array(range(first, first + 24))}
    for name, pool in _POOLS.items():
        runs = [rng.sample([*range(len(pool)), None], rng.randint(1, 3)) for _ in range(6)]
        picks = [rng.choice(run) for run in runs for _ in range(4)]
        columns[name] = pool.take(pa.array(picks, pa.int32()))
    return pa.table(columns)


def _condition(rng: random.Random, depth: int = 1) -> str:
    if depth and rng.random() < 0.25:
        return f"({_condition(rng, 0)} {rng.choice(['AND', 'OR'])} {_condition(rng, 0)})"
    name = rng.choice(list(_POOLS))
    a, b = (f"'{rng.choice(_POOLS[name].to_pylist())}'" for _ in range(2))
    tests = [f"{sign} {a}" for sign in ("=", "=", "<", "<=", ">", ">=", "<>")]
    tests += ["IS NULL", "IS NOT NULL", f"IN ({a}, {b})", f"BETWEEN {a} AND {b}"]
    tests += [f"IS DISTINCT FROM {a}", f"IN (SELECT {name} FROM truth WHERE id % 41 = 3)"]
    return f"{name} {rng.choice(tests)}"


def _as_iceberg(catalog: iceberg.Catalog, files: list[Path], rng: random.Random) -> str:
    """With false totals, and now and then too few of what each commit added."""
    name, schema = f"t{rng.getrandbits(64)}", pq.read_schema(files[0])
    schema = schema.set(schema.get_field_index("u"), pa.field("u", pa.int64()))
    table = catalog.tables.create_table(f"forged.{name}", schema)
    for file in files:
        table.append(pq.read_table(file).cast(schema))
    kinds, lies = ("total|added", [0, 1]) if rng.random() < 0.2 else ("total", [0, 1, 24, 10**6])
    text, metadata = table.metadata.model_dump_json(), files[0].parent / f"_{name}"
    counts = rf'("(?:{kinds})-[a-z-]+":)"\d+"'
    metadata.write_text(re.sub(counts, lambda it: f'{it[1]}"{rng.choice(lies)}"', text))
    catalog.latest[table.name()] = str(metadata)
    return f"ICEBERG LOCATION '{catalog.url}' OPTIONS ('table' 'forged.{name}')"


def _answer(db: psycopg.Connection, sql: str) -> list | str:
    try:
        return sorted(db.execute(sql).fetchall())
    except psycopg.Error as error:
        return " ".join(str(error).split())


def _play(db, store: s3.Store, catalog, folder: Path, seed: int, filters: int, tally: Counter):
    rng, (forgery, writer) = random.Random(seed), FORGERIES[seed % len(FORGERIES)]
    true, false = folder / f"true_{seed}", folder / f"false_{seed}"
    true.mkdir(), false.mkdir()
    for number in range(3):
        layout = {"row_group_size": rng.choice([4, 12]), "max_rows_per_page": 4}
        layout |= {"write_page_index": rng.random() < 0.8, "store_schema": False}
        has_categories = "categories" in forgery.__name__ or rng.random() < 0.5
        file = parquet.written(_rows(rng, 24 * number), use_dictionary=has_categories, **layout)
        (true / f"{number}.parquet").write_bytes(file)
        (false / f"{number}.parquet").write_bytes(forge(file, forgery, writer, rng))
    store.upload(false, f"s3://lake/{seed}")
    places = {"near": f"PARQUET LOCATION '{false}'", "far": f"PARQUET LOCATION 's3://lake/{seed}/'"}
    places["sound"] = f"PARQUET LOCATION '{true}'"
    places["ice"] = _as_iceberg(catalog, sorted(true.iterdir()), rng)
    for name, place in places.items():
        try:
            db.execute(f"CREATE OR REPLACE EXTERNAL TABLE {name} STORED AS {place}")
        except psycopg.Error as error:
            yield f"seed {seed}, {forgery.__name__}: {name} is refused: {error}"
            return
    db.execute("DROP TABLE IF EXISTS truth; CREATE TABLE truth AS SELECT * FROM sound")
    for _ in range(filters):
        condition, table = _condition(rng), rng.choice(["near", "near", "far", "ice"])
        verdicts = db.execute(f"SELECT id, {condition} FROM truth").fetchall()
        expected = sorted((row,) for row, passes in verdicts if passes)
        tally[table] += 1
        if (found := _answer(db, f"SELECT id FROM {table} WHERE {condition}")) != expected:
            found = found if isinstance(found, str) else f"{len(found)} rows of {len(expected)}"
            yield f"seed {seed}, {forgery.__name__}: {table} WHERE {condition} gives {found}"


def fuzz(folder: Path, seeds: range, filters: int) -> tuple[list[str], Counter]:
    """The findings, and how many filters each kind of table was asked."""
    with s3.Store() as store, iceberg.Catalog(folder, store, "s3://lake/ice") as catalog:
        catalog.tables.create_namespace("forged")
        environment = s3.environment(store.url) | {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
        allow, findings, tally = [folder, "s3://lake", catalog.url], [], Counter()
        with (
            Cluster(folder / "cluster", allow, workers=2, environment=environment) as cluster,
            cluster.connect(prepare_threshold=None) as db,
        ):
            for seed in seeds:
                findings += _play(db, store, catalog, folder, seed, filters, tally)
    return findings, tally


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.fuzz.bounds", description=__doc__)
    parser.add_argument("--tables", type=int, default=120)
    parser.add_argument("--filters", type=int, default=100, help="for each table")
    parser.add_argument("--seed", type=int, default=1, help="of the first table")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        seeds = range(options.seed, options.seed + options.tables)
        findings, tally = fuzz(Path(folder), seeds, options.filters)
    print(*findings, f"{tally.total()} filters {dict(tally)}, {len(findings)} findings", sep="\n")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
