"""Compares three ways of choosing what runs first: `python -m benchmarks.openings SUITE SCALE`."""

import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

import psycopg

from harness import datasets
from harness.cluster import Cluster
from harness.database import Database
from harness.statistics import LIES

OPENINGS = {
    "all at once": {"scouts": "off", "hold_back": "off"},
    "hold back": {"scouts": "off"},
    "scout, then hold back": {},
}
REPEATS, LIMIT_SECONDS = 3, 6


def main(suite: str, scale: float) -> None:
    data, queries = datasets.dataset(suite, scale), datasets.queries(suite)
    seconds, moved = defaultdict(list), defaultdict(int)
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(Path(scratch) / "cluster", [data.folder], slots=3) as cluster,
        Database(cluster, data, 12) as database,
    ):
        for lie in ("true", "inverted", "mix_1"):
            database.set_statistics(LIES.get(lie))
            for name, sql in list(queries.items()) * REPEATS:
                for opening, settings in OPENINGS.items():
                    try:
                        result = database.check(
                            sql, timeout_seconds=LIMIT_SECONDS, file_statistics="off", **settings
                        )
                    except psycopg.errors.QueryCanceled:
                        seconds[lie, opening, name].append(LIMIT_SECONDS)
                        continue
                    seconds[lie, opening, name].append(result.seconds)
                    record = result.record
                    moved[lie, opening] += record.bytes_shuffled + record.bytes_broadcast
            for opening in OPENINGS:
                times = {name: median(seconds[lie, opening, name]) for name in queries}
                best = {
                    name: min(median(seconds[lie, other, name]) for other in OPENINGS)
                    for name in queries
                }
                worst, name = max((max(times[n], 0.1) / max(best[n], 0.1), n) for n in queries)
                gigabytes = moved[lie, opening] / REPEATS / 1e9
                print(
                    f"{lie}, {opening}: {sum(times.values()):.2f} s, {gigabytes:.2f} GB moved,"
                    f" worst {worst:.2f}x the best of the three ({name})"
                )


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
