"""Draws a schema: tables of very different sizes, in no order, that refer to each other."""

from dataclasses import dataclass
from random import Random

#: At scale 1.
_ROWS = (40, 300, 2_000, 10_000, 30_000, 60_000, 120_000, 200_000, 350_000, 600_000, 1_000_000)
#: A table of up to so many rows is the same at every scale.
_FIXED_ROWS = 2_000
_REFERENCES = 3
#: How often each of `{n}` keys is referred to. A column owns `{salt}` and the next two numbers.
_LAWS = (
    "even(i, {salt}, {n})",
    "even(i, {salt}, {n})",
    "leaning(i, {salt}, {n})",
    "zipf(i, {salt}, {n})",
    "CASE WHEN unit(i, {salt} + 1) < 0.25 THEN 0 ELSE even(i, {salt}, {n}) END",
    "null_for(0.4, i, {salt} + 2, leaning(i, {salt}, {n}))",
)


@dataclass(frozen=True)
class Reference:
    """A column of the table `source` that holds ids of the table `target`."""

    source: int
    column: str
    target: int
    law: str


@dataclass(frozen=True)
class Schema:
    """Each table `t0`, `t1`, … also has an `id`, a group `g`, a value `v`, and three columns to
    filter by, from 0 to 999. `a` is random, `b` repeats it, and `c` follows the id, so its small
    values pick the rows that are referred to most."""

    references: list[Reference]
    rows: tuple[int, ...] = _ROWS

    @staticmethod
    def draw(rng: Random) -> "Schema":
        return Schema(
            [
                Reference(source, f"r{number}", rng.randint(0, source), rng.choice(_LAWS))
                for source in range(len(_ROWS))
                for number in range(_REFERENCES)
            ]
        )

    def _count(self, table: int) -> str:
        return str(rows) if (rows := self.rows[table]) <= _FIXED_ROWS else f"size({rows})"

    def ddl(self) -> str:
        return "\n".join(map(self._table, range(len(self.rows))))

    def _table(self, table: int) -> str:
        count, salt = self._count(table), 100 * table
        own = [it for it in self.references if it.source == table]
        references = [
            f"{it.law.format(salt=salt + 10 * at, n=self._count(it.target))} AS {it.column}"
            for at, it in enumerate(own, start=1)
        ]
        return f"""CREATE TABLE t{table} AS
            SELECT scattered(i, {count}) AS id, {", ".join(references)},
                leaning(i, {salt + 1}, 12)::INT AS g, money(i, {salt + 2}, 500) AS v,
                even(i, {salt + 3}, 1000)::INT AS a, a AS b, (id * 1000 // {count})::INT AS c
            FROM range({count}) AS numbers (i);"""
