"""Joins on ranges and lookups, against DuckDB's loaded tables in DuckDB's best spelling.

    python -m benchmarks.ranges --rows 2000000 --memory 4GiB

`events` has that many rows and `rates` a tenth. One key holds a tenth of each.
"""

import argparse
import tempfile
import time
from pathlib import Path

import duckdb

from harness.cluster import Cluster

PAIRS = "SELECT count(*), sum(r.id) FROM events e"
KEY = "e.k = r.k AND"
AS_OF = f"{PAIRS} ASOF LEFT JOIN rates r ON {KEY} e.t >= r.lo"
BAND = f"{PAIRS} JOIN rates r ON e.t > r.lo - 20 AND e.t < r.lo + 20"
#: Our spelling, and DuckDB's if that is another.
QUERIES: dict[str, list[str]] = {
    "range": [f"{PAIRS} JOIN rates r ON e.t >= r.lo AND e.t < r.hi"],
    "key and range": [f"{PAIRS} LEFT JOIN rates r ON {KEY} e.t >= r.lo AND e.t < r.hi"],
    "overlap": [f"{PAIRS} JOIN rates r ON e.t + 30 > r.lo AND e.t < r.hi"],
    "band by abs": [f"{PAIRS} JOIN rates r ON abs(e.t - r.lo) < 20", BAND],
    "as of": [AS_OF],
    "as of, no key": [AS_OF.replace(KEY, "")],
    "lateral": [
        f"""{PAIRS} LEFT JOIN LATERAL (SELECT id FROM rates r WHERE {KEY} e.t >= r.lo
            ORDER BY lo DESC LIMIT 1) r ON true""",
        AS_OF,
    ],
    "last event by max": [
        f"SELECT sum((SELECT max(t) FROM events e WHERE {KEY} e.t <= r.lo)) FROM rates r",
        f"SELECT sum(t) FROM rates r ASOF LEFT JOIN events e ON {KEY} e.t <= r.lo",
    ],
    "not exists": [
        """SELECT count(*) FROM events e
            WHERE NOT EXISTS (SELECT 1 FROM rates r WHERE e.t >= r.lo AND e.t < r.hi)""",
        """SELECT count(*) FROM events e
            LEFT JOIN rates r ON e.t >= r.lo AND e.t < r.hi WHERE r.id IS NULL""",
    ],
    "or": [
        f"{PAIRS} JOIN rates r ON e.t = r.lo OR e.id = r.id",
        """SELECT count(*), sum(id) FROM (SELECT r.id FROM events e JOIN rates r ON e.t = r.lo
            UNION ALL SELECT r.id FROM events e JOIN rates r ON e.id = r.id AND e.t <> r.lo)""",
    ],
}


def tables(rows: int) -> list[str]:
    key = f"CASE WHEN i % 10 = 0 THEN 0 ELSE i * 7919 % {rows // 200 + 1} END AS k"
    start = f"i * 1000003 % {rows // 10} * 100"
    return [
        f"""CREATE TABLE events AS SELECT i AS id, {key}, i * 2654435761 % {rows * 10} AS t
            FROM generate_series(1::bigint, {rows}) s (i)""",
        f"""CREATE TABLE rates AS SELECT i AS id, {key}, {start} AS lo, {start} + i % 199 AS hi
            FROM generate_series(1::bigint, {rows // 10}) s (i)""",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--alone", action="store_true", help="without DuckDB, so unchecked")
    options = parser.parse_args()
    peer = duckdb.connect(config={"threads": 12})
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-ranges-") as scratch,
        Cluster(Path(scratch), workers=4, slots=3, memory=options.memory) as cluster,
        cluster.connect() as ours,
    ):
        for sql in tables(options.rows):
            ours.execute(sql.encode())
            if not options.alone:
                peer.execute(sql)
        print("| Query | Ours, seconds | DuckDB |\n|---|---|---|")
        for name, spellings in QUERIES.items():
            own, other = [], []
            for _ in range(options.runs):
                began = time.perf_counter()
                answer = ours.execute(spellings[0].encode()).fetchall()
                own.append(time.perf_counter() - began)
                if not options.alone:
                    assert peer.execute(spellings[-1]).fetchall() == answer, name
                    other.append(time.perf_counter() - began - own[-1])
            spans = [f"{min(it):.3f} to {max(it):.3f}" if it else "" for it in (own, other)]
            print(f"| {name} | {spans[0]} | {spans[1]} |", flush=True)


if __name__ == "__main__":
    main()
