"""What names and rights cost as the catalog grows by analysts, each with ten relations.

scripts/python -m benchmarks.many_analysts --analysts 600
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import psycopg

from harness.cluster import Cluster

VIEWS_EACH = 9
ROUND = {
    "CREATE VIEW": "CREATE VIEW extra AS SELECT x FROM t",
    "first SELECT after it": "SELECT x FROM v0",
    "SELECT": "SELECT x FROM v0",
    "INSERT": "INSERT INTO t VALUES (1)",
    "list tables": "SELECT tablename FROM pg_tables",
    "GRANT": "GRANT SELECT ON extra TO PUBLIC",
    "DROP VIEW": "DROP VIEW extra",
}


def add_analyst(admin: psycopg.Connection, name: str) -> None:
    views = "".join(f"CREATE VIEW v{n} AS SELECT x FROM t;" for n in range(VIEWS_EACH))
    admin.execute(
        f"""CREATE USER {name}; CREATE SCHEMA AUTHORIZATION {name}; GRANT analysts TO {name};
            SET LOCAL ROLE {name}; CREATE TABLE t (x int); {views}""".encode()
    )


def measure(analyst: psycopg.Connection) -> str:
    seconds: dict[str, list[float]] = {label: [] for label in ROUND}
    for _ in range(21):
        for label, sql in ROUND.items():
            began = time.perf_counter()
            analyst.execute(sql.encode(), prepare=False)
            seconds[label].append(time.perf_counter() - began)
    return ", ".join(f"{it} {statistics.median(seconds[it]) * 1000:.1f}" for it in ROUND)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--analysts", type=int, default=600)
    count = parser.parse_args().analysts
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), workers=2) as cluster,
        cluster.connect() as admin,
    ):
        admin.execute("CREATE USER boss SUPERUSER PASSWORD 'boss'; CREATE ROLE analysts")
        for number in range(1, count + 1):
            add_analyst(admin, f"a{number}")
            if number in (1, count // 10, count // 3, count):
                admin.execute("ALTER USER a1 PASSWORD 'a1'")
                with cluster.connect(user="a1", password="a1") as analyst:
                    print(f"{number} analysts, medians in ms: {measure(analyst)}", flush=True)


if __name__ == "__main__":
    main()
