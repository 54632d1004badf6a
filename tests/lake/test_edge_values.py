"""Edge values that common tools write with their defaults come back as they went in."""

import datetime as dt
import math
from decimal import Decimal

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.lake.conftest import create

TIMES = [
    dt.datetime(1600, 1, 2),
    dt.datetime(1969, 12, 31, 23, 59, 59, 999_999),
    dt.datetime(2026, 3, 29, 2, 30),
    dt.datetime(2026, 10, 25, 1, 30),
    dt.datetime(9999, 12, 30),
]
#: Each column's SQL type, Arrow type and values. pandas turns integers beside a NULL into floats.
COLUMNS = {
    "n": ("int8", pa.int64(), range(10, 70, 10)),
    "whole": ("int8", pa.int64(), [-(2**63), -1, 0, 1, 2**53 + 1, 2**63 - 1]),
    "unsigned": ("numeric(20)", pa.uint64(), [0, 1, 2**63 - 1, 2**63, 2**64 - 2, 2**64 - 1]),
    "wide": ("float8", pa.float64(), [-math.inf, 5e-324, math.nan, 0.1, math.inf, None]),
    "exact": (
        "numeric(38, 2)",
        pa.decimal128(38, 2),
        [*map(Decimal, [f"-{'9' * 36}.99", "-0.01", "0.00", "1.50", f"{'9' * 36}.99"]), None],
    ),
    "truth": ("bool", pa.bool_(), [True, False, True, True, False, None]),
    "word": ("text", pa.string(), ["", "NULL", ' a,"b"\n', "\\N", "😀" * 40, None]),
    "day": ("date", pa.date32(), [*(it.date() for it in TIMES), None]),
    "clock": ("timestamp", pa.timestamp("us"), [*TIMES, None]),
    "instant": ("timestamptz", pa.timestamp("us", "UTC"), [*TIMES, None]),
    "words": ("text[]", pa.list_(pa.string()), [[], [None], [""], ["NULL"], ["a", "{,"], None]),
}
ROWS = pa.table({name: pa.array(values, kind) for name, (_, kind, values) in COLUMNS.items()})
DECLARED = ", ".join(f"{name} {kind}" for name, (kind, _, _) in COLUMNS.items())
WRITERS = {
    "pyarrow": lambda path: pq.write_table(ROWS, path),
    "pandas": lambda path: ROWS.to_pandas().set_index("n").to_parquet(path),
    "Polars": lambda path: pl.from_arrow(ROWS).write_parquet(path),
    "DuckDB": lambda path: duckdb.from_arrow(ROWS).write_parquet(str(path)),
}


def comparable(value):
    if isinstance(value, dt.datetime) and value.tzinfo:
        return value.astimezone(dt.UTC)
    return "NaN" if isinstance(value, float) and math.isnan(value) else value


@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin"])
@pytest.mark.parametrize("writer", [*WRITERS, "own.parquet", "own.csv"])
def test_edge_values_come_back(cluster, name, tmp_path, writer, zone):
    path, kind, options = tmp_path / "rows.parquet", "PARQUET", ""
    WRITERS.get(writer, WRITERS["pyarrow"])(path)
    with cluster.connect(prepare_threshold=None) as db:
        db.execute(f"SET TimeZone = '{zone}'")
        if writer not in WRITERS:
            db.execute(create(f"{name}_source", path))
            path = tmp_path / writer
            kind, options = ("CSV", "(HEADER)") if path.suffix == ".csv" else (kind, options)
            db.execute(f"COPY (SELECT * FROM {name}_source) TO '{path}' {options}")
        db.execute(create(f"{name} ({DECLARED})" if kind == "CSV" else name, path, kind))
        db.execute(f"CREATE TABLE {name}_s ({DECLARED}); COPY {name}_s FROM '{path}' {options}")
        for table in (name, f"{name}_s"):
            for column, (sql_type, _, _) in COLUMNS.items():
                values = ROWS[column].to_pylist()
                if writer == "pandas":
                    # To pandas a NaN is NULL, and it writes it so.
                    values = [None if comparable(it) == "NaN" else it for it in values]
                written = list(map(comparable, values))
                found = db.execute(f"SELECT {column} FROM {table} ORDER BY n")
                assert [comparable(value) for (value,) in found] == written, (table, column)
                # A filter lets bounds skip rows.
                count = f"SELECT count(*) FROM {table} WHERE {column} = %s::{sql_type}"
                for value in values[::2]:
                    wanted = 0 if value is None else written.count(comparable(value))
                    assert db.execute(count, [value]).fetchone() == (wanted,), (count, value)
