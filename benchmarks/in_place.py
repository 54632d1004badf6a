"""Joins of stored freight tables that are more or less in order, beside the same joins shuffled.

Each line gives the medians of a query's seconds, its workers' processor seconds, and on the test
bed the bytes that workers sent for each row of `scans`. Every answer must equal the shuffled one,
and be the same at every disorder. The variants take turns.
"""

import argparse
import tempfile
from pathlib import Path
from statistics import median

from harness import datasets
from harness.client import Client, Result
from harness.cluster import Cluster
from harness.statistics import Statistics, inverted
from harness.testbed import Machine, Shape, TestBed

_THREE_TABLES = """
    SELECT s.service, count(*), sum(i.amount), max(c.scanned_at)
    FROM scans c
    JOIN shipments s ON s.shipment_id = c.shipment_id
    JOIN invoices i ON i.shipment_id = s.shipment_id
    GROUP BY s.service ORDER BY s.service
"""
_FREIGHT_JOINS = ("01", "03", "09", "19", "20")
_TABLES = (
    *("carriers", "customers", "depots", "invoices", "lanes", "payments"),
    *("scans", "shipments", "vehicles"),
)
_VARIANTS = {
    "shuffled": {"join_strategy": "shuffle", "adaptive": "off"},
    "planned": {},
    "misled": {"file_statistics": "off"},
}
#: A result, and the bytes that workers sent for each row of `scans`.
_Run = tuple[Result, float]


def _machines(cluster: Cluster) -> list[Machine]:
    return list(cluster.machines.values()) if isinstance(cluster, TestBed) else []


def _sent_bytes(cluster: Cluster) -> float:
    return sum(machine.counts()["sent_bytes"] for machine in _machines(cluster))


def _summary(runs: list[_Run]) -> str:
    results = [result for result, _ in runs]
    seconds, records = [it.seconds for it in results], [it.record for it in results]
    moved = max(it.bytes_shuffled + it.bytes_broadcast for it in records)
    repeated = median(it.discarded_cpu_seconds / it.cpu_seconds for it in records)
    return (
        f"{median(seconds):6.2f} s (worst {max(seconds):.2f}),"
        f" processor {median(it.cpu_seconds for it in records):6.2f} s, repeated {repeated:.1%},"
        f" sent {median(sent for _, sent in runs):5.2f} B, exchanged {moved / 1e6:7.1f} MB,"
        f" {' '.join(pivot.kind for pivot in results[-1].adaptations)}"
    )


def _measure(cluster: Cluster, options: argparse.Namespace) -> None:
    client = Client(cluster)
    queries = {"three_tables": _THREE_TABLES} | datasets.queries("freight")
    queries = {name: sql for name, sql in queries.items() if name.startswith(tuple(options.only))}
    answers: dict[str, list[tuple[object, ...]]] = {}
    for disorder in options.disorder:
        for machine in _machines(cluster):
            machine.cap(None, None)
        for table in _TABLES:
            source = f"freight('{table}', {options.scale:g}, 1, {disorder:g})"
            client.execute(f"DROP TABLE IF EXISTS {table}")
            client.execute(f"CREATE TABLE {table} AS SELECT * FROM {source}")
        statistics = Statistics(client, _TABLES)
        for machine in _machines(cluster):
            machine.cap()
        for name, sql in queries.items():
            runs: dict[str, list[_Run]] = {variant: [] for variant in options.variants}
            for variant in options.variants * options.repeats:
                statistics.set(inverted if variant == "misled" else None)
                before = _sent_bytes(cluster)
                result = client.run(sql, 600, **_VARIANTS[variant])
                sent = (_sent_bytes(cluster) - before) / statistics.row_counts["scans"]
                assert result.rows == answers.setdefault(name, result.rows), name
                runs[variant].append((result, sent))
            for variant, own in runs.items():
                print(
                    f"disorder {disorder:<4g} {variant:8} {name[:22]:22}", _summary(own), flush=True
                )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.in_place", description=__doc__)
    Shape().add_flags(parser)
    parser.add_argument("--local", action="store_true", help="plain processes, with no caps")
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--disorder", type=float, nargs="+", default=[0, 0.01, 0.1, 1])
    parser.add_argument("--only", nargs="+", default=["three", *_FREIGHT_JOINS], metavar="QUERY")
    parser.add_argument("--variants", nargs="+", choices=_VARIANTS, default=list(_VARIANTS))
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder, shape = Path(scratch), Shape.from_flags(options)
        local = Cluster(folder, workers=shape.workers, slots=1, memory=shape.memory)
        with local if options.local else TestBed(folder, shape) as cluster:
            _measure(cluster, options)


if __name__ == "__main__":
    main()
