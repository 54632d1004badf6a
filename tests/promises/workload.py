"""The tables, the queries, and their right answers as DuckDB gives them.

A row is known by the hash of its CSV line, whichever protocol brought it.
"""

import hashlib
import random
import re
from collections.abc import Iterable
from pathlib import Path

import duckdb
import numpy as np

#: Each has the columns id, k, g, v and pad. Its `k` names an `id` of the next table.
SIZES = {"scans": 200_000, "ships": 60_000, "custs": 4_000, "depots": 50}
NAMES = list(SIZES)
#: A view of it is all that one user may read. It hides the rows whose `g` is 13, and others.
SHOWN = (
    "SELECT a.id, a.k, a.g, a.v, b.g AS region FROM {ships} a JOIN {custs} b ON a.k = b.id "
    "WHERE a.g + b.g * 0 <> 13 AND b.v < 900"
)
PLAIN = {name: name for name in NAMES}
PLAIN["shown"] = f"({SHOWN.format_map(PLAIN)})"
JOINS = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]


def line(row: Iterable) -> bytes:
    return ",".join(["" if it is None else str(it) for it in row]).encode()


def hashes(lines: Iterable[bytes]) -> np.ndarray:
    digests = [hashlib.blake2b(it, digest_size=8).digest() for it in lines]
    return np.frombuffer(b"".join(digests), dtype=np.uint64)


def digest(rows: np.ndarray) -> dict:
    """How many rows there are, and sums that depend on their multiset and on their order."""
    places = np.arange(1, 2 * len(rows), 2, dtype=np.uint64)
    return {"count": len(rows), "bag": int(rows.sum()), "order": int((rows * places).sum())}


def sizes(scale: int) -> dict[str, int]:
    return {name: rows if name == "depots" else rows * scale for name, rows in SIZES.items()}


def make_tables(folder: Path, seed: int, sizes: dict[str, int]) -> duckdb.DuckDBPyConnection:
    """Keys are skewed, sometimes NULL, and sometimes name nothing."""
    oracle = duckdb.connect(config={"threads": 2})
    for (name, rows), parents in zip(sizes.items(), [*list(sizes.values())[1:], 9], strict=True):
        oracle.execute(f"""
            CREATE TABLE {name} AS SELECT id,
                CASE WHEN a % 29 = 0 THEN NULL WHEN id > 0.9 * {rows} AND a % 3 > 0 THEN 7
                     ELSE floor(pow(b % 100003 / 100003, 2) * {parents} * 1.1)::BIGINT END AS k,
                (a // 64 % 50)::BIGINT AS g, (b // 64 % 1000)::BIGINT AS v, md5(id::TEXT) AS pad
            FROM (SELECT range AS id, hash(range, {seed}, '{name}') AS a,
                         hash(hash(range + {seed}), '{name}') AS b FROM range({rows}))""")
        (folder / name).mkdir(parents=True)
        step = max(rows // 8, 2000)
        for start in range(0, rows, step):
            oracle.execute(f"""
                COPY (FROM {name} WHERE id >= {start} AND id < {start + step} ORDER BY id)
                TO '{folder / name / f"{start}.parquet"}' (ROW_GROUP_SIZE 4096)""")
    return oracle


def _side(rng: random.Random, name: str) -> str:
    condition = rng.choice(["", "", "v < 500", "g % 7 <> 3", "v % 10 = g % 10", "id % 97 = 5"])
    return f"(SELECT * FROM {{{name}}} WHERE {condition})" if condition else f"{{{name}}}"


def _join(rng: random.Random, shape: str) -> tuple[str, int, list[str]]:
    """A query with its tables in braces, how many columns it has, and its first two inputs."""
    at = rng.choice([0, 0, 1])
    a, b, c = (_side(rng, name) for name in NAMES[at : at + 3])
    on = "a.k = b.id" + rng.choice(["", "", " AND a.v <> b.v", " AND a.g + b.g > 30"])
    one, other, negation = rng.choice(JOINS), rng.choice(JOINS), rng.choice(["", "NOT"])
    pair = f"FROM {a} a {one} {b} b ON {on}"
    triple = f"{pair} {other} {c} c ON b.k = c.id"
    operation = rng.choice(["UNION ALL", "EXCEPT ALL", "INTERSECT ALL", "UNION"])
    fat = "(SELECT id, k, repeat(pad, 16) AS fat FROM {scans})"
    key = rng.choice(["a.g % 8", "a.g", "a.v", "b.id"])
    measure = rng.choice(["(2 * median(a.v::FLOAT8))::BIGINT", "count(DISTINCT a.id % 5000)"])
    # It divides by zero if it meets a hidden row.
    probe = "(1000 / (s.g - 13) + s.v) IS NOT NULL"
    shapes = {
        "pair": (f"SELECT a.id, b.id AS b, a.v + b.v {pair}", 3),
        "wide": (f"SELECT a.id, b.id AS b, repeat(a.pad, 8), b.pad {pair}", 4),
        "triple": (f"SELECT a.id, b.id AS b, c.id AS c, c.v {triple}", 4),
        "semi": (f"SELECT a.id, a.v FROM {a} a WHERE {negation} EXISTS "
                 f"(SELECT 1 FROM {b} b WHERE {on})", 2),
        "semi_build": (f"SELECT b.id, b.pad FROM {b} b WHERE {negation} EXISTS "
                       f"(SELECT 1 FROM {a} a WHERE {on})", 2),
        "not_in": (f"SELECT a.id FROM {a} a WHERE a.k NOT IN (SELECT id FROM {b} b)", 1),
        "mark": (f"SELECT a.id, (a.k IN (SELECT id FROM {b} b))::INT FROM {a} a", 2),
        "grouped": (f"SELECT b.id, c.g, count(*), sum(a.v), count(DISTINCT a.g) AS n {triple} "
                    "GROUP BY 1, 2", 5),
        "ranked": (f"SELECT a.id, rank() OVER (PARTITION BY b.g ORDER BY a.v) {pair}", 2),
        "many": (f"SELECT a.id, b.id AS b FROM {{ships}} a {one} {{custs}} b "
                 "ON a.v = b.v AND a.g % 5 = b.g % 5", 2),
        "twice": (f"SELECT a.id, b.id AS b FROM {a} a {one} {b} b "
                  "ON a.k = b.id AND a.k % 50 = b.g", 2),
        "cycle": (f"SELECT a.id, c.id AS c FROM {a} a, {b} b, {c} c "
                  "WHERE a.k = b.id AND b.k = c.id AND c.g % 4 = a.g % 4", 2),
        "sets": (f"SELECT a.k, b.g {pair} {operation} SELECT id, g FROM {b} x", 2),
        "scalar": (f"SELECT b.id, (SELECT count(*) FROM {a} a WHERE {on}) FROM {b} b", 2),
        "median": (f"SELECT {key}, count(*), sum(a.v), {measure} AS m {pair} GROUP BY 1", 4),
        "distinct": (f"SELECT DISTINCT a.v, b.g % 7 AS g {pair}", 2),
        "total": (f"SELECT count(*) AS n, sum(a.id), count(DISTINCT a.k), {measure} AS m "
                  f"{pair}", 4),
        # The window leaves nearly all rows with one slice, whose output is then very large.
        "lopsided": (f"SELECT k, count(*), sum(v), {measure} AS m FROM (SELECT id, g % 8 AS k, "
                     "v + count(v) OVER (PARTITION BY CASE WHEN id % 101 = 0 THEN id ELSE 0 END) "
                     "AS v FROM {scans}) a GROUP BY k", 4),
        "viewed": (f"SELECT s.id, s.region FROM {{shown}} s WHERE {probe}", 2),
        "viewed_twice": (f"SELECT s.id, t.id AS t FROM {{shown}} s {one} {{shown}} t "
                         f"ON s.k = t.id AND {probe.replace('IS NOT NULL', '> -5000')}", 2),
        # These two outgrow a worker, so broadcasts are refused and sorts spill.
        "spilling": ("SELECT a.id, rank() OVER (PARTITION BY b.g % 2 ORDER BY repeat(a.pad, 24)) "
                     "FROM {scans} a LEFT JOIN {ships} b ON a.k = b.id", 2),
        "heavy": (f"SELECT a.id, b.id AS b FROM {fat} a {one} {fat} b "
                  "ON a.id = b.k * 3 AND a.fat <> b.fat", 2),
        "volatile": (f"SELECT a.id, b.id AS b, floor(random())::INT, repeat(a.pad, 8) {pair}", 4),
        # Whatever is drawn, each row meets one depot. Its rows cannot be computed again.
        "random": (f"SELECT x.id, b.id AS b FROM (SELECT id, k, floor(random() * 50)::BIGINT AS r "
                   f"FROM {a} a) x JOIN {{depots}} d ON x.r = d.id {one} {b} b ON x.k = b.id", 2),
    }  # fmt: skip
    return *shapes[shape], [a, b]


#: Each picks one `id` of each `k`, and may pick another the next time.
PICKS = [
    "SELECT any_value(id) AS pick FROM {scans} GROUP BY k",
    "SELECT (array_agg(id))[1] AS pick FROM {scans} GROUP BY k",
    "SELECT DISTINCT ON (k) id AS pick FROM {scans}",
    "SELECT id AS pick FROM (SELECT id, row_number() OVER (PARTITION BY k ORDER BY g % 2) AS n "
    "FROM {scans}) t WHERE n = 1",
]
SHAPES = """pair pair pair pair wide wide triple triple triple triple semi semi semi_build
semi_build not_in mark grouped grouped ranked many many twice cycle sets sets scalar random
random volatile spilling heavy heavy median distinct total lopsided viewed viewed viewed_twice"""
AGGREGATES = "median median median distinct total total lopsided lopsided grouped sets " * 2
#: For many workers and larger tables. These neither grow with the square nor stay with one worker.
SPREAD = """pair pair pair wide triple triple triple semi semi_build not_in mark grouped grouped
ranked twice cycle sets scalar random volatile heavy median median median distinct total total
lopsided viewed"""
SPILLING = "spilling spilling heavy heavy heavy wide median " * 2
#: Each turns an integer into another type, and keeps it equal to just what it equalled.
#: Most of them write one value in several ways, by the `id` of its row.
DISGUISES = [
    "round({x}::NUMERIC / 4, (2 + {id} % 3)::INT)",
    "({x}::NUMERIC * 1e40 + round(0::NUMERIC, ({id} % 3)::INT))",
    "({x} / 4.0)::NUMERIC(20, 2)",
    "CASE WHEN {id} % 2 = 0 THEN ({x} - 7)::FLOAT8 ELSE -((7 - {x})::FLOAT8) END",
    "{x} * CASE WHEN {id} % 2 = 0 THEN INTERVAL '1 day' ELSE INTERVAL '24 hours' END",
    "({x}::TEXT || repeat('.0', ({id} % 2)::INT))::JSONB",
    "({x}::TEXT || repeat(' ', ({id} % 3)::INT))::CHAR(12)",
    "CASE WHEN {x} IS NOT NULL THEN ARRAY[{x}, NULL] END",
    "md5({x}::TEXT)::UUID",
    "to_timestamp({x})",
]


def disguised(sql: str, rng: random.Random) -> str:
    """A query with the same answer, whose keys are of other types and whose sums are numerics."""

    def keys(found: re.Match) -> str:
        form = rng.choice(DISGUISES)
        return re.sub(r"(\w)\.\w+", lambda it: form.format(x=it[0], id=f"{it[1]}.id"), found[0])

    sql = re.sub(
        r"\b\w\.k = \w\.id|(?<=DISTINCT )\w\.\w(?=\))|(?<=PARTITION BY )b\.g(?= O)", keys, sql
    )
    return sql.replace("sum(a.v)", "(sum(a.v::NUMERIC / 8) * 8)::BIGINT")


def make_queries(
    oracle: duckdb.DuckDBPyConnection,
    seed: int,
    folder: Path,
    shapes: str,
    scale: int,
    disguise: bool,
) -> list[dict]:
    """Saves as `N.npy` all the rows from which the answer of query N may be taken.

    An answer that grows with `scale` is thinned out again, by a condition on its first columns.
    """
    rng, queries = random.Random(seed), []

    def answer(sql: str) -> list[tuple]:
        # DuckDB tries every pair of rows in an outer join, unless each side has a term to itself.
        sql = sql.replace("a.g + b.g > 30", "a.g > 30 - b.g")
        return oracle.execute(sql.format_map(PLAIN)).fetchall()

    def add(sql: str, whole: str, ordered=False, limit=None) -> None:
        sql = disguised(sql, rng) if disguise else sql
        rows = hashes(map(line, answer(whole)))
        np.save(folder / f"{len(queries)}.npy", rows)
        limited = limit is not None and limit < len(rows)
        queries.append(
            {
                "sql": sql,
                "ordered": ordered,
                "limited": limited,
                "unrepeatable": limit is not None or "random()" in sql,
                **digest(rows),
                "count": limit if limited else len(rows),
            }
        )

    for shape in shapes.split():
        sql, columns, sides = _join(rng, shape)
        if scale > 1 and shape not in ("median", "distinct", "total", "lopsided"):
            names = ", ".join(f"c{n}" for n in range(columns))
            share = "coalesce(c0, 0)" + " + coalesce(c1, 0)" * (
                columns > 1 and shape != "semi_build"
            )
            sql = f"SELECT * FROM ({sql}) t({names}) WHERE ({share}) % {scale} = 0"
        joined = sql
        keys = [f"{n + 1} {rng.choice(['ASC', 'DESC'])} NULLS LAST" for n in range(columns)]
        form = rng.random()
        if form < 0.25:
            sql += f" ORDER BY {', '.join(keys)}" + rng.choice(["", " LIMIT 30000 OFFSET 70"])
        if form > 0.85:
            limit = rng.choice([10, 5000, 90_000])
            add(f"{sql} LIMIT {limit}", sql, limit=limit)
        else:
            add(sql, sql, ordered=form < 0.25)
        if scale == 1 and shape in ("pair", "wide", "ranked", "semi", "semi_build"):
            counts = [f"SELECT count(*), count(k) FROM {it.format_map(PLAIN)} t" for it in sides]
            queries[-1]["sides"] = [n for sql in counts for n in oracle.execute(sql).fetchone()]
            queries[-1]["joined"] = len(answer(joined))
    for pick in rng.sample(PICKS, 2):
        sql = (
            f"SELECT s.id, repeat(s.pad, 8) FROM ({pick}) x JOIN {{scans}} y ON x.pick = y.id "
            "JOIN {scans} s ON s.k = y.k"
        ) + f" WHERE s.id % {scale} = 0" * (scale > 1)
        add(sql, sql)
        queries[-1]["unrepeatable"] = True
    rejoined = (
        "SELECT y.id, y.v FROM (SELECT id FROM {scans} LIMIT 120000) x JOIN {scans} y USING (id)"
    )
    add(rejoined, "SELECT id, v FROM {scans}", limit=120_000)
    return queries


def make_sources(oracle: duckdb.DuckDBPyConnection, seed: int, scale: int) -> list[dict]:
    """Queries of `id` and `v` for writes to take their rows from, and the sums of those rows."""
    rng = random.Random(seed)
    texts = [
        f"SELECT coalesce(a.id, -1) AS id, coalesce(b.v, -1) AS v FROM {_side(rng, 'scans')} a "
        f"{join} {{ships}} b ON a.k = b.id WHERE coalesce(a.id, b.id) % {one_in} = 0"
        for join in JOINS
        for one_in in (3 * scale, 40 * scale)
    ]
    texts += [
        "SELECT x.id, x.v FROM (SELECT id, v, floor(random() * 50)::BIGINT AS r FROM {ships}) x "
        "JOIN {depots} d ON x.r = d.id",
        "SELECT x.id - y.id + 1 AS id, 1 AS v FROM (SELECT id FROM {scans} LIMIT 9000) x "
        "JOIN {scans} y ON x.id = y.id",
        "SELECT * FROM (VALUES (1, 2), (3, 4), (5, 6)) t(id, v)",
        "SELECT id, v FROM {custs}",
    ]
    sums = "SELECT count(*), sum(id), sum(id * v) FROM ({}) t"
    return [
        {"sql": sql, "sums": list(oracle.execute(sums.format(sql.format_map(PLAIN))).fetchone())}
        for sql in texts
    ]
