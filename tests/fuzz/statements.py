"""Draws whole statements, and has PostgreSQL referee them.

    scripts/python -m tests.fuzz.statements --statements 50000 --seed 1

They are about names and clauses, and not about values: aliases that hide columns, `USING`,
`LATERAL`, `DISTINCT ON`, positions, calls that yield rows or draw, queries of no table, and writes
that are read back. Each has one right answer, since whatever picks rows sorts by all columns last.
"""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

import psycopg

from harness.cluster import Cluster
from harness.postgres import Postgres

TABLES = """
CREATE TABLE t (id int NOT NULL, a int, b bigint, c numeric(6,2));
INSERT INTO t VALUES (1, 1, 30, 1.5), (2, 2, 2, 2), (3, 10, 1, -1.25), (4, NULL, 5, NULL),
    (5, 2, NULL, 2.49), (6, 9, 7, 0);
CREATE TABLE u (id int NOT NULL, a bigint, b int);
INSERT INTO u VALUES (1, 1, 1), (2, 2, 20), (3, 2, NULL), (4, NULL, 4), (7, 7, 2)
"""
COLUMNS = {"t": ["id", "a", "b", "c"], "u": ["id", "a", "b"]}
NAMES = ["id", "a", "b", "c", "value"]
# PostgreSQL's own limits, and ours.
REFUSALS = ("0A000", "54001")
SILENT = ("other rows", "ambiguous")


class Statements:
    """A scope is a list of the ways to name a column."""

    def __init__(self, seed: int):
        self.random = Random(seed)
        self.pick = self.random.choice

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def some(self, items: list, most: int) -> list:
        return self.random.sample(items, self.random.randint(1, min(most, len(items))))

    def value(self, scope: list[str], depth: int) -> str:
        if depth <= 0 or self.chance(0.35):
            return self.pick(scope) if scope and self.chance(0.9) else self.pick(["1", "2", "0.5"])
        x, y, z = (self.value(scope, depth - 1) for _ in range(3))
        if self.chance(0.2):
            rows, inner = self.tables(scope, 0)
            test = f"{self.pick(inner)} {self.pick(['=', '<'])} {x}"
            return self.pick(
                [
                    f"(SELECT max({self.pick(inner)}) FROM {rows} WHERE {test})",
                    f"(EXISTS (SELECT 1 FROM {rows} WHERE {test}))::int",
                    f"(SELECT max(e) FROM unnest(ARRAY[{x}, {y}]) e)",
                ]
            )
        return self.pick(
            [
                f"(({x} + {y}) * {z})",
                f"({x} + {y} * {z})",
                f"coalesce({x}, {y})",
                f"({x})::int",
                f"abs({x} - 2)",
                f"CASE WHEN {x} > 1 THEN {y} END",
            ]
        )

    def table(self, outer: list[str], before: list[str], depth: int) -> tuple[str, list[str], str]:
        """Its text before its alias, its columns, and what comes after its alias."""
        kind = self.random.random()
        if kind < 0.55:
            name = self.pick(list(COLUMNS))
            return name, COLUMNS[name], ""
        lateral = "LATERAL " if before and self.chance(0.5) else ""
        scope = outer + before if lateral else outer
        if kind < 0.8 and depth > 0:
            query, names = self.select(scope, depth - 1)
            return f"{lateral}({query})", names, ""
        name, (x, y) = self.pick(NAMES), (self.value(scope, 1) for _ in range(2))
        forms = [f"(VALUES ({x}), ({y}))", f"unnest(ARRAY[{x}, {y}])", "generate_series(1, 2)"]
        return lateral + self.pick(forms), [name], f" ({name})"

    def tables(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        text, qualified, bare = "", [], []
        for alias in self.some(["t", "u", "x", "z"], 3 if depth else 2):
            table, names, listed = self.table(outer, qualified, depth)
            own = [f"{alias}.{name}" for name in names]
            shared = [name for name in dict.fromkeys(names) if bare.count(name) == 1]
            table = f"{table} {alias}{listed}"
            kinds = ["JOIN", "LEFT JOIN"] + ["RIGHT JOIN", "FULL JOIN"] * ("LATERAL" not in table)
            if text and shared and self.chance(0.6):
                keys = self.some(shared, 2)
                text += f" {self.pick(kinds)} {table} USING ({', '.join(keys)})"
                names = [name for name in names if name not in keys]
            elif text:
                text += f" {self.pick(kinds)} {table} ON {self.pick(qualified)} = {self.pick(own)}"
            else:
                text = table
            qualified, bare = qualified + own, bare + names
        return text, qualified + [it for it in bare * 2 if bare.count(it) == 1 or self.chance(0.02)]

    def select(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        rows, own = self.tables(outer, depth)
        # A table of this query hides an enclosing query's of the same name.
        hidden = {name.split(".")[0] for name in own}
        scope = own * 3 + [name for name in outer if name.split(".")[0] not in hidden]
        names = self.some(NAMES, 3) + [self.pick(NAMES)] * self.chance(0.03)
        where = f" WHERE {self.value(scope, 1)} <> 2" if self.chance(0.3) else ""
        if self.chance(0.3):
            keys = [self.value(own, 1) + " + 0" for _ in self.some(names, 2)]
            calls = [f"sum({self.pick(own)} + {self.value(own, 1)})" for _ in range(4)]
            items, scope = (keys + calls)[: len(names)], [*keys, *calls]
            listed = ", ".join(self.pick([key, str(at + 1)]) for at, key in enumerate(keys))
            where += f" GROUP BY {listed}"
            where += f" HAVING {self.pick(calls)} > 3" if self.chance(0.4) else ""
            key = f"({self.pick(scope)}) * -1"
        else:
            items = [self.item(scope, own) for _ in names]
            key = self.value(own, 2) + " * -1"
        key = self.pick([key, key, self.pick(names), "(1)"])
        every = ", ".join(str(at + 1) for at in range(len(names)))
        order = f" ORDER BY {key} {self.pick(['', 'DESC'])}, {every}"
        distinct, end = self.pick(
            [
                ("", ""),
                ("", f"{order} LIMIT 3"),
                ("DISTINCT ", ""),
                (f"DISTINCT ON ({key}) ", f"{order} LIMIT 3"),
            ]
        )
        listed = ", ".join(f"{item} AS {name}" for item, name in zip(items, names, strict=True))
        return f"SELECT {distinct}{listed} FROM {rows}{where}{end}", names

    def item(self, scope: list[str], own: list[str]) -> str:
        x, y = self.value(scope, 2), self.value(own, 1)
        others = [
            f"unnest(ARRAY[{x}, {y}])",
            f"generate_series(1, 2) + {x}",
            f"sum({self.pick(own)}) OVER (PARTITION BY {y} + {self.pick(own)})",
        ]
        return self.pick(others) if self.chance(0.2) else x

    def script(self) -> list[str]:
        """The rows of the last statement count."""
        kind, (query, _) = self.random.random(), self.select([], 2)
        if kind < 0.02:
            cells = ["9007199254740993", "floor(7)", "0.5::real", "1234567.891", "'12'", "NULL"]
            cells += ["(SELECT max(c) / 3 FROM t)", "DEFAULT"]
            rows = ", ".join(f"({cell})" for cell in self.some(cells, 3))
            column = self.pick(["bigint", "numeric(24,8)", "float8"]) + " DEFAULT 2 * 3 ^ 2"
            made = [f"CREATE TABLE w (x {column})", f"INSERT INTO w VALUES {rows}"]
            return ["DROP TABLE IF EXISTS w", *made, "SELECT * FROM w"]
        if kind < 0.04:
            return ["DROP TABLE IF EXISTS w", f"CREATE TABLE w AS {query}", "SELECT * FROM w"]
        rows, own = self.tables([], 1)
        if kind < 0.09:
            drawn = self.pick(
                [
                    "gen_random_uuid() AS r, generate_series(1, 2)",
                    f"(SELECT gen_random_uuid() WHERE {self.pick(own)} > 0) AS r",
                ]
            )
            return [f"SELECT count(DISTINCT r) FROM (SELECT {drawn} FROM {rows}) d"]
        if kind < 0.2:
            return [f"SELECT {self.pick(['', 'DISTINCT '])}* FROM {rows}"]
        if kind < 0.3:
            inner, _ = self.select(own, 0)
            count = f"(WITH w AS ({inner}) SELECT count(*) FROM u t, w, t x WHERE t.id = x.id)"
            return [f"SELECT {count} FROM {rows}"]
        return [query]


def outcome(connection: psycopg.Connection, script: list[str]) -> list | str:
    try:
        rows = [connection.execute(statement) for statement in script][-1].fetchall()
    except psycopg.Error as error:
        return error.sqlstate or "lost"
    is_sorted = script[-1].endswith("LIMIT 3")
    return (
        rows if is_sorted else sorted(rows, key=lambda row: [(it is None, it or 0) for it in row])
    )


def verdict(ours: list | str, expected: list | str) -> str:
    if isinstance(expected, str):
        return "ambiguous" if expected == "42702" and isinstance(ours, list) else "invalid"
    if isinstance(ours, str):
        return "refused" if ours in REFUSALS else "failed"
    return "same" if ours == expected else "other rows"


@contextmanager
def servers(folder: Path) -> Iterator[list[psycopg.Connection]]:
    postgres = Postgres(timezone="UTC")
    try:
        with (
            Cluster(folder, workers=2, memory="512MiB", disk="1GiB") as cluster,
            psycopg.connect(cluster.url, autocommit=True) as ours,
            psycopg.connect(postgres.url, autocommit=True, options="-c jit=off") as referee,
        ):
            for connection in (ours, referee):
                connection.execute(TABLES)
            yield [ours, referee]
    finally:
        postgres.close()


def fuzz(folder: Path, seeds: range) -> Iterator[tuple[str, str]]:
    """Each statement's verdict, and what shows it."""
    with servers(folder) as both:
        for seed in seeds:
            script = Statements(seed).script()
            ours, expected = (outcome(connection, script) for connection in both)
            shown = f"{seed}: {'; '.join(script)}\n  ours {ours}\n  PostgreSQL {expected}"
            yield verdict(ours, expected), shown


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--statements", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    options, tally = parser.parse_args(), Counter()
    seeds = range(options.seed, options.seed + options.statements)
    with tempfile.TemporaryDirectory(prefix="pivotwell-statements-") as scratch:
        for found, shown in fuzz(Path(scratch), seeds):
            tally[found] += 1
            if found not in ("same", "invalid"):
                print(found, shown, flush=True)
    print(dict(tally))
    return not any(tally[found] for found in (*SILENT, "failed"))


if __name__ == "__main__":
    sys.exit(not main())
