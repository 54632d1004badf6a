"""Random conditions over one table, as values and as filters, compared with PostgreSQL.

    python -m tests.fuzz.conditions --conditions 10000 --seed 7

Each row group holds one or two values of a column, so a filter that skips wrongly loses rows.
DuckDB cannot be the judge here: its optimizer makes some of the mistakes that are looked for.
"""

import argparse
import contextlib
import random
import re
import sys
import tempfile
from datetime import date, datetime, time
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster
from harness.postgres import Postgres

_DAYS = [date(1969, 12, 31), date(1970, 1, 1), date(2023, 12, 31), date(2024, 2, 29)]
_CLOCKS = [time(0), time(10, 30), time(23, 59, 59, 500_000)]
_VALUES = {
    "int": [-100, -7, -3, -2, -1, 0, 1, 2, 3, 5, 7, 10, 99, 2024],
    "text": ["", "a", "A", "ab", "b", "a%", "a_b", "1", "01", " a", "é", "a\\", "ab\U0010ffff"],
    "date": _DAYS,
    "timestamp": [datetime.combine(day, clock) for day in _DAYS for clock in _CLOCKS],
    "numeric": [Decimal(cents).scaleb(-2) for cents in (-250, -50, 0, 49, 50, 100, 150, 9999)],
    "float8": [-2.5, -1.0, -0.5, 0.0, 0.25, 1.0, 3.0, 1e10],
    "bool": [True, False],
}
#: Each column's type to PostgreSQL, and in the files.
_COLUMNS = {
    "i16": ("int", pa.int16()),
    "i32": ("int", pa.int32()),
    "i64": ("int", pa.int64()),
    "s": ("text", pa.string()),
    "d": ("date", pa.date32()),
    "ms": ("timestamp", pa.timestamp("ms")),
    "us": ("timestamp", pa.timestamp("us")),
    "ns": ("timestamp", pa.timestamp("ns")),
    "n": ("numeric", pa.decimal128(9, 2)),
    "f": ("float8", pa.float64()),
    "b": ("bool", pa.bool_()),
}

# `<int>` is any expression of that type and `<int!>` a constant. `same` is the type at hand,
# `<x>` one expression of it that repeats, and a name in `_WORDS` one of those words.
_WORDS = {
    "op": ["=", "<>", "<", "<=", ">", ">="],
    "like": ["'a%'", "'%'", "'a_'", r"'a\%'", r"'a\_b'", "'%b'", "''", r"'a\\%'", "'é%'"],
    "regex": ["'^a'", "'a$'", "'^a$'", "'^(a|ab)$'", "'.*'", "''", "'a_b'", "'^ab|c$'"],
}
_FORMS = {
    "int": """<int> + <int>; <int> * <int!>; - <int>; abs(<int>); <int> % 3; <int> / 2; <int> * 0;
        length(<text>); <numeric>::int; <bool>::int; extract(year FROM <date>)::int;
        <date> - <date>; <int>::smallint; <int> & <int>""",
    "text": """<text> || <text>; left(<text>, <int!>); <int>::text; trim(<text>); <date>::text;
        concat_ws(',', <text>, <text>); <text>::varchar(2); to_char(<timestamp>, 'YYYY-MM')""",
    "date": "<timestamp>::date; <date> + <int!>; date_trunc('month', <date>)::date",
    "timestamp": """<date>::timestamp; date_trunc('year', <timestamp>); <date> + INTERVAL '1 day';
        <timestamp> + INTERVAL '1 month'; <timestamp> AT TIME ZONE 'America/New_York'""",
    "numeric": """<numeric> + <numeric>; round(<numeric>, 1); floor(<numeric>); ceil(<numeric>);
        <int>::numeric(12, 2); <numeric>::numeric(12, 0); <numeric> / 2; <numeric> * 0""",
    "float8": "<float8> + <float8>; floor(<float8>); <int>::float8; <float8> * 0; <float8>::real",
    "bool": """<bool> AND <bool>; <bool> OR <bool>; NOT <bool>; <bool> IS NOT FALSE;
        <text> LIKE <like>; <text> NOT LIKE <like>; <text> ~ <regex>; <text> !~* <regex>;
        <int>::int::bool; <timestamp>::time <op> '10:30'; extract(year FROM <timestamp>) <op> 2024;
        <int> <op> <numeric!>; <float8> <op> <int>; <date> <op> <timestamp>""",
}
_CHOICES = """coalesce(<same>, <same>); nullif(<same>, <same!>); greatest(<same>, <same!>);
    CASE WHEN <bool> THEN <same> END; CASE <int> WHEN <int!> THEN <same!> ELSE <same> END;
    CASE WHEN <bool> THEN <same!> WHEN <bool> THEN <same!> ELSE <same!> END"""
_TESTS = """<x> <op> <same!>; <same!> <op> <x>; <x> <op> <same>; <x> <op> <x>; <x> IS NULL;
    <x> NOT BETWEEN <same!> AND <same>; <x> IN (<same!>, <same!>, <same!>, <same!>);
    <x> IS DISTINCT FROM <same!>; <x> <op> <same!> OR <x> <op> <same!>;
    <x> IN (<same!>, <same!>) AND <x> NOT IN (<same!>, <same!>);
    <x> <> ALL (ARRAY[<same!>, <same>])"""


def _constant(chance: random.Random, kind: str) -> str:
    return (
        f"NULL::{kind}" if chance.random() < 0.06 else f"'{chance.choice(_VALUES[kind])}'::{kind}"
    )


def _expression(chance: random.Random, kind: str, depth: int) -> str:
    luck, same = chance.random(), kind
    if depth == 0 or (luck < 0.25 and kind != "bool"):
        columns = [name for name, (own, _) in _COLUMNS.items() if own == kind]
        return chance.choice(columns) if chance.random() < 0.85 else _constant(chance, kind)
    if kind == "bool" and luck < 0.55:
        forms, same = _TESTS, chance.choice(list(_VALUES))
    else:
        forms = _CHOICES if luck > 0.87 else _FORMS[kind]
    repeated = _expression(chance, same, depth - 1)

    def fill(hole: re.Match) -> str:
        name = hole[1].replace("same", same)
        if name in _WORDS:
            return chance.choice(_WORDS[name])
        if name == "x":
            return repeated
        return _constant(chance, name) if hole[2] else _expression(chance, name, depth - 1)

    return "(" + re.sub(r"<(\w+)(!?)>", fill, chance.choice(forms.split(";")).strip()) + ")"


def _load(chance: random.Random, folder: Path, ours, judge) -> None:
    rows = []
    for _ in range(60):
        pools = [
            chance.sample([*_VALUES[kind], None], chance.randint(1, 2))
            for kind, _ in _COLUMNS.values()
        ]
        rows += [[len(rows) + at, *map(chance.choice, pools)] for at in range(4)]
    schema = pa.schema({"id": pa.int32()} | {name: own for name, (_, own) in _COLUMNS.items()})
    table = pa.table(list(zip(*rows, strict=True)), schema)
    folder.mkdir()
    for start in range(0, len(rows), 8):
        pq.write_table(table.slice(start, 8), folder / f"{start}.parquet", row_group_size=4)
    ours.execute(f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folder}/'")
    columns = ", ".join(f"{name} {kind}" for name, (kind, _) in _COLUMNS.items())
    judge.execute(f"CREATE TABLE t (id int, {columns})")
    with judge.cursor().copy("COPY t FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)


def _answer(connection, sql: str) -> list | str:
    try:
        return sorted(connection.execute(sql).fetchall())
    except psycopg.Error as error:
        return str(error)


def compare(folder: Path, seed: int, count: int) -> tuple[int, list[str]]:
    """How many queries PostgreSQL answered, and those that we answer otherwise, shortest first."""
    chance, answered, wrong = random.Random(seed), 0, []
    with (
        Cluster(folder / "cluster", [folder], workers=2, slots=1) as cluster,
        contextlib.closing(Postgres(timezone="UTC", jit="off")) as postgres,
        psycopg.connect(postgres.url, autocommit=True) as judge,
        cluster.connect() as ours,
    ):
        _load(chance, folder / "t", ours, judge)
        for _ in range(count):
            test = _expression(chance, "bool", chance.randint(1, 3))
            for sql in (
                f"id, {test} FROM t",
                f"id FROM t WHERE {test}",
                f"id FROM t WHERE NOT {test}",
            ):
                if isinstance(expected := _answer(judge, f"SELECT {sql}"), list):
                    answered += 1
                    if _answer(ours, f"SELECT {sql}") != expected:
                        wrong.append(f"SELECT {sql}")
    return answered, sorted(wrong, key=len)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--conditions", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pivotwell-conditions-") as scratch:
        answered, wrong = compare(Path(scratch), options.seed, options.conditions)
    print(*wrong[:20], f"{answered} queries, {len(wrong)} wrong", sep="\n")
    sys.exit(bool(wrong))
