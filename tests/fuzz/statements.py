"""Draws whole statements, and has PostgreSQL referee them.

    scripts/python -m tests.fuzz.statements --statements 50000 --seed 1

They are about names and clauses, and not about values: aliases that hide columns, `USING`,
`LATERAL`, `DISTINCT ON`, positions, calls that yield rows or draw, queries of no table, and writes
that are read back. Each has one right answer, since whatever picks rows sorts by all columns last.

The rows, and the names and types of the columns, must be PostgreSQL's. Only the zeros at the end
of a `numeric` may differ, and the order where the statement asks for none. A chain of joins or
operators must also give them in the spelling that PostgreSQL prints, which has every bracket.
"""

import argparse
import re
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from random import Random
from typing import NamedTuple

import psycopg

from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.fuzz.groupings import COLUMNS, Groupings

TABLES = """
CREATE TABLE t (id int NOT NULL, a int, b bigint, c numeric(6,2));
INSERT INTO t VALUES (1, 1, 30, 1.5), (2, 2, 2, 2), (3, 10, 1, -1.25), (4, NULL, 5, NULL),
    (5, 2, NULL, 2.49), (6, 9, 7, 0);
CREATE TABLE u (id int NOT NULL, a bigint, b int);
INSERT INTO u VALUES (1, 1, 1), (2, 2, 20), (3, 2, NULL), (4, NULL, 4), (7, 7, 2)
"""
#: Their likes, for queries of no table.
ROWS = {
    "t": "(VALUES (1, 1, 30::bigint, 1.50), (2, 2, 2, 2), (4, NULL, 5, NULL), (5, 2, NULL, 2.49))",
    "u": "(VALUES (1, 1::bigint, 1), (2, 2, 20), (3, 2, NULL), (4, NULL, 4), (7, 7, 2))",
}
NAMES = ["id", "a", "b", "c", "value"]
#: What two spellings of one value can differ in.
IDLE = re.compile(r"\b[a-z]\.|::(big)?int|[()]")
# PostgreSQL's own limits, and ours.
REFUSALS = ("0A000", "54001")
SILENT = ("other rows", "other columns", "accepted")
#: From this seed on, three statements in four are drawn from `MoreClauses`.
FIRST_WIDE_SEED = 1001
#: From this seed on, one statement in eight is drawn from `Orders`.
FIRST_ORDER_SEED = 1401
#: From this seed on, every other statement is drawn from `Groupings`.
FIRST_GROUPING_SEED = 4001
#: Ends a statement whose rows must come in PostgreSQL's order, though it asks for none.
IN_ORDER = "-- in order"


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
            # PostgreSQL folds a sum with a constant NULL, and so loses the rows of the series.
            f"generate_series(1, 2) + coalesce({x}, 0)",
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
            # Without the fence PostgreSQL draws only once for a column that is a constant.
            fenced = f"(SELECT {self.pick(own)} AS k FROM {rows} OFFSET 0) y"
            drawn = [
                f"gen_random_uuid() AS r, generate_series(1, 2) FROM {rows}",
                f"(SELECT gen_random_uuid() WHERE k > 0) AS r FROM {fenced}",
            ]
            return [f"SELECT count(DISTINCT r) FROM (SELECT {self.pick(drawn)}) d"]
        if kind < 0.2:
            return [f"SELECT {self.pick(['', 'DISTINCT '])}* FROM {rows}"]
        if kind < 0.3:
            inner, _ = self.select(own, 0)
            count = f"(WITH w AS ({inner}) SELECT count(*) FROM u t, w, t x WHERE t.id = x.id)"
            return [f"SELECT {count} FROM {rows}"]
        return [query]


class MoreClauses(Statements):
    """Also set operations, `WITH`, wildcards, grouping sets, frames and sorted subqueries."""

    def __init__(self, seed: int):
        super().__init__(seed)
        self.reads_no_table = self.chance(0.25)

    def value(self, scope: list[str], depth: int) -> str:
        if depth <= 0 or self.chance(0.7):
            return super().value(scope, depth)
        x, y = (self.value(scope, depth - 1) for _ in range(2))
        if self.chance(0.6):
            return self.pick(
                [
                    f"(({x} > 1) = {y} {self.pick(['IN (1, 2)', 'BETWEEN 2 AND 9'])})::int",
                    f"({x} IN ((SELECT 2), {y}))::int",
                    f"(({x})::int / nullif(({y})::int, 0))",
                    f"greatest({x}, {y})",
                    f"({x} - ({y} - 1))",
                    f"({x})::bigint",
                    f"length(({x})::int::text || 'x')",
                ]
            )
        rows, inner = self.tables(scope, 0)
        item, key = self.pick(inner), self.pick(inner)
        rest = f"FROM {rows} WHERE {self.pick(inner)} {self.pick(['=', '<', '<>'])} {y}"
        test = self.pick(["IN", "NOT IN", "> ALL", "<= ANY"])
        return self.pick(
            [
                f"({x} {test} (SELECT {item} {rest}))::int",
                f"(SELECT count({item}) {rest})",
                f"(SELECT {item} AS a {rest} ORDER BY {key} + 0 DESC, 1 LIMIT 1)",
                f"(ARRAY(SELECT {item} {rest} ORDER BY {key} + 0, 1))[2]",
            ]
        )

    def table(self, outer: list[str], before: list[str], depth: int) -> tuple[str, list[str], str]:
        kind, name = self.random.random(), self.pick(NAMES)
        if kind < 0.04 and before:
            series = f"LATERAL generate_series(1, least(({self.pick(before)})::int, 3))"
            return series, [name], f" ({name})"
        if kind < 0.08:
            items = f"ARRAY[{self.value(outer, 1)}, 2, 1]"
            return f"unnest({items}) WITH ORDINALITY", [name, "ordinality"], f" ({name})"
        if kind < 0.13:
            step = f"{self.pick(['UNION', 'UNION ALL'])} SELECT n + 1 FROM r WHERE n < 3"
            seed = "VALUES (1), (2)" if self.reads_no_table else "SELECT id FROM u WHERE id < 3"
            query = f"(WITH RECURSIVE r (n) AS ({seed} {step}) SELECT * FROM r)"
            return query, [name], f" ({name})"
        table, names, listed = super().table(outer, before, depth)
        if self.reads_no_table and table in COLUMNS:
            return ROWS[table], names, f" ({', '.join(names)})"
        return table, names, listed

    def tables(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        if self.chance(0.85):
            return super().tables(outer, depth)
        left, names, left_list = self.table(outer, [], depth)
        right, others, right_list = self.table(outer, [], 0)
        kind = self.pick(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        text = f"{left} t{left_list} NATURAL {kind} {right} x{right_list}"
        bare = list(dict.fromkeys(names + others))
        if self.chance(0.3):
            return f"({text}) u", bare + [f"u.{name}" for name in bare]
        return text, bare + [f"t.{name}" for name in names] + [f"x.{name}" for name in others]

    def item(self, scope: list[str], own: list[str]) -> str:
        if self.chance(0.85):
            return super().item(scope, own)
        bounds = ["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW", "1 FOLLOWING"]
        bounds += ["9223372036854775807 FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = self.random.randrange(4)
        frame = f"BETWEEN {bounds[start]} AND {self.pick(bounds[max(start, 1) :])}"
        units = "RANGE" if "807" in frame else self.pick(["RANGE", "GROUPS"])
        x, order = self.value(own, 1), f"ORDER BY {self.pick(own)} + 0 {self.direction()}"
        calls = [f"sum({x})", f"count({x})", f"min({x})", f"bit_xor(({x})::int)"]
        calls += ["rank()", "dense_rank()"]
        partition = f"PARTITION BY {self.pick(own)} " * self.chance(0.3)
        return f"{self.pick(calls)} OVER ({partition}{order} {units} {frame})"

    def direction(self) -> str:
        return self.pick(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])

    def aggregate(self, own: list[str]) -> str:
        x, y = f"{self.pick(own)} + {self.value(own, 1)}", self.pick(own)
        rows = f" FILTER (WHERE {self.pick(own)} > 1)" * self.chance(0.2)
        return self.pick(
            [
                f"count(*){rows}",
                f"{self.pick(['sum', 'count', 'max'])}({self.pick(['', 'DISTINCT '])}{x}){rows}",
                f"bit_xor(DISTINCT ({x})::int){rows}",
                f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {x}){rows}",
                f"(array_agg({y} ORDER BY {x} {self.direction()}, {y}){rows})[1]",
            ]
        )

    def select(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        if self.chance(0.55):
            return super().select(outer, depth)
        forms = [self.combined, self.shared, self.starred, self.grouped, self.in_order]
        query, names = self.pick(forms)(outer, depth)
        if self.chance(0.5):
            every = ", ".join(str(at + 1) for at in range(len(names)))
            key = self.pick([*names, len(names), f"({len(names)})"])
            query += f" ORDER BY {key} {self.direction()}, {every}"
            query += self.pick([" LIMIT 3", " OFFSET 1 LIMIT 3", " LIMIT 0", " OFFSET 1"])
        return query, names

    def combined(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        left, names = super().select(outer, max(depth - 1, 0))
        rows, own = self.tables(outer, 0)
        items = ", ".join(self.value(own, 1) for _ in names)
        operator = self.pick(["UNION", "INTERSECT", "EXCEPT"]) + self.pick(["", " ALL"])
        return f"({left}) {operator} SELECT {items} FROM {rows}", names

    def shared(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        query, names = super().select(outer, max(depth - 1, 0))
        key, name = self.pick(names), self.pick(["w", "x", "t"])
        again = [
            f"{name} LEFT JOIN (SELECT DISTINCT {key} FROM {name}) u USING ({key})",
            f"{name} u WHERE {key} <= (SELECT max({key}) FROM {name} z WHERE z.{key} <> u.{key})",
            name,
        ]
        fence = self.pick(["", "MATERIALIZED "])
        listed = ", ".join(names)
        return f"WITH {name} AS {fence}({query}) SELECT {listed} FROM {self.pick(again)}", names

    def starred(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        table, names, listed = self.table(outer, [], depth)
        items = f"{self.pick(['*', 'z.*'])}, {self.value(names, 1)} AS extra"
        names = [*names, "extra"]
        every = [str(at + 1) for at in range(len(names))]
        key, rest = self.pick(every), f"{items} FROM {table} z{listed}"
        keys = ", ".join(every)
        forms = [
            f"SELECT {rest}",
            f"SELECT {rest} GROUP BY {keys}",
            f"SELECT * FROM (SELECT DISTINCT ON ({key}) {rest} ORDER BY {key}, {keys}) z",
        ]
        return self.pick(forms), names

    def grouped(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        rows, own = self.tables([], depth)
        x, y = (f"{self.pick(own)} + {self.value(own, 1)}" for _ in range(2))
        p, q = self.pick([x, "1"]), self.pick([y, "2"])
        sets = [f"{p}, {q}", f"ROLLUP ({p}, {q})", f"CUBE ({p}, {q})", f"{p}, ROLLUP ({q})"]
        sets += [f"GROUPING SETS (({p}, {q}), ({q}), ())"]
        call = self.aggregate(own)
        last = [self.aggregate(own), f"grouping({x}, {y})", f"sum({call}) OVER (PARTITION BY {x})"]
        names = self.random.sample(NAMES, 4)
        # PostgreSQL 15 sorts by only one of two equal keys, though a set may have left that out.
        may_be_equal = IDLE.sub("", x) == IDLE.sub("", y)
        last[2] = call if may_be_equal else last[2]
        items = zip([x, y, call, self.pick(last)], names, strict=True)
        listed = ", ".join(f"{item} AS {name}" for item, name in items)
        having = f" HAVING {self.aggregate(own)} > 1" * self.chance(0.3)
        query = f"SELECT {listed} FROM {rows} GROUP BY {self.pick(sets)}{having}"
        return f"SELECT * FROM ({query}) z" if may_be_equal else query, names

    def in_order(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        rows, own = self.tables(outer, depth)
        order = f"ORDER BY {self.value(own, 1)} + 0 {self.direction()}, 1"
        source = f"(SELECT {self.value(own, 1)} AS a FROM {rows} {order}) z"
        items = [
            "a, row_number() OVER () AS b",
            "a, lag(a) OVER () AS b",
            "(array_agg(a))[1] AS a, (array_agg(a))[3] AS b",
        ]
        return f"SELECT {self.pick(items)} FROM {source}", ["a", "b"]

    def script(self) -> list[str]:
        if self.chance(0.95):
            return super().script()
        query, _ = self.select([], 1)
        made = self.pick(
            [
                [f"CREATE TABLE w AS {query}", f"INSERT INTO w {query}", "SELECT * FROM w"],
                [f"CREATE TABLE w AS {query}", "INSERT INTO w VALUES (0.75)", "SELECT * FROM w"],
                [f"CREATE VIEW v AS {query}", "SELECT * FROM v"],
            ]
        )
        return ["DROP TABLE IF EXISTS w", "DROP VIEW IF EXISTS v", *made]


class Orders(Statements):
    """Reads rows whose order PostgreSQL keeps, through subqueries, and asks for that order."""

    def source(self) -> str:
        seed = self.pick(["SELECT id FROM u WHERE id = 1", "VALUES (1)"])
        step = f"{self.pick(['UNION', 'UNION ALL'])} SELECT n + 1 FROM r WHERE n < 9"
        zeros = "(VALUES ('-0'::float8), (2), (0), ('-0'), (1)) f (x)"
        return self.pick(
            [
                f"WITH RECURSIVE r (n) AS ({seed} {step}) SELECT n FROM r",
                f"WITH RECURSIVE r (n) AS ({seed} {step}) SELECT 9 - n AS n FROM r",
                f"SELECT n FROM generate_series({self.pick(['1, 9', '11, 0, -2'])}) g (n)",
                "SELECT n FROM unnest(ARRAY[7, 2, NULL, 9, 1, 2, 4]) g (n)",
                f"SELECT (SELECT length(x::text) FROM u ORDER BY id LIMIT 1) AS n FROM {zeros}",
            ]
        )

    def subquery(self) -> str:
        table, test = self.pick(list(COLUMNS)), self.pick(["=", "<", "<>"])
        column = self.pick(["id", "a"])
        rest = f"FROM {table} WHERE {column} {test} {self.pick(['s.n', 's.n', '2'])}"
        forms = [f"(SELECT count(*) {rest})", f"(SELECT id {rest} ORDER BY id LIMIT 1)"]
        forms += [f"(EXISTS (SELECT {rest}))::int", f"(s.n NOT IN (SELECT id {rest}))::int"]
        return self.pick(forms)

    def layer(self, rows: str) -> str:
        """Each has one column `n`, and keeps the order of `rows`."""
        return self.pick(
            [
                f"SELECT n + {self.subquery()} AS n FROM ({rows}) s",
                f"SELECT n FROM ({rows}) s WHERE {self.subquery()} IS DISTINCT FROM 1",
                f"SELECT n FROM ({rows}) s WHERE n <> 3",
                f"SELECT n FROM ({rows}) s LIMIT 6",
                f"SELECT n + coalesce(lag(n) OVER (), 0) AS n FROM ({rows}) s",
                f"SELECT unnest(ARRAY[n + 1, n]) AS n FROM ({rows}) s",
            ]
        )

    def script(self) -> list[str]:
        rows = self.source()
        for _ in range(self.random.randint(0, 3)):
            rows = self.layer(rows)
        items = ["n", "string_agg(n::text, ',') AS n", "n, row_number() OVER ()", "array_agg(n)"]
        return [f"SELECT {self.pick(items)} FROM ({rows}) s {self.pick([IN_ORDER, 'LIMIT 3'])}"]


def is_grouping(seed: int) -> bool:
    return seed >= FIRST_GROUPING_SEED and seed % 4 >= 2


def bracketed(referee: psycopg.Connection, query: str, width: int) -> str:
    names = ", ".join(f"c{at}" for at in range(width))
    with referee.transaction(force_rollback=True):
        referee.execute(f"CREATE VIEW printed ({names}) AS {query}")
        return referee.execute("SELECT pg_get_viewdef('printed')", prepare=False).fetchall()[0][0]


def draw(seed: int) -> list[str]:
    if is_grouping(seed):
        return Groupings(seed).script()
    if seed >= FIRST_ORDER_SEED and seed % 8 == 0:
        return Orders(seed).script()
    is_wide = seed >= FIRST_WIDE_SEED and seed % 4 != 1
    return (MoreClauses if is_wide else Statements)(seed).script()


class Answer(NamedTuple):
    columns: list[tuple[str, int]]
    rows: list[tuple]


def outcome(connection: psycopg.Connection, script: list[str]) -> Answer | str:
    """The answer of the last statement, or the SQLSTATE of the first that fails."""
    try:
        cursor = [connection.execute(statement, prepare=False) for statement in script][-1]
    except psycopg.Error as error:
        return error.sqlstate or "lost"
    rows = cursor.fetchall()
    if not script[-1].endswith(("LIMIT 3", "OFFSET 1", IN_ORDER)):
        rows.sort(key=lambda row: [(it is None, it or 0) for it in row])
    return Answer([(column.name, column.type_code) for column in cursor.description], rows)


def verdict(ours: Answer | str, expected: Answer | str) -> str:
    if isinstance(ours, str) and ours[:2] in ("XX", "lo"):
        return "failed"
    if isinstance(expected, str):
        return "invalid" if isinstance(ours, str) or expected in REFUSALS else "accepted"
    if isinstance(ours, str):
        return "refused" if ours in REFUSALS else "failed"
    if ours.rows != expected.rows:
        return "other rows"
    return "same" if ours.columns == expected.columns else "other columns"


@contextmanager
def engine(folder: Path, **options) -> Iterator[psycopg.Connection]:
    with (
        Cluster(folder, workers=2, memory="512MiB", disk="1GiB", **options) as cluster,
        psycopg.connect(cluster.url, autocommit=True) as connection,
    ):
        connection.execute(TABLES)
        yield connection


@contextmanager
def servers(folder: Path) -> Iterator[list[psycopg.Connection]]:
    postgres = Postgres(timezone="UTC")
    try:
        with (
            engine(folder) as ours,
            psycopg.connect(postgres.url, autocommit=True, options="-c jit=off") as referee,
        ):
            referee.execute(TABLES)
            yield [ours, referee]
    finally:
        postgres.close()


def fuzz(folder: Path, seeds: range, earlier: Path | None = None) -> Iterator[tuple[str, str]]:
    """Each statement's verdict, and what shows it.

    A statement has regressed if we have an error where the `earlier` program is right.
    """
    with (
        servers(folder) as both,
        engine(folder / "earlier", program=earlier) if earlier else nullcontext() as then,
    ):
        for seed in seeds:
            script = draw(seed)
            ours, expected = (outcome(connection, script) for connection in both)
            found = verdict(ours, expected)
            if is_grouping(seed) and expected == "42601" and found == "accepted":
                # PostgreSQL gives no meaning to a chain such as `a = b = c`.
                found = "invalid"
            # It prints an `ESCAPE` as a call of an internal function.
            elif is_grouping(seed) and found == "same" and "ESCAPE" not in script[0]:
                script.append(bracketed(both[1], script[0], len(expected.columns)))
                ours, expected = (outcome(connection, script[1:]) for connection in both)
                found = verdict(ours, expected)
            if then and found in ("refused", "failed"):
                found = "regressed" if verdict(outcome(then, script), expected) == "same" else found
            yield found, f"{seed}: {'; '.join(script)}\n  ours {ours}\n  PostgreSQL {expected}"


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--statements", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--earlier", type=Path, help="a program that must not answer more")
    options, tally = parser.parse_args(), Counter()
    seeds = range(options.seed, options.seed + options.statements)
    with tempfile.TemporaryDirectory(prefix="pivotwell-statements-") as scratch:
        for found, shown in fuzz(Path(scratch), seeds, options.earlier):
            tally[found] += 1
            if found not in ("same", "invalid"):
                print(found, shown, flush=True)
    print(dict(tally))
    return not any(tally[found] for found in (*SILENT, "failed", "regressed"))


if __name__ == "__main__":
    sys.exit(not main())
