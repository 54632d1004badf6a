"""Random statements that change rows, run here and on PostgreSQL.

Each must fail on both or on neither, count and return the same rows, and leave the same tables.

    scripts/python -m tests.fuzz.changes --seed 1 --scripts 20
"""

import argparse
import contextlib
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

import psycopg

from harness.cluster import Cluster
from harness.postgres import Postgres

#: Each column's type, constants for it, and expressions of its own value.
COLUMNS = {
    "k": ("int", ["0", "1", "2", "3", "'4'", "2.5"], ["({} + 1) % 5", "12 / {}"]),
    "n": ("bigint NOT NULL DEFAULT 7", ["1", "-20", "300"], ["{} + 1", "-{}"]),
    "price": ("numeric(8, 2)", ["1.005", "7", "'3.1'"], ["{} * 1.111"]),
    "exact": ("numeric DEFAULT 1.50", ["1.10", "2", "1e-30", "'NaN'"], ["{} + 0.500"]),
    "note": ("text DEFAULT 'none'", ["''", "'a note of over twelve bytes'", "5"], ["{} || '!'"]),
    "code": ("varchar(4)", ["'ab'", "'abcd  '", "'é '"], ["left({} || 'x', 4)"]),
    "tag": ("char(3)", ["'a'", "'b '", "''"], ["upper({})"]),
    "loose": ("bpchar", ["'a  '", "'b'"], ["{}"]),
    "weight": ("float8", ["'-0'", "0.1", "'Infinity'"], ["{} / 3"]),
    "at": ("timestamp(0)", ["'2025-01-02 03:04:05.6'", "DATE '2024-02-29'"], ["{} + '1.5 s'"]),
    "took": ("interval", ["'1 day'", "'24 hours'"], ["-{}"]),
    "ok": ("boolean", ["true", "'f'"], ["NOT {}"]),
    "doc": ("jsonb", ["'{\"b\": 1.0, \"a\": []}'", "'null'"], ["{}"]),
    "items": ("int[]", ["'{1,NULL}'", "ARRAY[2]", "'{}'"], ["array_append({}, 1)"]),
    "token": ("uuid", ["'00000000-0000-0000-0000-0000000000aB'"], ["{}"]),
}  # fmt: skip
#: `plain` may have an `id` twice. The key `twin` is set only by `INSERT`.
KEYS = {"plain": "", "keyed": ", PRIMARY KEY (id)", "twice": ", PRIMARY KEY (id), UNIQUE (twin)"}
_IDS = 40
#: A stored `varchar` column is described as `text`.
AS_STORED = {1043: 25}


def outcome(connection: psycopg.Connection, sql: str, parameters=None) -> tuple:
    """The tag, the columns and the rows as text, in any order. Or `error` and its SQLSTATE."""
    try:
        cursor = connection.execute(sql, parameters)
    except psycopg.Error as error:
        return "error", error.sqlstate, str(error)
    result = cursor.pgresult
    rows = [
        tuple(result.get_value(row, column) for column in range(result.nfields))
        for row in range(result.ntuples)
    ]
    columns = [
        (it.name, AS_STORED.get(it.type_code, it.type_code)) for it in cursor.description or []
    ]
    return cursor.statusmessage, columns, Counter(rows)


def compare(
    ours: psycopg.Connection, referee: psycopg.Connection, sql: str, parameters=None
) -> tuple:
    got, wanted = (outcome(it, sql, parameters) for it in (ours, referee))
    if wanted[0] == "error":
        assert got[:2] == wanted[:2], f"{sql}\ngave {got}\nnot {wanted}"
    elif got != wanted:
        rows = got[2] if got[0] == "error" else (got[2] - wanted[2], wanted[2] - got[2])
        raise AssertionError(f"{sql}\ngave {got[:2]}\nnot {wanted[:2]}\n{rows}")
    return got


class Statements:
    def __init__(self, seed: int):
        self.rng = random.Random(seed)

    def script(self, length: int) -> Iterator[str]:
        columns = ", ".join(f"{name} {kind}" for name, (kind, *_) in COLUMNS.items())
        for table, keys in KEYS.items():
            yield f"DROP TABLE IF EXISTS {table}"
            yield f"CREATE TABLE {table} (id int, twin int, {columns}{keys})"
        kinds = [self.insert, self.insert, self.update, self.update, self.delete, self.merge]
        for _ in range(length):
            steps = self.rng.choice(
                [[None]] * 6
                + [["BEGIN", None, None, None, end] for end in ("COMMIT", "ROLLBACK")]
                + [["BEGIN", None, "SAVEPOINT s", None, "ROLLBACK TO s", None, "COMMIT"]]
            )
            table = self.rng.choice(list(KEYS))
            for step in steps:
                yield step or self.rng.choice(kinds)(table)
                yield f"SELECT * FROM {table}"
            yield self.read(table)

    def read(self, table: str) -> str:
        return self.rng.choice([
            f"SELECT count(*) FROM {table}",
            f"SELECT min(id), max(id), max(n) FROM {table}",
            f"SELECT * FROM {table} WHERE id = {self.id()}",
            f"SELECT count(*) FROM (SELECT 1 FROM {table} LIMIT 9) x",
            f"SELECT count(*) FROM {table} TABLESAMPLE BERNOULLI (100)",
            "SELECT * FROM keyed ORDER BY id DESC LIMIT 3",
            f"SELECT a.*, b.note FROM {table} a JOIN keyed b ON a.k = b.id",
        ])  # fmt: skip

    def id(self) -> int:
        return self.rng.randrange(_IDS)

    def columns(self) -> list[str]:
        return self.rng.sample(list(COLUMNS), self.rng.choice([1, 2, 4, len(COLUMNS)]))

    def value(self, column: str, tables: Iterable[str] = ()) -> str:
        _, constants, forms = COLUMNS[column]
        choices = [*constants, "DEFAULT", *["NULL"] * (column != "n")]
        choices += [form.format(f"{it}.{column}") for it in tables for form in [*forms, "{}"]] * 2
        return self.rng.choice(choices)

    def assignments(self, *tables: str) -> str:
        pairs = [f"{it} = {self.value(it, tables)}" for it in self.columns()]
        return "SET " + ", ".join(pairs + ["id = t.id"] * (self.rng.random() < 0.2))

    def condition(self, table: str) -> str:
        other, first = self.rng.choice(list(KEYS)), self.id()
        return self.rng.choice([
            f"{table}.id = {first}",
            f"{table}.id BETWEEN {first} AND {first + 9}",
            f"{table}.id % 3 = {first % 3}",
            f"{table}.k IS NULL AND {table}.id > {first}",
            f"({table}.ok OR {table}.tag = 'a')",
            f"{table}.id IN (SELECT k FROM {other})",
            f"NOT EXISTS (SELECT 1 FROM {other} o WHERE o.id = {table}.id + 1)",
            f"{table}.n > (SELECT avg(n) FROM {other})",
        ])  # fmt: skip

    def returning(self, *more: str) -> str:
        lists = [
            "t.*",
            "t.id, t.tag || '.', t.price + 1 AS more",
            "t.exact, t.loose, t.code",
            *more,
        ]
        lists.append("t.id, (SELECT count(*) FROM plain p WHERE p.id < t.k) AS below")
        return self.rng.choice(["", f" RETURNING {self.rng.choice(lists)}"])

    def insert(self, table: str) -> str:
        columns, rule = self.columns(), ""
        ids = self.rng.sample(range(_IDS), self.rng.choice([1, 3, 8]))
        twins = ["NULL"] * len(ids)
        if table != "plain" and self.rng.random() < 0.5:
            where = self.rng.choice(["", f" WHERE {self.condition('t')}"])
            rule = f" ON CONFLICT (id) DO UPDATE {self.assignments('t', 'excluded')}{where}"
        elif self.rng.random() < 0.8:
            rule = " ON CONFLICT DO NOTHING"
            ids, twins = [it // 2 for it in ids], [self.id() // 3 for _ in ids]
        rows = [
            ", ".join([*map(str, key), *map(self.value, columns)])
            for key in zip(ids, twins, strict=True)
        ]
        names = f"id, twin, {', '.join(columns)}"
        source = "VALUES " + ", ".join(f"({row})" for row in rows)
        if self.rng.random() < 0.25:
            source = f"SELECT 1 + {names} FROM twice s WHERE {self.condition('s')} ORDER BY id"
        return f"INSERT INTO {table} AS t ({names}) {source}{rule}{self.returning('*', 'id, n')}"

    def update(self, table: str) -> str:
        where, form = self.condition("t"), self.rng.random()
        if form < 0.3:
            body = f"{self.assignments('t', 's')} FROM keyed s WHERE s.id = t.id / 2 AND {where}"
            return f"UPDATE {table} t {body}{self.returning('*', 's.note, t.note')}"
        if form < 0.45:
            body = f"{self.assignments('t')} FROM plain s WHERE s.k = t.k"
        elif form < 0.55:
            body = f"SET id = {self.id()} WHERE id = {self.id()}"
        elif form < 0.65:
            body = f"SET k = (SELECT max(k) FROM plain p WHERE p.id <= t.id) WHERE {where}"
        else:
            body = self.assignments("t") + self.rng.choice([f" WHERE {where}"] * 4 + [""])
        return f"UPDATE {table} t {body}{self.returning()}"

    def delete(self, table: str) -> str:
        using = self.rng.choice(["WHERE", "WHERE", "USING plain s WHERE s.k = t.k AND"])
        return f"DELETE FROM {table} t {using} {self.condition('t')}{self.returning()}"

    def merge(self, table: str) -> str:
        clauses = []
        for _ in range(self.rng.randint(1, 4)):
            if self.rng.random() < 0.6:
                when, seen = "MATCHED", self.rng.choice("st")
                action = self.rng.choice([f"UPDATE {self.assignments('t', 's')}"] * 2 + ["DELETE"])
            else:
                when, seen, columns = "NOT MATCHED", "s", self.columns()
                values = ", ".join(self.value(it, "s") for it in columns)
                action = f"INSERT (id, {', '.join(columns)}) VALUES (id, {values})"
            action = "DO NOTHING" if self.rng.random() < 0.15 else action
            is_last = not any(it.startswith(f"WHEN {when}") for it in clauses)
            condition = (
                "" if is_last and self.rng.random() < 0.6 else f" AND {self.condition(seen)}"
            )
            clauses.insert(0, f"WHEN {when}{condition} THEN {action}")
        source = self.rng.choice([*KEYS, f"(SELECT * FROM twice x WHERE {self.condition('x')})"])
        return f"MERGE INTO {table} t USING {source} s ON t.id = s.id {' '.join(clauses)}"


#: A statement may have several of these faults, and which it meets first is open.
_OF_ROWS = {"21000", "22012", "23505"}


def run(ours: psycopg.Connection, referee: psycopg.Connection, seed: int, length: int) -> Counter:
    """Returns how many statements of each kind affected rows, and how many had each SQLSTATE."""
    ours.execute(f"SET pivotwell.pivot_chaos = {seed % 2 * seed}")
    seen = Counter()
    for sql in Statements(seed).script(length):
        if sql.startswith("SELECT"):
            compare(ours, referee, sql)
            continue
        print(f"{sql};")
        got, wanted = (outcome(it, sql) for it in (ours, referee))
        if got[0] == wanted[0] == "error":
            assert got[1] == wanted[1] or {got[1], wanted[1]} <= _OF_ROWS, (sql, got, wanted)
            seen[got[1]] += 1
        else:
            assert got == wanted, f"{sql}\ngave {got}\nnot {wanted}"
            seen[got[0].split()[0]] += not got[0].endswith(" 0")
    return seen


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scripts", type=int, default=10)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), workers=3) as cluster,
        contextlib.closing(Postgres()) as postgres,
    ):
        for seed in range(args.seed, args.seed + args.scripts):
            with (
                cluster.connect() as ours,
                psycopg.connect(postgres.url, autocommit=True) as referee,
            ):
                print(seed, dict(run(ours, referee, seed, 100)), file=sys.stderr)


if __name__ == "__main__":
    main()
