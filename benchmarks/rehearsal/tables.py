"""Describes a suite's tables at full size, from two thin copies of them.

What is the same in both copies stays so, and what grows from one to the other goes on growing.
"""

import json
import math
from pathlib import Path
from typing import Any

import duckdb

from harness import datasets

#: As in the scale benchmark.
BYTES_A_SLOT = 2.1e9
#: The larger copy has this scale. The smaller one has a quarter of it.
THIN_SCALE = 0.4
_SMALLER = 4
#: A stored table's bytes over those of plain Parquet, as for the freight tables.
_STORED_SHARE = 0.6
#: A curve that keeps within this share of its range from a line is taken to be that line.
_STRAIGHT = 0.005
_SAMPLED_ROWS = 200_000
_CURVE_POINTS = 32
_MOST_HOT = 8
_LEAST_HOT_SHARE = 0.001
#: What a column of each type is counted in.
_NUMBERS = {
    **dict.fromkeys(("TINYINT", "SMALLINT", "INTEGER", "BIGINT"), "{}::BIGINT"),
    "DATE": "({} - DATE '1970-01-01')",
    **dict.fromkeys(("TIMESTAMP", "TIMESTAMP WITH TIME ZONE"), "epoch_us({})"),
}
_WIDTHS = {"BOOLEAN": 1, "SMALLINT": 2, "INTEGER": 4, "DATE": 4, "FLOAT": 4}

Description = dict[str, Any]


def full_size(suite: str, slots: int, bytes_a_slot: float = BYTES_A_SLOT) -> dict[str, Description]:
    """Each table, in the form that `examples/stand_ins/tables.rs` reads."""
    folder = datasets.cached(f"rehearsal-{suite}-{THIN_SCALE}", lambda it: _measure(suite, it))
    thin: dict[str, Description] = json.loads((folder / "tables.json").read_text())
    if suite == "tpcds":
        _slow_the_dimensions(thin)
    growing = sum(it["rows"] * it["bytes_a_row"] for it in thin.values() if it["growth"] > 0.5)
    factor = slots * bytes_a_slot / growing
    return {name: _stretched(it, factor, folder / f"{name}.parquet") for name, it in thin.items()}


def _slow_the_dimensions(tables: dict[str, Description]) -> None:
    """Below scale 1, TPC-DS shrinks all tables alike. Above it, only the facts keep pace."""
    for name, table in tables.items():
        is_fact = name.endswith(("_sales", "_returns"))
        table["growth"] = min(table["growth"], 1 if is_fact else 0.5)
        for column in table["columns"]:
            if not is_fact or column["name"].endswith("_sk"):
                column |= {it: min(column[it], 0.5) for it in ("growth", "range_growth")}


def _stretched(table: Description, factor: float, sample: Path) -> Description:
    rows = round(table["rows"] * factor ** table["growth"])
    columns = [_stretched_column(it, factor) for it in table["columns"]]
    return table | {
        "scale": THIN_SCALE * factor,
        "rows": rows,
        "columns": columns,
        "sample_file": str(sample),
    }


def _stretched_column(column: Description, factor: float) -> Description:
    full = column | {"distinct": max(1, column["distinct"] * factor ** column["growth"])}
    if column["range"]:
        least, most = column["range"]
        times = min(factor ** column["range_growth"], 2**62 / max(1, most - least))

        def stretch(value: float) -> float:
            return float(least + (value - least) * times)

        full["range"] = least, round(stretch(most + 1)) - 1
        full["hot"] = [it | {"number": round(stretch(it["number"]))} for it in column["hot"]]
        if order := column["order"]:
            full["order"] = order | {"curve": list(map(stretch, order["curve"]))}
    return full


def _growth(smaller: float, larger: float) -> float:
    """The power of the scale with which it grows: 0, a half or 1."""
    return min(1, max(0, round(2 * math.log(max(1, larger) / max(1, smaller), _SMALLER)) / 2))


def _measure(suite: str, folder: Path) -> None:
    small, large = (
        datasets.dataset(suite, it).tables for it in (THIN_SCALE / _SMALLER, THIN_SCALE)
    )
    with duckdb.connect(config={"threads": 4}) as db:
        db.execute("SET enable_progress_bar = false")
        tables = {}
        for name, files in large.items():
            for copy, source in ("small", small[name]), ("large", files):
                db.execute(f"CREATE OR REPLACE TABLE {copy} AS FROM '{source}/*.parquet'")
            tables[name] = _measure_table(db, files, folder / f"{name}.parquet")
    (folder / "tables.json").write_text(json.dumps(tables))


def _row(db: duckdb.DuckDBPyConnection, sql: str) -> tuple[Any, ...]:
    (row,) = db.execute(sql).fetchall()
    return row


def _measure_table(db: duckdb.DuckDBPyConnection, files: Path, sample: Path) -> Description:
    few, rows = _row(db, "SELECT (SELECT count(*) FROM small), count(*) FROM large")
    kept = f"hash(rowid) % {math.ceil(rows / _SAMPLED_ROWS)} = 0"
    db.execute(f"COPY (FROM large WHERE {kept}) TO '{sample}'")
    described = db.execute("DESCRIBE large").fetchall()
    size = sum(it.stat().st_size for it in files.glob("*.parquet"))
    return {
        "rows": rows,
        "growth": _growth(few, rows),
        "bytes_a_row": min(4096, _STORED_SHARE * size / rows),
        "columns": [_measure_column(db, name, kind, rows) for name, kind, *_ in described],
    }


def _measure_column(db: duckdb.DuckDBPyConnection, name: str, kind: str, rows: int) -> Description:
    number = _NUMBERS.get(kind, "NULL::BIGINT").format(f'"{name}"')
    facts = f'SELECT count(DISTINCT "{name}"), count("{name}"), min({number}), max({number}) FROM '
    (few, _, low, high), (distinct, present, least, most) = (
        _row(db, facts + it) for it in ("small", "large")
    )
    width = _WIDTHS.get(kind, 16 if kind.startswith(("DECIMAL", "UUID")) else 8)
    if kind in ("VARCHAR", "BLOB"):
        width = 16 + _row(db, f'SELECT coalesce(avg(strlen("{name}"::TEXT)), 0) FROM large')[0]
    hot = db.execute(
        f"""SELECT hash("{name}"::TEXT), any_value({number}), count(*), min(rowid), max(rowid) + 1
        FROM large WHERE "{name}" IS NOT NULL GROUP BY "{name}"
        HAVING count(*) > greatest(100, {rows * _LEAST_HOT_SHARE})
        ORDER BY 3 DESC LIMIT {_MOST_HOT}"""
    ).fetchall()
    growth, has_range = _growth(few, distinct), least is not None and low is not None
    order = _order(db, number, rows, most - least) if has_range else None
    return {
        "name": name,
        "type": kind,
        "distinct": distinct,
        "growth": growth,
        "null_share": 1 - present / rows,
        "width": width,
        "range": (least, most) if has_range else None,
        "range_growth": _growth(high - low + 1, most - least + 1) if has_range else 0,
        "order": order,
        "hot": [
            {"hash": hashed, "number": value, "share": count / (end - first)}
            | {"from": first / rows, "to": end / rows}
            for hashed, value, count, first, end in hot
            # In an ordered column, only a key that is out of order is worth a word.
            if not order or count > 20 * rows / distinct
        ],
    }


def _order(db: duckdb.DuckDBPyConnection, number: str, rows: int, room: int) -> Description | None:
    """Fits the column's values to its rows, if most are near a rising curve."""
    points = min(_CURVE_POINTS, rows)
    part = f"SELECT {number} AS n, rowid, rowid * {points} // {rows} AS part FROM large"
    # A value that fills a part's rows from afar is a hot key, so each value counts once.
    once = f"SELECT n, part, min(rowid) AS at FROM ({part}) WHERE n IS NOT NULL GROUP BY ALL"
    ends = db.execute(
        f"""SELECT quantile_disc(n, 0.02), quantile_disc(n, 0.98) FROM ({once})
        GROUP BY part ORDER BY part"""
    ).fetchall()
    if len(ends) < 2 or sum(high - low for low, high in ends) > room * len(ends) / 4:
        return None
    inner = [(before[1] + after[0] + 1) / 2 for before, after in zip(ends, ends[1:], strict=False)]
    least, most = _row(db, f"SELECT min(n), max(n) FROM ({once})")
    curve = [least, *inner, most + 1]
    if curve != sorted(curve):
        return None
    line = [least + (most + 1 - least) * at / len(ends) for at in range(len(curve))]
    if all(abs(a - b) <= _STRAIGHT * room for a, b in zip(curve, line, strict=True)):
        curve = [least, most + 1]
    steps = f"SELECT abs(n - lag(n) OVER (ORDER BY rowid)) AS step FROM ({part})"
    (step,) = _row(db, f"SELECT coalesce(quantile_disc(step, 0.6), 0) FROM ({steps})")
    return {"curve": curve, "spread": 2 * step if step > 1 else 0}
