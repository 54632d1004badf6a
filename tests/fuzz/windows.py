"""Random windows on the smallest worker, where wide partitions spill, against PostgreSQL.

python -m tests.fuzz.windows --queries 500
"""

import argparse
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from random import Random

import psycopg

from harness.cluster import Cluster
from harness.postgres import Postgres

#: With `_PAD` bytes in each, half of them do not fit.
_ROWS, _PAD = 9000, 6000
#: A key's type and values, and the offsets of its ranges.
_KEYS = [
    ("bigint", "i / {peers}", ["0", "3", "500"]),
    ("numeric(20,2)", "i / {peers} / 4.0", ["0.25", "7"]),
    ("float8", "i / {peers} - 40", ["0.5", "30"]),
    ("date", "date '2020-01-01' + i / {peers}", ["interval '7 days'", "interval '1 month'"]),
]
_CALLS = ["count(*)", "count(v)", "sum(v)", "min(v)", "max(v)", "bit_xor(v)", "bool_and(v > 0)"]
_CALLS += ["first_value(k)", "last_value(k)", "nth_value(k, 3)", "sum(v) FILTER (WHERE i % 3 = 0)"]
_BOUNDS = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING"]
_BOUNDS += ["UNBOUNDED FOLLOWING"]


def _call(rng: Random, window: str, offsets: list[str]) -> str:
    if rng.random() < 0.15:
        return f"{rng.choice(['rank()', 'dense_rank()', 'cume_dist()'])} OVER ({window})"
    if rng.random() < 0.15:
        call = rng.choice(["row_number()", "ntile(7)", "lag(v, 2)", "lead(v, 900, -1)"])
        return f"{call} OVER ({window}, i)"
    units = rng.choice(["RANGE", "RANGE", "GROUPS", "ROWS"])
    offsets = offsets if units == "RANGE" else ["0", "2", "40"]
    start = rng.randrange(4)
    bounds = (_BOUNDS[at].format(rng.choice(offsets)) for at in (start, rng.randint(start or 1, 4)))
    order = f"{window}, i" if units == "ROWS" else window
    return f"{rng.choice(_CALLS)} OVER ({order} {units} BETWEEN {' AND '.join(bounds)})"


def random_query(rng: Random) -> str:
    """Its `{pad}` is how wide its rows are, which changes no answer."""
    kind, key, offsets = rng.choice(_KEYS)
    key = key.format(peers=rng.choice([1, 7, 2000]))
    rows = f"""
        SELECT i, (CASE WHEN i % {rng.choice([2, 6, 1000])} > 0 THEN {key} END)::{kind} AS k,
            nullif(i % 5, 0) AS v, repeat('x', {{pad}}) || i::text AS pad
        FROM generate_series(1, {_ROWS}) g(i)"""
    window = rng.choice(["", "", "PARTITION BY i % 9 = 0 "]) + "ORDER BY k"
    window += rng.choice(["", " DESC"]) + rng.choice(["", " NULLS FIRST", " NULLS LAST"])
    calls = ", ".join(f"{_call(rng, window, offsets)} AS w{at}" for at in range(3))
    return f"SELECT i, ascii(pad), w0, w1, w2 FROM (SELECT i, pad, {calls} FROM ({rows}) t) w"


def fuzz(folder: Path, seeds: Iterable[int]) -> list[str]:
    """Returns what went wrong."""
    postgres, found = Postgres(timezone="UTC"), []
    try:
        with (
            Cluster(folder / "cluster", workers=1, memory="192MiB") as cluster,
            cluster.connect() as ours,
            psycopg.connect(postgres.url, autocommit=True) as referee,
        ):
            for seed in seeds:
                sql = random_query(Random(seed))
                expected = sorted(referee.execute(sql.format(pad=1)).fetchall())
                try:
                    if sorted(ours.execute(sql.format(pad=_PAD)).fetchall()) != expected:
                        found.append(f"seed {seed} has other rows: {sql}")
                except psycopg.Error as error:
                    found.append(f"seed {seed} failed with {error.sqlstate}, {error}: {sql}")
    finally:
        postgres.close()
    return found


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.fuzz.windows", description=__doc__)
    parser.add_argument("--queries", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pivotwell-windows-") as folder:
        found = fuzz(Path(folder), range(options.seed, options.seed + options.queries))
    print(*found, f"{options.queries} queries, {len(found)} failed", sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
