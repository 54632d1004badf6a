"""Random queries. Only the outermost `ORDER BY` may leave ties, so each has one set of answers."""

import contextlib
import itertools
import math
import re
from dataclasses import replace
from random import Random

from tests.fuzz import scalars as exprs
from tests.fuzz.tables import Column, Kind, Relation

_MOST_JOINED_ROWS = 3000
_JOIN_TYPES = ["JOIN"] * 4 + ["LEFT JOIN"] * 2 + ["RIGHT JOIN", "FULL JOIN"]
_SET_OPERATIONS = ["UNION ALL"] * 2 + [
    "UNION",
    "INTERSECT",
    "EXCEPT",
    "INTERSECT ALL",
    "EXCEPT ALL",
]


def random_query(rng: Random, tables: list[Relation], volatile: bool = False) -> str:
    """A `volatile` one also has calls of `random()` and limits, which drop no row."""
    while True:
        with contextlib.suppress(_TooLarge):
            return _Writer(rng, tables, volatile).statement()


class _TooLarge(Exception):
    """No keys can keep a join small."""


class _Writer:
    def __init__(self, rng: Random, tables: list[Relation], volatile: bool):
        self.rng = rng
        self.volatile = volatile
        self.tables = list(tables)
        self.aliases = (f"r{number}" for number in itertools.count())

    def chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def hazard(self, probability: float) -> bool:
        return self.volatile and self.chance(probability)

    def statement(self) -> str:
        sql = ""
        if self.hazard(0.3) or self.chance(0.12):
            shared = self.query(self.rng.randint(1, 2), depth=1)
            limit = " LIMIT 100000000" if self.hazard(0.5) else ""
            sql = f"WITH shared AS ({shared.sql}{limit})\n"
            self.tables += [replace(shared, sql="shared")] * len(self.tables)
        query = self.query(self.rng.choice([2, 2, 2, 3, 3, 3, 4, 4, 5, 6]), depth=0)
        sql += query.sql
        if self.chance(0.3):
            keys = self.rng.sample(query.columns, self.rng.randint(1, len(query.columns)))
            sql += self.order_by(keys)
        if self.chance(0.12):
            sql += self.limit()
        return sql

    def order_by(self, keys: list[Column]) -> str:
        return f"\nORDER BY {', '.join(key.sql + exprs.direction(self.rng) for key in keys)}"

    def limit(self) -> str:
        offset = f" OFFSET {self.rng.randint(1, 9)}" if self.chance(0.3) else ""
        return f" LIMIT {self.rng.choice([0, 1, 1, 3, 3, 10, 10, 50, 200])}{offset}"

    def query(self, tables: int, depth: int) -> Relation:
        """A query over this many tables. Its columns are named c0, c1 and so on."""
        source = self.joins(tables, depth)
        shape = self.rng.choices([self.plain, self.grouped, self.windowed], [6, 3, 1])[0]
        query = shape(source, self.where(source, depth))
        if self.chance(0.1):
            other = self.joins(self.rng.randint(1, 2), depth + 1)
            outputs = [exprs.column_of(self.rng, other.columns, c.kind) for c in query.columns]
            branch = _select(outputs, other, self.where(other, depth + 1))
            sql = f"({query.sql})\n{self.rng.choice(_SET_OPERATIONS)}\n({branch.sql})"
            query = Relation(sql, query.columns, query.rows + branch.rows)
        return query

    def plain(self, source: Relation, where: str) -> Relation:
        outputs = self.scalars(source, self.rng.randint(2, 5))
        if self.chance(0.1):
            outputs.append(Column(self.subquery_test(source), Kind.BOOLEAN))
        if self.chance(0.06):
            outputs.append(self.scalar_subquery(source))
        return _select(outputs, source, where, distinct=self.chance(0.12))

    def grouped(self, source: Relation, where: str) -> Relation:
        keys = self.rng.sample(source.columns, min(len(source.columns), self.rng.randint(0, 2)))
        calls = [exprs.aggregate(self.rng, source.columns) for _ in range(self.rng.randint(1, 3))]
        if keys:
            grouping = self.rng.choices(["{}", "ROLLUP ({})", "CUBE ({})"], [10, 1, 1])[0]
            where += "\nGROUP BY " + grouping.format(", ".join(key.sql for key in keys))
        if self.chance(0.15):
            where += f" HAVING {exprs.predicate(self.rng, calls)}"
        return _select(keys + calls, source, where)

    def windowed(self, source: Relation, where: str) -> Relation:
        calls = [exprs.window(self.rng, source.columns) for _ in range(self.rng.randint(1, 2))]
        return _select(self.scalars(source, 2) + calls, source, where)

    def scalars(self, source: Relation, count: int) -> list[Column]:
        return [exprs.scalar(self.rng, source.columns) for _ in range(count)]

    def where(self, source: Relation, depth: int) -> str:
        count = self.rng.choice([0, 0, 0, 0, 0, 1, 1, 2])
        conjuncts = [exprs.predicate(self.rng, source.columns) for _ in range(count)]
        while self.chance(0.3 / (1 + depth)):
            test = self.subquery_test(source)
            if self.chance(0.25):
                test = f"({test} OR {exprs.predicate(self.rng, source.columns)})"
            conjuncts.append(test)
        if depth < 2 and self.hazard(0.2):
            conjuncts.append("random() < 2")
        return _where(conjuncts)

    def joins(self, tables: int, depth: int) -> Relation:
        if tables == 1:
            return self.leaf(depth)
        on_right = self.rng.randint(1, tables - 1) if self.chance(0.3) else 1
        left, right = self.joins(tables - on_right, depth), self.joins(on_right, depth)
        columns = left.columns + right.columns
        right_sql = f"({right.sql})" if on_right > 1 else right.sql
        rows = max(left.rows, 1) * max(right.rows, 1)
        conjuncts = []
        if rows > _MOST_JOINED_ROWS or self.chance(0.88):
            conjuncts, rows = self.keys(left, right)
        elif self.chance(0.3):
            return Relation(f"{left.sql}\n  CROSS JOIN {right_sql}", columns, rows)
        if not conjuncts or self.chance(0.2):
            conjuncts.append(exprs.comparison(self.rng, left.columns, right.columns))
        if self.chance(0.12):
            conjuncts.append(exprs.predicate(self.rng, columns))
        if depth < 2 and self.hazard(0.3):
            conjuncts.append("random() < 2")
        sql = (
            f"{left.sql}\n  {self.rng.choice(_JOIN_TYPES)} {right_sql} ON {' AND '.join(conjuncts)}"
        )
        return Relation(sql, columns, max(rows, left.rows, right.rows))

    def keys(self, left: Relation, right: Relation) -> tuple[list[str], float]:
        """Equalities, enough of them to keep the join small, and the rows that they let through."""
        candidates = exprs.pairs(left.columns, right.columns)
        keys, rows = [], left.rows * right.rows
        while candidates and (not keys or rows > _MOST_JOINED_ROWS or self.chance(0.08)):
            selective = [pair for pair in candidates if rows * _share(*pair) <= _MOST_JOINED_ROWS]
            a, b = self.rng.choice(selective if selective and self.chance(0.8) else candidates)
            candidates.remove((a, b))
            keys.append(exprs.equality(self.rng, a, b))
            # A second key may well follow from the first.
            rows *= _share(a, b) ** (1 / len(keys))
        if rows > _MOST_JOINED_ROWS or len(keys) > 3:
            raise _TooLarge
        return keys, rows

    def leaf(self, depth: int) -> Relation:
        if depth < 2 and self.chance(0.14):
            leaf = self.query(self.rng.randint(1, 2), depth + 1)
            top = self.order_by(leaf.columns) + self.limit() if self.chance(0.15) else ""
            leaf = replace(leaf, sql=f"({leaf.sql}{top})")
        else:
            leaf = self.rng.choice(self.tables)
        alias = next(self.aliases)
        columns = [replace(column, sql=f"{alias}.{column.sql}") for column in leaf.columns]
        return Relation(f"{leaf.sql} AS {alias}", columns, leaf.rows)

    def subquery_test(self, outer: Relation) -> str:
        """A semi, anti, mark or null-aware join, or a comparison with a scalar subquery."""
        negation = self.rng.choice(["", "NOT "])
        match self.rng.choices(["exists", "in", "scalar"], [3, 3, 1])[0]:
            case "exists":
                return f"({negation}EXISTS (SELECT 1 FROM {self.subquery_body(outer, 0.95).sql}))"
            case "in":
                inner = self.subquery_body(outer, 0.25)
                tested = self.rng.choice(outer.columns)
                member = exprs.column_of(self.rng, inner.columns, tested.kind)
                return f"({tested.sql} {negation}IN (SELECT {member.sql} FROM {inner.sql}))"
            case _:
                subquery = self.scalar_subquery(outer)
                tested = exprs.column_of(self.rng, outer.columns, subquery.kind)
                return f"({tested.sql} {self.rng.choice(exprs.COMPARISONS)} {subquery.sql})"

    def scalar_subquery(self, outer: Relation) -> Column:
        inner = self.subquery_body(outer, 0.6)
        call = exprs.aggregate(self.rng, inner.columns)
        return Column(f"(SELECT {call.sql} FROM {inner.sql})", call.kind)

    def subquery_body(self, outer: Relation, odds_of_correlation: float) -> Relation:
        correlated = self.chance(odds_of_correlation)
        inner = self.joins(self.rng.choice([1, 1, 1, 2]), depth=2)
        # DuckDB cannot plan every correlated subquery that holds an outer join.
        while correlated and re.search("(LEFT|RIGHT|FULL) JOIN|shared", inner.sql):
            inner = self.joins(1, depth=2)
        conjuncts = [exprs.predicate(self.rng, inner.columns)] if self.chance(0.4) else []
        if correlated and (pairs := exprs.pairs(inner.columns, outer.columns)):
            for a, b in self.rng.choices(pairs, k=self.rng.choice([1, 1, 1, 1, 2])):
                conjuncts.append(exprs.equality(self.rng, a, b))
            if self.chance(0.2):
                conjuncts.append(exprs.comparison(self.rng, inner.columns, outer.columns))
        return replace(inner, sql=inner.sql + _where(conjuncts))


def _share(a: Column, b: Column) -> float:
    """At most this share of all pairs of rows agree on the two columns."""
    return math.sqrt(a.collision * b.collision)


def _where(conjuncts: list[str]) -> str:
    return f"\nWHERE {' AND '.join(conjuncts)}" if conjuncts else ""


def _select(outputs: list[Column], source: Relation, rest: str, distinct: bool = False) -> Relation:
    items = ", ".join(f"{output.sql} AS c{i}" for i, output in enumerate(outputs))
    sql = f"SELECT {'DISTINCT ' * distinct}{items}\nFROM {source.sql}{rest}"
    return Relation(sql, [replace(c, sql=f"c{i}") for i, c in enumerate(outputs)], source.rows)
