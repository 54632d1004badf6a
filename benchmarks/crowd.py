"""The freight joins on many worker processes of one machine, against a few.

The machine's cores stay the same, so all that a crowd adds is overhead. Beside the times are the
counts that would show something growing with the square of the workers. Every answer is checked.
"""

import argparse
import csv
import os
import statistics
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from harness import datasets
from harness.cluster import Cluster, Node
from harness.database import Database

_IDLE_SECONDS = 2


@dataclass
class Measured:
    workers: int
    seconds: dict[str, list[float]] = field(default_factory=dict)
    retried: int = 0
    most_connections: int = 0
    idle_cores: float = 0
    #: Of the last repeat: the workers' processor time, and the coordinator's.
    processor_seconds: tuple[float, float] = (0, 0)

    def median(self, query: str) -> float:
        return statistics.median(self.seconds[query])

    @property
    def total(self) -> float:
        return sum(map(self.median, self.seconds))


def processor_seconds(nodes: list[Node]) -> float:
    return sum(node.processor_seconds for node in nodes)


def connections(workers: list[Node]) -> int:
    """The established connections that end at a worker's port."""
    ports = {f"{int(worker.address.rpartition(':')[2]):04X}" for worker in workers}
    sockets = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return sum(socket[3] == "01" and socket[1][-4:] in ports for socket in sockets)


def measure(workers: int, options: argparse.Namespace) -> Measured:
    data, measured = datasets.dataset("freight", options.scale), Measured(workers)
    queries = {n: sql for n, sql in datasets.queries("freight").items() if n[:2] in options.queries}
    slots = max(1, options.cores // workers)
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), [data.folder], workers, slots, "2GiB", "2GiB") as cluster,
        Database(cluster, data, oracle_threads=options.cores) as database,
    ):
        before = processor_seconds(cluster.nodes)
        time.sleep(_IDLE_SECONDS)
        measured.idle_cores = (processor_seconds(cluster.nodes) - before) / _IDLE_SECONDS
        for _ in range(options.repeats):
            groups = (cluster.workers, [cluster.coordinator])
            before = [processor_seconds(group) for group in groups]
            for name, sql in queries.items():
                result = database.check(sql)
                measured.seconds.setdefault(name, []).append(result.seconds)
                measured.retried += result.record.attempts_retried
            spent = zip(map(processor_seconds, groups), before, strict=True)
            measured.processor_seconds = tuple(after - start for after, start in spent)
            measured.most_connections = max(measured.most_connections, connections(cluster.workers))
    return measured


def summary(measured: Measured, few: Measured) -> str:
    worst = max(measured.seconds, key=lambda query: measured.median(query) / few.median(query))
    rounds = ", ".join(f"{sum(each):.1f}" for each in zip(*measured.seconds.values(), strict=True))
    return (
        f"{measured.workers} workers: {measured.total:.1f} s, {measured.total / few.total:.2f}x "
        f"(rounds {rounds}; worst {worst} {measured.median(worst) / few.median(worst):.1f}x). "
        f"Processor a round: workers {measured.processor_seconds[0]:.0f} s, coordinator "
        f"{measured.processor_seconds[1]:.1f} s. Idle: {measured.idle_cores:.2f} cores. "
        f"{measured.most_connections} connections, {measured.retried} attempts retried."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[16, 1000])
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--queries", nargs="+", default=[f"{n:02}" for n in range(100)])
    parser.add_argument("--csv", type=Path, help="where to keep every run's seconds")
    options = parser.parse_args()
    results = [measure(workers, options) for workers in options.workers]
    if options.csv:
        with options.csv.open("w", newline="") as file:
            csv.writer(file).writerows(
                (result.workers, query, *(f"{each:.3f}" for each in seconds))
                for result in results
                for query, seconds in result.seconds.items()
            )
    print("\n".join(summary(result, results[0]) for result in results))


if __name__ == "__main__":
    main()
