"""What dates, timestamps and intervals cost a worker: its processor time for each row of a table.

`PIVOTWELL` names another program to compare with.
"""

import argparse
import tempfile
from pathlib import Path

from harness.cluster import Cluster

_TABLE = """
CREATE TABLE t WITH (copies = 1) AS
SELECT *, began::text AS written FROM (
    SELECT n, 'nation ' || n % 25 AS name, date '1992-01-01' + (n * 7919 % 2500)::int AS day,
        date '1992-01-01' + (n * 31 % 2500)::int AS due,
        timestamp '2020-01-01' + n * interval '37 seconds' AS began,
        timestamp '2020-01-01' + (n * 37 + n * 7919 % 400000) * interval '1 second' AS ended
    FROM generate_series(1::bigint, {rows}) AS s (n)
) AS made
"""
_QUERIES = [
    "sum(n) FROM t",
    "count(*) FROM t WHERE day > date '1995-01-01' + interval '3' month",
    "name, extract(year FROM day), count(*) FROM t GROUP BY 1, 2",
    "extract(year FROM day), extract(month FROM day), count(*) FROM t GROUP BY 1, 2",
    "date_trunc('month', began), count(*) FROM t GROUP BY 1",
    "count(*) FROM t WHERE day + 5 > due",
    "count(*) FROM t WHERE began + interval '2 days' > ended",
    "count(*) FROM t WHERE ended - began > interval '48 hours'",
    "avg(ended - began) FROM t",
    "max(ended - began) FROM t",
    "count(written::timestamp) FROM t",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--repeats", type=int, default=10)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder) / "cluster", workers=1) as cluster,
        cluster.connect() as connection,
    ):
        connection.execute(_TABLE.format(rows=options.rows))
        (worker,) = cluster.workers
        for query in _QUERIES:
            connection.execute(f"SELECT {query}")
            before = worker.processor_seconds
            for _ in range(options.repeats):
                connection.execute(f"SELECT {query}")
            each = (worker.processor_seconds - before) / options.repeats / options.rows
            print(f"{1e9 * each:6.1f} ns  {query}")


if __name__ == "__main__":
    main()
