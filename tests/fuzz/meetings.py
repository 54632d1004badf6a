"""Lets declared types meet, and has PostgreSQL referee the type that comes out.

    scripts/python -m tests.fuzz.meetings --statements 20000 --seed 1

Texts, numbers or times of several types and modifiers meet in choices, arrays, set operations,
`VALUES`, `USING` and parameters. A type cannot be seen, so each statement shows what it does: how
the value prints and compares, what a column made of it rounds or cuts, and whether a cast of it is
another key of grouping sets.
"""

import argparse
import re
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import NamedTuple

import psycopg

from tests.fuzz.statements import REFUSALS, servers

LONG = "x" * 70


class Family(NamedTuple):
    #: Each has a column. The first row has its `value` there, and the second a NULL.
    types: dict[str, str]
    constants: list[str]
    #: A value that a modifier would round or cut.
    fine: str


TIME = "'2020-01-02 03:04:05'"
FAMILIES = {
    "texts": Family(
        {"text": "'a '", "varchar": "'a  '", "varchar(80)": "'a '", "varchar(9)": "'a'"}
        | {"char(4)": "'a'", "char(2)": "'a'", "bpchar": "'a  '", "name": "'a '"},
        ["'a '", "'a'", f"'{LONG}'", "NULL", "NULL::text", "repeat('x', 70)"],
        f"'{'y' * 9}{' ' * 60}'",
    ),
    "numbers": Family(
        {"numeric": "2.0", "numeric(10,2)": "2", "numeric(8,2)": "2", "numeric(38,20)": "2"}
        | {"numeric(5,-1)": "20", "numeric(100,3)": "2", "int": "2"},
        ["2", "2.0", "NULL"],
        "12.123456789012345678901234",
    ),
    "stamps": Family(
        dict.fromkeys(["timestamp", "timestamp(6)", "timestamp(3)", "timestamp(0)"], TIME)
        | dict.fromkeys(["timestamptz", "timestamptz(6)", "timestamptz(0)"], TIME),
        ["NULL", f"timestamp {TIME}"],
        "'2020-01-02 03:04:05.678912'",
    ),
    "times": Family(
        dict.fromkeys(["time", "time(6)", "time(2)", "time(0)"], "'03:04:05'"),
        ["NULL", "time '03:04:05'"],
        "'03:04:05.678912'",
    ),
}


def tables() -> Iterator[str]:
    for name, family in FAMILIES.items():
        columns = ", ".join(f"c{at} {own}" for at, own in enumerate(family.types))
        yield f"CREATE TABLE {name} (id int, {columns})"
        yield f"INSERT INTO {name} VALUES (1, {', '.join(family.types.values())})"
        yield f"INSERT INTO {name} (id) VALUES (2)"


class Meetings:
    def __init__(self, seed: int):
        self.random = Random(seed)
        self.pick = self.random.choice
        self.table = self.pick(["texts", "texts", "texts", "numbers", "numbers", "stamps", "times"])
        self.family = FAMILIES[self.table]
        self.columns = [f"c{at}" for at in range(len(self.family.types))]
        self.parameters: list[str] = []
        self.takes_parameters = self.table == "texts" and self.chance(0.3)

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def type(self) -> str:
        return self.pick(list(self.family.types))

    def operand(self, depth: int) -> str:
        if self.takes_parameters and self.chance(0.4):
            self.parameters.append(self.pick(["text", "varchar", "bpchar", "name"]))
            return f"${len(self.parameters)}"
        return self.pick(self.family.constants) if self.chance(0.2) else self.value(depth)

    def value(self, depth: int) -> str:
        """It reads a column, so that no constant decides a choice."""
        if depth <= 0 or self.chance(0.3):
            return self.pick(self.columns)
        x, y = self.value(depth - 1), self.operand(depth - 1)
        a, b = self.random.sample([x, y], 2)
        return self.pick(
            [
                # For `CREATE TABLE AS`, PostgreSQL drops a NULL here and finds a modifier.
                f"coalesce({x}, {y})" if y != "NULL" else x,
                f"coalesce({x}, {y}, {self.pick(self.columns)})" if y != "NULL" else x,
                f"CASE WHEN id = 1 THEN {a} ELSE {b} END",
                f"CASE WHEN id = 2 THEN {a} WHEN id = 1 THEN {b} END",
                f"(ARRAY[{a}, {b}])[id]",
                f"nullif({x}, {y})" if self.table == "texts" else x,
                f"({x})::{self.type()}",
                f"(SELECT {x})",
                f"(SELECT {y} WHERE id = 1)" if y != "NULL" else x,
            ]
        )

    def rows(self) -> str:
        """A query of the one column `k`."""
        x, y, z = self.value(2), self.operand(1), self.operand(0)
        a, b, c = self.random.sample([x, y, z], 3)
        table, (p, q) = self.table, (self.pick(self.columns) for _ in range(2))
        # Which of two equal numbers is shown depends on PostgreSQL's plan.
        picks = table != "numbers"
        operators = ["INTERSECT ALL", "EXCEPT ALL", "INTERSECT"] * picks
        operator = self.pick(["UNION ALL", "EXCEPT", *operators])
        default = f"{self.pick(list(self.family.types.values()))}::{self.type()}"
        join = self.pick(["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        shift = self.pick([f"lag({x}, 1, {default})", f"first_value({x})", f"lead({x})"])
        first, second = self.random.sample([x, y], 2)
        return self.pick(
            [
                f"SELECT {x} AS k FROM {table}",
                f"SELECT {x} AS k FROM {table}",
                f"SELECT {first} AS k FROM {table} {operator} SELECT {second} FROM {table}",
                f"SELECT {x} AS k FROM {table} UNION ALL SELECT {y} FROM {table}"
                f" UNION ALL SELECT {z} FROM {table}",
                f"SELECT k FROM {table}, LATERAL (VALUES ({a}), ({b}), ({c})) v (k)",
                f"SELECT k FROM (SELECT {p} AS k FROM {table}) l"
                f" {join} (SELECT {self.pick([q, x])} AS k FROM {table}) r USING (k)",
                f"SELECT unnest(ARRAY[{a}, {b}, {c}]) AS k FROM {table}",
                f"SELECT (array_agg({x} ORDER BY id))[1] AS k FROM {table}",
                f"SELECT min({x if picks else p}) AS k FROM {table}",
                f"SELECT {shift} OVER (ORDER BY id) AS k FROM {table}",
                f"WITH RECURSIVE r (k, n) AS (SELECT {x}, 1 FROM {table}"
                " UNION ALL SELECT k, n + 1 FROM r WHERE n < 2) SELECT k FROM r",
            ]
        )

    def script(self) -> list[str]:
        rows, cast = self.rows(), f"k::{self.type()}"
        probes = [f"SELECT concat(k, '|') FROM ({rows}) z"]
        if self.table == "texts":
            other = self.pick(["'a'::char(3)", "'a'::text", "'a'", "'a '", f"'{LONG}'"])
            probes += [rows, f"SELECT k = {other}, length(k), octet_length(k) FROM ({rows}) z"]
            probes += [f"SELECT {self.operand(0)} IN ({rows}) FROM texts"]
        # Which of two equal `char(n)` is shown, with its spaces, depends on PostgreSQL's plan.
        shows_spaces = self.table != "texts" or not re.search(r"INTERSECT|EXCEPT|min\(", rows)
        if not shows_spaces:
            probes = [f"SELECT k = {other}, length(k) FROM ({rows}) z", probes[-1]]
        if self.takes_parameters:
            values = [self.pick(["'a '", "'a'", f"'{LONG}'", "NULL"]) for _ in self.parameters]
            types = f" ({', '.join(self.parameters)})" * bool(values)
            prepared = f"PREPARE p{types} AS {self.pick(probes)}"
            return [
                "DEALLOCATE ALL",
                prepared,
                "EXECUTE p" + f" ({', '.join(values)})" * bool(values),
            ]
        if self.chance(0.3):
            made = [f"CREATE TABLE w AS {rows}", f"INSERT INTO w VALUES ({self.family.fine})"]
            shown = "k = 'a'::char(3), length(k)" if self.table == "texts" else "1"
            shown += ", k" * shows_spaces
            return ["DROP TABLE IF EXISTS w", *made, f"SELECT {shown} FROM w"]
        keys = f"FROM ({rows} OFFSET 0) z GROUP BY GROUPING SETS ((k), ({cast}))"
        return [self.pick([*probes, f"SELECT count(*) > 0, k IS NULL, {cast} IS NULL {keys}"])]


def outcome(connection: psycopg.Connection, script: list[str]) -> list[tuple] | str:
    """The printed rows of the last statement, or the SQLSTATE of the first that fails."""
    for statement in script:
        result = connection.pgconn.exec_(statement.encode())
        if result.error_message:
            return (result.error_field(ord("C")) or b"lost").decode()
    columns = range(result.nfields)
    rows = [tuple(result.get_value(row, at) for at in columns) for row in range(result.ntuples)]
    return sorted(rows, key=repr)


def fuzz(folder: Path, seeds: range) -> Iterator[tuple[str, str]]:
    """Each statement's verdict, and what shows it."""
    with servers(folder) as both:
        for connection in both:
            for statement in tables():
                connection.execute(statement)
        for seed in seeds:
            script = Meetings(seed).script()
            ours, expected = (outcome(connection, script) for connection in both)
            if ours == expected or isinstance(expected, str) and expected[:2] == "42":
                found = "same" if isinstance(expected, list) else "invalid"
            else:
                found = "refused" if ours in REFUSALS else "differs"
            yield found, f"{seed}: {'; '.join(script)}\n  ours {ours}\n  PostgreSQL {expected}"


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--statements", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    options, tally = parser.parse_args(), Counter()
    seeds = range(options.seed, options.seed + options.statements)
    with tempfile.TemporaryDirectory(prefix="pivotwell-meetings-") as scratch:
        for found, shown in fuzz(Path(scratch), seeds):
            tally[found] += 1
            if found not in ("same", "invalid"):
                print(found, shown, flush=True)
    print(dict(tally))
    return not tally["differs"]


if __name__ == "__main__":
    sys.exit(not main())
