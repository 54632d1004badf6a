"""How much of the workers' processor time a query's profile accounts for.

    scripts/python -m benchmarks.profile_accuracy

It fails if the median of a query's runs misses by more than 9%. Run it on an idle machine.
"""

import argparse
import contextlib
import statistics
import sys
import tempfile
from pathlib import Path
from typing import Any

from harness import datasets, paths
from harness.client import Result
from harness.cluster import Cluster
from harness.database import Database

MOST_MISSED = 0.09
_FORCED_SHUFFLE = {"join_strategy": "shuffle", "adaptive": "off"}
#: Each spends most of its time in another kind of step.
QUERIES = {
    "filter": "SELECT count(*) FROM scans WHERE md5(md5(note)) < '1'",
    "expression": r"""SELECT max(x) FROM (SELECT id, regexp_replace(note, '(.)(.)', '\2\1', 'g')
        AS x FROM scans WHERE id % 100 = 0 OFFSET 0) WHERE id > 5""",
    "fan-out": """SELECT count(*) FROM scans s
        JOIN bands b ON s.zone = b.zone AND s.id % 997 <> b.id""",
    "window": """SELECT max(m) FROM (SELECT stddev(id::float8) OVER (PARTITION BY parcel % 1000
        ORDER BY note, id ROWS 50 PRECEDING) AS m FROM scans WHERE id < 400000)""",
    "distinct": "SELECT zone, count(DISTINCT parcel), count(DISTINCT id) FROM scans GROUP BY zone",
    "shuffle": """SELECT count(*), max(a.note || b.note)
        FROM scans a JOIN scans b ON a.id = b.id + 1""",
}


def _processor_seconds(cluster: Cluster) -> float:
    """Without the threads that tick even when no query runs, and use more the longer it waits."""
    seconds = 0.0
    for worker in cluster.workers:
        seconds += worker.processor_seconds
        for thread in Path(f"/proc/{worker.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (thread / "comm").read_text().strip() in ("tokio-rt-worker", "watchdog"):
                    seconds -= int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def measure(database: Database, name: str) -> tuple[Result, float]:
    """Runs a query, and gives the processor time that the system has counted for the workers."""
    settings: dict[str, Any] = _FORCED_SHUFFLE if name == "shuffle" else {}
    before = _processor_seconds(database.cluster)
    result = database.client.run(QUERIES[name], **settings)
    return result, _processor_seconds(database.cluster) - before


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    repeats = parser.parse_args().repeats
    data, worst = datasets.from_script(paths.ROOT / "tests/tables/profile.sql"), 0.0
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        Cluster(Path(scratch), [data.folder], workers=3, slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        for name in QUERIES:
            runs = (measure(database, name) for _ in range(repeats))
            missed = [1 - result.record.cpu_seconds / seconds for result, seconds in runs]
            median = statistics.median(missed)
            print(f"{name}: missed {median:.1%} ({min(missed):.1%} to {max(missed):.1%})")
            worst = max(worst, abs(median))
    return int(worst > MOST_MISSED)


if __name__ == "__main__":
    sys.exit(main())
