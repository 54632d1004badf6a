"""Queries whose parts can come out differently each time, while workers are killed, against DuckDB.

Each has one right answer. One fault must never end a query, and each plan version must be logged.

python -m tests.fuzz.kills --runs 300
python -m tests.fuzz.kills --runs 40 --workers 64 --aggregates --defaults --victims 32
"""

import argparse
import os
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

import duckdb
import psycopg

from harness.client import Client, Result
from harness.cluster import Cluster, wait_until
from harness.scenes import after, attach_queries

#: These hash to one bucket, so that a relay has to divide it.
_NEIGHBOURS = [0, 3184, 8691, 11093, 14868, 14876, 21199, 32837]
_TABLES = {
    "depots": "SELECT i AS k, i % 7 AS g FROM range(1100) t(i)",
    "scans": "SELECT i AS id, i % 1000 AS k FROM range(1000000) t(i)",
    "loads": f"""SELECT i AS id, i * 7919 % 100003 AS v,
        if(i % 5 = 0, {_NEIGHBOURS}[i // 5 % 8 + 1], 50000 + i % 3000) AS k
        FROM range(2000000) t(i)""",
}
_CALLS = "count(*), median(v::float8), count(DISTINCT v), sum(v), sum(DISTINCT v % 1000)"
#: All rows of one hot key reach the second aggregate in one slice, in the order of their arrival.
_SKEWED = "SELECT k, v, max(id) OVER (PARTITION BY CASE WHEN k < 50000 THEN -1 ELSE id END) AS m"
AGGREGATES = [
    f"SELECT k, {_CALLS} FROM loads GROUP BY k",
    f"SELECT {_CALLS} FROM loads",
    f"SELECT k, {_CALLS} FROM ({_SKEWED} FROM loads) w WHERE m >= 0 GROUP BY k",
    f"SELECT k, count(*), sum(v) FROM ({_SKEWED} FROM loads) w WHERE m >= 0 GROUP BY k",
    f"SELECT s.k, {_CALLS} FROM loads l JOIN scans s USING (id) GROUP BY ROLLUP (s.k)",
]
#: Rows that reach the client at once, after which the query cannot start over.
_EARLY = "SELECT -1 FROM depots WHERE k < 5 UNION ALL "
_RARE = "SELECT k FROM scans WHERE random() < 0.00003"
HAZARDS = [
    f"{_EARLY} SELECT count(DISTINCT d.k) FROM depots d {join}"
    for join in [
        "LEFT JOIN scans s ON s.k = d.k AND random() < 0.002",
        "FULL JOIN scans s ON s.k = d.k AND random() < 0.002",
        f"LEFT JOIN ({_RARE}) s ON s.k = d.k",
        f"FULL JOIN ({_RARE}) s ON s.k = d.k + 1000",
    ]
] + [
    f"{_EARLY} SELECT count(*) FROM ({rows} LIMIT {limit}) l WHERE {slowly}"
    for slowly in ["md5(repeat(coalesce(k, 0)::text, 10000000)) <> ''"]
    for rows, limit in [
        ("SELECT k FROM scans WHERE random() < 0.0001", 3),
        ("SELECT d.k FROM depots d LEFT JOIN scans s ON s.k = d.k WHERE random() < 0.0001", 8),
    ]
]
HAZARDS += [
    "SELECT d.k, random() < 2 FROM depots d LEFT JOIN scans s ON s.k = d.k AND s.id % 50 < 2",
    f"""{_EARLY} SELECT count(*) FROM (SELECT id, k FROM scans WHERE random() < 2) s
        JOIN (SELECT k FROM depots WHERE random() < 2 LIMIT 5000) d USING (k)""",
    """WITH c AS (SELECT id FROM scans LIMIT 5000000) (SELECT id FROM c ORDER BY id LIMIT 5)
        UNION ALL SELECT count(*) FROM c JOIN loads USING (id)""",
    """WITH c AS (SELECT k, count(*) AS n FROM scans JOIN depots USING (k) GROUP BY k)
        SELECT k * 500 + unnest(range(500)) FROM (SELECT k FROM depots UNION ALL
        SELECT n FROM (SELECT 5 AS n FROM depots WHERE k + g < 0) nobody
        JOIN (SELECT n FROM c UNION ALL SELECT k FROM c) twice USING (n)) u ORDER BY 1 DESC""",
    """SELECT k, cost FROM (SELECT d.k, 1000000::float8 / count(s.id) AS cost FROM depots d
        LEFT JOIN scans s ON s.k = d.k % 1000 GROUP BY d.k) c
        JOIN depots e USING (k) WHERE e.k < 9""",
    f"""{_EARLY} SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY k) AS n FROM scans) w
        JOIN depots d ON d.k = w.n""",
]


def _settings(rng: Random) -> dict:
    settings = {"pivot_chaos": rng.choice([0, rng.randrange(1, 10**6)])}
    if rng.random() < 0.5:
        settings |= {"sampling": "off", "file_statistics": "off"}
    return settings | {
        "join_strategy": rng.choice(["auto", "auto", "broadcast", "shuffle", "in_place"])
    }


def _fault_of(result: Result, expected: list[tuple]) -> str | None:
    is_ordered = result.sql.endswith("DESC")
    if Counter(result.rows) != Counter(expected) or is_ordered and result.rows != expected:
        return f"{len(result.rows)} rows that are not the {len(expected)} right ones"
    logged = {it.plan_version for it in result.adaptations if it.kind != "spill"}
    if logged != set(range(2, result.record.plan_version + 1)):
        return f"the log has only versions {sorted(logged)} of {result.record.plan_version}"
    return None


def fuzz(folder: Path, options: argparse.Namespace) -> tuple[list[str], Counter]:
    """Returns what went wrong, and how the runs went."""
    found, tally = [], Counter()
    queries = AGGREGATES if options.aggregates else AGGREGATES + HAZARDS
    with Cluster(folder / "cluster", [folder], options.workers, 2, "1GiB", "1GiB") as cluster:
        client, oracle = Client(cluster), duckdb.connect(config={"threads": 2})
        attach_queries(client, folder, 8192, **_TABLES)
        for name, rows in _TABLES.items():
            oracle.execute(f"CREATE TABLE {name} AS {rows}")
        answers = {sql: oracle.execute(sql).fetchall() for sql in queries}
        for seed in range(options.seed, options.seed + options.runs):
            rng = Random(seed)
            sql, settings = rng.choice(queries), {} if options.defaults else _settings(rng)
            victims = rng.sample(cluster.workers, options.victims)
            how = rng.choice([signal.SIGKILL] * 3 + [signal.SIGTERM])
            try:
                healthy = client.run(sql, **settings)
                with after(
                    rng.random() * healthy.seconds,
                    lambda victims=victims, how=how: [os.kill(it.pid, how) for it in victims],
                ):
                    struck = client.run(sql, **settings)
                fault = _fault_of(healthy, answers[sql]) or _fault_of(struck, answers[sql])
                tally["made an attempt again"] += struck.record.attempts_retried > 0
            except psycopg.Error as error:
                fault = f"{error.sqlstate}, {error}"
            found += [f"seed {seed}: {fault}\nwith {settings}: {sql}"] if fault else []
            tally["runs"] += 1
            for victim in victims:
                cluster.restart(victim)
            wait_until(lambda: cluster.active_workers() == options.workers, "all workers")
    return found, tally


def parse(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m tests.fuzz.kills", description=__doc__)
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--victims", type=int, default=1, help="how many are killed at once")
    parser.add_argument("--aggregates", action="store_true", help="runs nothing else")
    parser.add_argument("--defaults", action="store_true", help="changes no setting")
    return parser.parse_args(arguments)


def main() -> int:
    with tempfile.TemporaryDirectory(prefix="pivotwell-kills-") as folder:
        found, tally = fuzz(Path(folder), parse(sys.argv[1:]))
    print(*found, f"{dict(tally)}, {len(found)} failed", sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
