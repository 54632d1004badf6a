"""Uses untyped parameters beside several types of text, and has PostgreSQL referee the rows.

    scripts/python -m tests.fuzz.untyped_texts --statements 20000 --seed 1

Each parameter is used several times, in any clause and in nested expressions. Its value has a
trailing space, so the rows show which type it took. An answer must be PostgreSQL's, or a refusal.
"""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random

import psycopg

from tests.fuzz.statements import REFUSALS, servers

COLUMNS = "c char(4), v varchar(4), x text, n name"
TABLES = f"""CREATE TABLE spaced (id int, {COLUMNS});
    INSERT INTO spaced VALUES (1, 'a', 'a ', 'a ', 'a '), (2, 'a', 'a', 'a', 'a'),
        (3, 'b', 'a ', 'b', 'a'), (4, 'a', 'b', 'b', 'b');
    CREATE TABLE changed (id int PRIMARY KEY, {COLUMNS});
    CREATE TABLE filled ({COLUMNS})"""
CHANGES = [
    "UPDATE changed SET {} = ?, {} = @ WHERE ! RETURNING *",
    "UPDATE changed SET {} = ? RETURNING *, !",
    "DELETE FROM changed WHERE ! RETURNING id, !",
    "INSERT INTO changed (id, {}) VALUES (1, ?) ON CONFLICT (id) DO UPDATE SET {} = ? "
    "WHERE changed.# = ? RETURNING *, changed.# = ?",
]
AMBIGUOUS = "42P08"


class Statements:
    def __init__(self, seed: int):
        self.random = Random(seed)
        self.pick = self.random.choice
        self.count = self.pick([1, 1, 2])
        self.depth = self.pick([0, 0, 1])

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def fill(self, form: str, depth: int) -> str:
        """`@` stands for a text, `#` for a column, `?` for a parameter and `!` for a condition."""
        makers = {
            "@": lambda: self.text(depth),
            "#": lambda: self.pick("cccvvxn"),
            "?": lambda: f"${self.random.randint(1, self.count)}",
            "!": lambda: f"({self.condition(depth)})",
        }
        return "".join(makers[it]() if it in makers else it for it in form)

    def text(self, depth: int) -> str:
        if depth <= 0 or self.chance(0.6):
            return self.fill(self.pick(["?", "?", "?", "#", "#", "#", "'z'"]), 0)
        forms = [
            "coalesce(@, @)",
            "nullif(@, @)",
            "greatest(@, @)",
            "CASE WHEN id < 3 THEN @ ELSE @ END",
            "CASE WHEN ! THEN @ END",
            "(ARRAY[@, @])[1 + id % 2]",
            "lower(@)",
            "(@ || @)",
            "trim(LEADING @ FROM @)",
            "(SELECT @)",
            f"(@)::{self.pick(['text', 'varchar', 'bpchar', 'char(3)'])}",
        ]
        return self.fill(self.pick(forms), depth - 1)

    def condition(self, depth: int) -> str:
        if depth < 0 or self.chance(0.6):
            return self.fill(self.pick(["# = ?", "? = #", "# < ?"]), 0)
        forms = [
            "@ = @",
            "@ IS DISTINCT FROM @",
            "@ IN (@)",
            "@ IN (@, @)",
            "@ NOT IN (@, @, @)",
            "@ BETWEEN @ AND @",
            "@ = ANY (ARRAY[@, @])",
            "@ >= ALL (ARRAY[@, @])",
            "@ IN (SELECT # FROM spaced)",
            "@ = ANY (SELECT @ FROM spaced UNION SELECT @ FROM spaced)",
            "@ IN (VALUES (@), (@))",
            "(@, @) = (@, @)",
            "(@, 1) IN ((@, 1), (@, 1))",
            "CASE @ WHEN @ THEN true WHEN @ THEN false END",
            "@ LIKE @",
            "@ IS NULL",
            "position(@ IN @) = 1",
            "octet_length(@) = 2",
            "length(@) = 2",
            "array_position(ARRAY[#], @) = 1",
            "cardinality(array_remove(ARRAY[#], @)) = 1",
            "@ = ANY (array_append(ARRAY[#], @))",
        ]
        nested = [
            "! OR !",
            "@ IN (SELECT # FROM spaced WHERE !)",
            "position(!::text IN !::text) = 1",
        ]
        if self.chance(0.15):
            return self.fill(self.pick(nested), depth - 1)
        return self.fill(self.pick(forms), depth)

    def maybe(self, clause: str, share: float = 0.3) -> str:
        return clause if self.chance(share) else ""

    def window(self) -> str:
        return self.pick(["(PARTITION BY !)", "(ORDER BY !)", "(PARTITION BY ! ORDER BY !)"])

    def select(self) -> str:
        maybe = self.maybe
        source = self.pick(
            ["spaced"] * 6
            + [
                "(SELECT * FROM spaced WHERE ! OR id > 1) spaced",
                "spaced LEFT JOIN (SELECT 1 AS one) o ON !",
                "spaced, LATERAL (SELECT ! AS one) o",
            ]
        )
        source += maybe(" WHERE ! OR id > 2")
        if self.chance(0.3):
            key = self.fill("!", self.depth)
            items = "count(*)" + maybe(f", {key}", 0.15)
            items += maybe(", array_agg(id ORDER BY !, id) FILTER (WHERE !)")
            having = maybe(" HAVING bool_or(!)", 0.6)
            order = maybe(" ORDER BY bool_or(!)")
            return f"SELECT {items} FROM {source} GROUP BY {key}{having}{order}"
        if self.chance(0.15):
            return f"SELECT DISTINCT ON (!) 1{maybe(', ! OR true', 0.7)} FROM {source}"
        named = maybe(f" WINDOW w AS {self.window()}", 0.2)
        items = "id" + maybe(f", count(*) OVER {self.window()}") + maybe(", !", 0.6) + maybe(", !")
        items += maybe(", count(*) OVER w", 0.8 * bool(named))
        return f"SELECT {items} FROM {source}{named}{maybe(' ORDER BY !, id LIMIT 2')}"

    def statement(self) -> str:
        columns = ", ".join(self.random.sample("cvxn", 2))
        forms = [
            *[self.select()] * 8,
            f"WITH w AS ({self.select()}) SELECT id, ! FROM spaced",
            "WITH w AS (SELECT ! AS k FROM spaced), u AS (SELECT ! FROM spaced) "
            + self.pick(["SELECT k, ! FROM w, spaced", "SELECT *, ! FROM u, spaced"]),
            "SELECT id, ! FROM spaced UNION ALL SELECT id, ! FROM spaced",
            "SELECT k = 'a', ! FROM (SELECT @ FROM spaced UNION ALL SELECT @ FROM spaced "
            "UNION ALL SELECT @ FROM spaced) z (k), spaced",
            self.pick(
                [
                    f"INSERT INTO filled ({columns}) VALUES (?, 'k'), ('k', ?)",
                    f"INSERT INTO filled ({columns}) VALUES (?, ?), (?, lower(?))",
                    f"INSERT INTO filled ({columns}) SELECT ?, # FROM spaced WHERE !",
                ]
            ),
            self.pick(CHANGES).format(*columns.split(", ")),
        ]
        return self.fill(self.pick(forms), self.depth)


def inferred_types(connection: psycopg.Connection, sql: str) -> list[int]:
    connection.pgconn.prepare(b"", sql.encode())
    described = connection.pgconn.describe_prepared(b"")
    return [described.param_type(at) for at in range(described.nparams)]


def outcome(
    connection: psycopg.Connection, sql: str, types: list[int] | None, is_described: bool
) -> list[tuple] | str:
    """The printed rows that the statement yields or stores, or its SQLSTATE."""
    link, values = connection.pgconn, [b"a "] * (2 if "$2" in sql else int("$1" in sql))
    steps = [lambda: link.prepare(b"", sql.encode(), types)]
    steps += [lambda: link.describe_prepared(b"")] * is_described
    steps += [lambda: link.exec_prepared(b"", values)]
    if " changed " in sql:
        connection.execute("TRUNCATE changed; INSERT INTO changed SELECT * FROM spaced")
    elif sql.startswith("INSERT"):
        connection.execute("TRUNCATE filled")
        steps += [lambda: link.exec_(b"SELECT * FROM filled")]
    for step in steps:
        result = step()
        if result.error_message:
            return (result.error_field(ord("C")) or b"lost").decode()
    columns = range(result.nfields)
    rows = [tuple(result.get_value(row, at) for at in columns) for row in range(result.ntuples)]
    return sorted(rows, key=repr)


def fuzz(folder: Path, seeds: range) -> Iterator[tuple[str, str]]:
    """Each statement's verdict, and what shows it."""
    with servers(folder) as both:
        for connection in both:
            connection.execute(TABLES)
        for seed in seeds:
            sql = Statements(seed).statement()
            # Declaring PostgreSQL's types tells a fault of inference from one of comparing.
            types = inferred_types(both[1], sql) if seed % 5 == 0 else None
            ours, expected = (outcome(it, sql, types, seed % 2 == 0) for it in both)
            if isinstance(expected, str):
                found = "invalid"
            elif ours == expected:
                found = "same"
            elif ours == AMBIGUOUS:
                found = "ambiguous"
            else:
                found = "refused" if ours in REFUSALS else "differs"
            yield found, f"{seed}: {sql}\n  ours {ours}\n  PostgreSQL {expected}"


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--statements", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    options, tally = parser.parse_args(), Counter()
    seeds = range(options.seed, options.seed + options.statements)
    with tempfile.TemporaryDirectory(prefix="pivotwell-untyped-") as scratch:
        for found, shown in fuzz(Path(scratch), seeds):
            tally[found] += 1
            if found not in ("same", "invalid"):
                print(found, shown, flush=True)
    print(dict(tally))
    return not tally["differs"]


if __name__ == "__main__":
    sys.exit(not main())
