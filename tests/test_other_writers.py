"""The same rows as other programs write them, in every encoding, give the same answers.

DuckDB judges from one plain file without statistics, so its own reading of the others is no part
of the test.
"""

import datetime
import math
import random
import struct
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet

ROWS = 6_000
DAY = datetime.datetime(1969, 6, 1)
FLOATS = [-math.inf, -1.5, -0.0, 0.0, 2.5, math.inf, math.nan]


def wrapped(value: int, bits: int) -> int:
    return (value + (1 << bits - 1)) % (1 << bits) - (1 << bits - 1)


def decimals(precision: int):
    step = 10**precision // ROWS - 1 or 1
    return pa.decimal128(precision, 2), lambda n: Decimal(f"{(n - ROWS // 2) * step}e-2")


#: Most grow with n, so that statistics rule out pages, and cross the point where a sign flips.
COLUMNS = {
    "tiny": (pa.int8(), lambda n: n * 256 // ROWS - 128),
    "whole": (pa.int32(), lambda n: n // 3 - 1_000),
    "stride": (pa.int32(), lambda n: wrapped(n * 1_000_000_007, 32)),
    "long_stride": (pa.int64(), lambda n: wrapped(n * (2**62 + 12_345), 64)),
    "u8": (pa.uint8(), lambda n: n * 256 // ROWS),
    "u32": (pa.uint32(), lambda n: n * (2**32 // ROWS)),
    "u64": (pa.uint64(), lambda n: n * (2**64 // ROWS)),
    **{f"d{precision}": decimals(precision) for precision in (4, 9, 18, 25, 38)},
    "single": (pa.float32(), lambda n: FLOATS[n * 7 // ROWS]),
    "wide": (pa.float64(), lambda n: math.nan if n % 501 == 0 else FLOATS[n * 6 // ROWS]),
    "truth": (pa.bool_(), lambda n: n % 7 == 0 if n < 4_000 else True),
    "day": (pa.date32(), lambda n: DAY.date() + datetime.timedelta(n // 9)),
    "moment": (pa.timestamp("us"), lambda n: DAY + datetime.timedelta(n * 500 - 700_000, n, n)),
    "clock": (pa.time32("ms"), lambda n: datetime.time(n * 24 // ROWS, n % 60)),
    "word": (pa.string(), lambda n: ["", "a", "z", "é", "😀"][n * 5 // ROWS] + "x" * (n % 3)),
    "long_word": (pa.string(), lambda n: "é" * 31 + "\x7f\U0010ffff" * 30 + f"{n:05}"),
    "bytes": (pa.binary(3), lambda n: (n * (2**24 // ROWS)).to_bytes(3, "big")),
    "strides": (
        pa.list_(pa.int32()),
        lambda n: [wrapped(n + at << 30, 32) for at in range(n % 70)],
    ),
    "pair": (
        pa.struct({"a": pa.int32(), "b": pa.list_(pa.string())}),
        lambda n: {"a": wrapped(n << 29, 32), "b": [f"{n}", None][: n % 3]},
    ),
}
FLAT = [name for name, (kind, _) in COLUMNS.items() if not pa.types.is_nested(kind)]
EVERYTHING = f"n, {', '.join(FLAT)}, strides, pair['a'], pair['b']"


def rows() -> pa.Table:
    """One row group is all NULL, the first ones have a few, and the last none."""
    absent = lambda n: 1_000 <= n < 2_000 or n < 3_500 and n % 97 == 0  # noqa: E731
    columns = {
        name: pa.array([None if absent(n) else value(n) for n in range(ROWS)], kind)
        for name, (kind, value) in COLUMNS.items()
    }
    return pa.table({"n": range(ROWS), **columns})


def encoded(**by_type: str) -> dict:
    """Options that give each column the encoding of its physical type."""
    sink = pa.BufferOutputStream()
    pq.write_table(rows().slice(0, 0), sink, store_decimal_as_integer=True)
    leaves = pq.read_metadata(pa.BufferReader(sink.getvalue())).schema
    encodings = {leaf.path: by_type.get(leaf.physical_type, "PLAIN") for leaf in leaves}
    return {"use_dictionary": False, "store_decimal_as_integer": True, "column_encoding": encodings}


DELTAS = {"INT32": "DELTA_BINARY_PACKED", "INT64": "DELTA_BINARY_PACKED", "BOOLEAN": "RLE"}
PREFIXES = dict.fromkeys(["BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY"], "DELTA_BYTE_ARRAY")
SPLIT = ["INT32", "INT64", "FLOAT", "DOUBLE", "FIXED_LEN_BYTE_ARRAY"]
V2, INDEXED = {"data_page_version": "2.0"}, {"write_page_index": True}
PYARROW = {
    "dictionaries": lambda: INDEXED | {"compression": "gzip", "dictionary_pagesize_limit": 999},
    "dictionaries_v2": lambda: V2 | {"compression": "brotli", "write_page_checksum": True},
    "plain_v2": lambda: encoded() | V2 | INDEXED | {"compression": "lz4"},
    "deltas": lambda: encoded(**DELTAS, BYTE_ARRAY="DELTA_LENGTH_BYTE_ARRAY"),
    "deltas_v2": lambda: encoded(**DELTAS, **PREFIXES) | V2 | INDEXED | {"compression": "zstd"},
    "split": lambda: encoded(**dict.fromkeys(SPLIT, "BYTE_STREAM_SPLIT")) | INDEXED,
    "like_spark": lambda: (
        INDEXED
        | {
            "use_deprecated_int96_timestamps": True,
            "use_compliant_nested_type": False,
            "store_schema": False,
        }
    ),
    "no_statistics": lambda: INDEXED | {"write_statistics": False, "compression": "none"},
}
DUCKDB = {
    "duckdb_v1": "PARQUET_VERSION v1, COMPRESSION lz4_raw",
    "duckdb_v2": "PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 1, COMPRESSION zstd",
}


def file_of(folder: Path, table: str) -> Path:
    (folder / table).mkdir()
    return folder / table / "all.parquet"


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    folder, table = tmp_path_factory.mktemp("written"), rows()
    plain = file_of(folder, "plain")
    pq.write_table(table, plain, write_statistics=False, use_dictionary=False)
    for name, options in PYARROW.items():
        file = file_of(folder, name)
        with pq.ParquetWriter(file, table.schema, max_rows_per_page=300, **options()) as writer:
            for start, count in [(0, 0), (0, 1_000), (1_000, 1_000), (2_000, 0), (2_000, ROWS)]:
                writer.write_table(table.slice(start, count), row_group_size=1_500)
    for name, options in DUCKDB.items():
        duckdb.connect().execute(
            f"COPY (FROM '{plain}') TO '{file_of(folder, name)}' (ROW_GROUP_SIZE 2048, {options})"
        )
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [tmp_path_factory.getbasetemp()], 2) as cluster,
        Database(cluster, DataSet(folder)) as database,
    ):
        yield database


def check(database: Database, table: str, sql: str, **settings) -> None:
    answer = database.client.run(sql.format(t=table), **settings).rows
    try:
        database.expect(sql.format(t="plain")).check(answer)
    except AssertionError as wrong:
        raise AssertionError(f"{wrong}\n{sql.format(t=table)}") from None


def literal(column: str, n: int) -> str:
    value = COLUMNS[column][1](n)
    match value:
        case float():
            return f"CAST('{value}' AS {'REAL' if column == 'single' else 'DOUBLE'})"
        case Decimal():
            return f"CAST('{value:f}' AS DECIMAL({column[1:]}, 2))"
        case int():
            return str(value)
        case bytes():
            return f"(SELECT bytes FROM plain WHERE n = {n})"
    return f"'{value}'"


every_writer = pytest.mark.parametrize("table", [*PYARROW, *DUCKDB])


@every_writer
def test_rows_after_skipped_ones(written, table):
    for condition in ["n % 211 = 140", "n % 97 = 3", "n BETWEEN 3490 AND 3660", "n % 3 = 1"]:
        check(written, table, f"SELECT {EVERYTHING} FROM {{t}} WHERE {condition}")
    check(written, table, f"SELECT {EVERYTHING} FROM {{t}} WHERE n % 50 = 0", pivot_chaos=1)


@every_writer
def test_statistics_rule_out_no_row_that_passes(written, table):
    for column in FLAT:
        draw = random.Random(column)
        places = [draw.choice([0, 300, 2_000, 2_300, 2_600, 3_500]) for _ in range(2)]
        places += [ROWS // 2 - 1, ROWS // 2, ROWS - 1]
        conditions = [f"{column} IS NULL", f"{column} IS NOT NULL"] + [
            f"{column} {operator} {literal(column, n)}"
            for n in places
            for operator in draw.sample(["=", "<>", "<", "<=", ">", ">="], 3)
        ]
        counts = (
            f"SELECT {number}, count(*), sum(n) FROM {{t}} WHERE {condition}"
            for number, condition in enumerate(conditions)
        )
        check(written, table, " UNION ALL ".join(counts))


@every_writer
def test_runtime_filters_rule_out_no_row_that_matches(written, table):
    for column in FLAT:
        check(
            written,
            table,
            f"SELECT count(*), sum(b.n) FROM plain a JOIN {{t}} b ON a.{column} = b.{column} "
            "WHERE a.n IN (2004, 2999, 3001)",
            pivot_chaos=2,
        )


def forge(file: Path, true: bytes, false: bytes) -> None:
    """Changes the footer."""
    whole = file.read_bytes()
    start = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
    assert true in whole[start:]
    footer = whole[start:-8].replace(true, false)
    file.write_bytes(whole[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")


def count(database: Database, file: Path, condition: str) -> int:
    database.client.execute(
        f"CREATE OR REPLACE EXTERNAL TABLE forged STORED AS PARQUET LOCATION '{file}'"
    )
    return database.client.run(f"SELECT count(*) FROM forged WHERE {condition}").rows[0][0]


@pytest.mark.parametrize(
    ("values", "least", "most", "condition"),
    [
        (pa.array(["a", "z", "é"]), "é".encode(), b"z", "c = 'a'"),
        (pa.array([1, 7, 2**31], pa.uint32()), b"\0\0\0\x80", b"\7\0\0\0", "c = 1"),
        (
            pa.array([1, 127, 128], pa.decimal128(4)),
            (128).to_bytes(2, "big"),
            (127).to_bytes(2, "big"),
            "c = 1",
        ),
    ],
)
def test_old_bounds_that_compare_signed_bytes(written, tmp_path, values, least, most, condition):
    file = tmp_path / "old.parquet"
    pq.write_table(pa.table({"c": values}), file)
    # In Thrift, the count of NULLs is field 3, the old bounds 1 and 2, and the new ones 5 and 6.
    whole = file.read_bytes()
    end = whole.rindex(b"\x11\x11\0") + 2
    true = whole[whole.rindex(b"\x1c", 0, whole.rindex(b"\0\x28", 0, end)) + 1 : end]
    old = b"".join(b"\x18" + bytes([len(bound)]) + bound for bound in (most, least))
    forge(file, true, old + b"\x16\0")
    assert count(written, file, condition) == 1


@pytest.mark.parametrize(
    ("least", "claimed", "condition"),
    [(-7.5, math.nan, "c < 0"), (-7.5, -math.nan, "c < 0"), (-0.0, 0.0, "c <= -0.0")],
)
def test_a_least_float_that_is_nan_or_the_wrong_zero(written, tmp_path, least, claimed, condition):
    file = tmp_path / "floats.parquet"
    pq.write_table(pa.table({"c": [math.nan, least, 3.0]}), file)
    forge(file, struct.pack("<d", least), struct.pack("<d", claimed))
    assert count(written, file, condition) == 1


@pytest.mark.parametrize(
    "value",
    [
        "'infinity'::date",
        "'-infinity'::timestamp",
        "'infinity'::timestamptz",
        "['-infinity'::date]",
    ],
)
@pytest.mark.parametrize("rows", [1, 1_000])
def test_duckdbs_infinity_is_refused(written, tmp_path, value, rows):
    file = tmp_path / "infinite.parquet"
    duckdb.connect().execute(f"COPY (SELECT {value} AS c FROM range({rows})) TO '{file}'")
    assert count(written, file, "true") == rows
    with pytest.raises(
        psycopg.errors.FeatureNotSupported, match='infinite date or timestamp in column "c"'
    ):
        written.client.run("SELECT c::text FROM forged")
