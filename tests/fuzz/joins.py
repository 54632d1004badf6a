"""Random joins on ranges, bands, overlaps and alternatives, and lookups, compared with PostgreSQL.

    python -m tests.fuzz.joins --queries 2000 --rows 300 --seed 7

The tables have NULLs, NaNs, infinities, ties, empty ranges and one frequent key.
"""

import argparse
import contextlib
import random
import sys
import tempfile
from pathlib import Path

import psycopg

from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.fuzz.conditions import _answer

#: For each pair of columns: a value made of the number `#`, some rare values, and a short distance.
_TYPES = {
    "i": ("#::int", [], "3"),
    "f": ("(# / 2.0)::float8", ["NaN", "Infinity", "-Infinity", "-0"], "1.5"),
    "n": ("(# / 4.0)::numeric(12, 2)", [], "0.75"),
    "w": ("(# * 1.5)::numeric(38, 20)", [], "3"),
    "p": ("(# || '.50')::numeric", [], "2"),
    "d": ("DATE '2024-02-27' + #::int", [], "3"),
    "t": ("TIMESTAMP '2024-02-27' + # * INTERVAL '1 hour'", [], "INTERVAL '3 hours'"),
    "s": ("'a long enough text ' || (# + 50)", [""], None),
}
# `{a}` and `{b}` are the start of a column's name, and `{o}` and `{p}` are inequalities.
_TESTS = """{a}0 {o} {b}0; {b}1 {o} {a}0; {a}0 BETWEEN {b}0 AND {b}1; {b}0 BETWEEN {a}0 AND {a}1;
    {a}0 < {b}1 AND {b}0 <= {a}1; {a}0 NOT BETWEEN {b}0 AND {b}1; {a}0 IN ({b}0, {b}1);
    {a}0 >= {b}0 AND ({b}1 IS NULL OR {a}0 < {b}1); {a}0 = {b}0 OR {a}1 = {b}1;
    {a}0 = {b}0 OR {a}0 IS NULL AND {b}0 IS NULL; {b}0 IS NULL OR {a}0 = {b}0; {a}0 <> {b}0;
    ({a}0, {a}1) {o} ({b}0, {b}1); greatest({a}0, {b}0) < least({a}1, {b}1);
    {a}0 = {b}1 OR {a}1 {o} {b}0 AND {a}0 {p} {b}0; (a.id + b.id) % 97 = 0; a.i0 {o} b.n1;
    (a.t0, a.t1) OVERLAPS (b.t0, b.t1); abs(extract(epoch FROM a.t0 - b.t1)) <= 7200;
    abs(a.f0 - b.f0) {o} 1; abs(a.i0 - b.n0) < 2; a.d0 {o} b.t0;
    CASE WHEN b.i0 <> 0 THEN a.i0 {o} b.i1 / b.i0 END"""
_BANDS = "{a}0 BETWEEN {b}0 - {e} AND {b}0 + {e}; {a}0 - {b}0 {o} {e}; {a}0 + {e} {o} {b}1"
_PAIRS = "SELECT count(*), sum(a.id * 7 + b.id * b.id), sum(a.id), sum(b.id) FROM a "
_QUERIES = [
    *(_PAIRS + kind + " JOIN b ON {on}" for kind in ("INNER", "LEFT", "RIGHT")),
    _PAIRS + "FULL JOIN b ON a.k = b.k AND {on}",
    "SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE {on})",
    "SELECT id FROM b WHERE NOT EXISTS (SELECT FROM a WHERE {on})",
    "SELECT id, EXISTS (SELECT FROM a WHERE {on}) FROM b",
    _PAIRS + "LEFT JOIN LATERAL (SELECT * FROM b WHERE {on} ORDER BY {by}, id LIMIT 1) b ON true",
    _PAIRS + "JOIN LATERAL (SELECT id FROM b WHERE {on} ORDER BY {by}, id LIMIT 1) b ON b.id > 9",
    "SELECT id, (SELECT id FROM a WHERE {on} ORDER BY {by}, id DESC LIMIT 1) FROM b",
    "SELECT id, (SELECT max({c}) FROM b WHERE {on}) > {c} FROM a",
    "SELECT id, (SELECT min(i0) FROM a WHERE {on}) FROM b",
    _PAIRS + "LEFT JOIN LATERAL (SELECT id - a.id id FROM b WHERE {on} {first}) b ON true",
    _PAIRS + "JOIN LATERAL (SELECT a.id + 99 / id id FROM b WHERE {on} {first}) b ON b.id > 9",
    "SELECT id, (SELECT coalesce(a.i0, b.id) FROM a WHERE {on} ORDER BY {by}, id LIMIT 1) FROM b",
]


def _table(chance: random.Random, name: str, rows: int) -> str:
    def drawn(values: int) -> str:
        return f"(id::bigint * id * {chance.randrange(10**5)} % 100003 % {values})"

    columns = [f"nullif(greatest({drawn(12)}, 5), 11) AS k"]
    for column, (value, rare, _) in _TYPES.items():
        start = f"({drawn(60)} - 20)"
        for end, number in enumerate([start, f"({start} + {drawn(9)} - 2)"]):
            odd = " ".join(f"WHEN {at + 1} THEN '{it}'" for at, it in enumerate(rare))
            usual = value.replace("#", number)
            columns.append(
                f"CASE {drawn(20)} WHEN 0 THEN NULL {odd} ELSE {usual} END {column}{end}"
            )
    return (
        f"CREATE TABLE {name} AS SELECT id, {', '.join(columns)} FROM generate_series(1, {rows}) id"
    )


def _query(chance: random.Random) -> str:
    tests = ["a.k = b.k"] * chance.randint(0, 1)
    for _ in range(chance.choice([1, 1, 2, 3])):
        column, (_, _, distance) = chance.choice(list(_TYPES.items()))
        form = chance.choice((_BANDS if distance and chance.random() < 0.2 else _TESTS).split(";"))
        o, p = chance.choices(["<", "<=", ">", ">="], k=2)
        test = form.strip().format(a=f"a.{column}", b=f"b.{column}", o=o, p=p, e=distance)
        tests.append(f"({test})")
    key = chance.choice([column, chance.choice(list(_TYPES))]) + "0"
    order = key + chance.choice(["", " DESC", " DESC NULLS LAST"])
    first = f"ORDER BY {order}, b.id LIMIT 1"
    return chance.choice(_QUERIES).format(on=" AND ".join(tests), by=order, c=key, first=first)


def compare(folder: Path, seed: int, count: int, rows: int) -> tuple[int, list[str]]:
    """How many queries PostgreSQL answered, and those that we answer otherwise, shortest first."""
    chance, answered, wrong = random.Random(seed), 0, []
    with (
        Cluster(folder / "cluster", [folder], workers=2, slots=1) as cluster,
        contextlib.closing(Postgres(timezone="UTC", jit="off")) as postgres,
        psycopg.connect(postgres.url, autocommit=True) as judge,
        cluster.connect() as ours,
    ):
        for sql in (_table(chance, "a", rows), _table(chance, "b", rows * 2 // 3)):
            judge.execute(sql)
            ours.execute(sql)
        for _ in range(count):
            sql, chaos = _query(chance), chance.choice([0, chance.randrange(1, 10**6)])
            strategy = chance.choice(["auto", "broadcast", "shuffle", "in_place"])
            settings = (
                f"SET pivotwell.pivot_chaos = {chaos}; SET pivotwell.join_strategy = {strategy}"
            )
            ours.execute(settings)
            if isinstance(expected := _answer(judge, sql), list):
                answered += 1
                if (got := _answer(ours, sql)) != expected:
                    wrong.append(f"{settings}; {sql} -- {str(got)[:200]}")
    return answered, sorted(wrong, key=len)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queries", type=int, default=2000)
    parser.add_argument("--rows", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pivotwell-joins-") as scratch:
        answered, wrong = compare(Path(scratch), options.seed, options.queries, options.rows)
    print(*wrong[:20], f"{answered} queries, {len(wrong)} wrong", sep="\n")
    sys.exit(bool(wrong))
