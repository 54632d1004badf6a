"""What a fault adds to a query of a few seconds, for each kind of fault apart.

Each faulted run is paired with an undisturbed one just before it. A kill or a pause strikes a
random worker at a random moment, and a slow worker is slow throughout. Every answer is checked.
"""

import argparse
import contextlib
import random
import statistics
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

from tabulate import tabulate

from benchmarks import local
from harness import datasets
from harness.client import Client
from harness.cluster import Cluster, Node, wait_until
from harness.database import Database

_PAUSE_SECONDS = 30
_SLOWDOWN = 10


class Pair(NamedTuple):
    usual_seconds: float
    faulted_seconds: float
    attempts_retried: int


@contextlib.contextmanager
def _after(seconds: float, action: Callable[[], None]) -> Iterator[None]:
    timer = threading.Timer(seconds, action)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()


@contextlib.contextmanager
def killed(cluster: Cluster, worker: Node, at_seconds: float) -> Iterator[None]:
    with _after(at_seconds, worker.kill):
        yield
    cluster.restart(worker)


@contextlib.contextmanager
def paused(cluster: Cluster, worker: Node, at_seconds: float) -> Iterator[None]:
    """What is left of the pause when the query ends could not have mattered, and is cut short."""
    with _after(at_seconds, worker.pause), _after(at_seconds + _PAUSE_SECONDS, worker.resume):
        yield
    worker.resume()


def slowed(cluster: Cluster, worker: Node, at_seconds: float):
    return worker.slowed(_SLOWDOWN)


FAULTS = {"kill": killed, "pause": paused, "slow": slowed}


def await_idle_workers(cluster: Cluster, client: Client) -> None:
    idle = "SELECT 1 FROM system.workers WHERE state = 'active' AND running_tasks = 0"
    wait_until(lambda: len(client.records(idle)) == len(cluster.workers), "idle workers")


def measure(database: Database, sql: str, fault: str, rng: random.Random) -> Pair:
    cluster = database.cluster
    await_idle_workers(cluster, database.client)
    # The first run warms the caches of a worker that has just come back.
    database.check(sql)
    usual = database.check(sql).seconds
    with FAULTS[fault](cluster, rng.choice(cluster.workers), usual * rng.uniform(0.1, 0.9)):
        faulted = database.check(sql)
    return Pair(usual, faulted.seconds, faulted.record.attempts_retried)


def summarize(fault: str, pairs: list[Pair]) -> dict[str, object]:
    added = [pair.faulted_seconds - pair.usual_seconds for pair in pairs]
    ratios = [pair.faulted_seconds / pair.usual_seconds for pair in pairs]
    return {
        "fault": fault,
        "runs": len(pairs),
        "that retried": sum(pair.attempts_retried > 0 for pair in pairs),
        "usual s": statistics.median(pair.usual_seconds for pair in pairs),
        "median added s": statistics.median(added),
        "worst added s": max(added),
        "median ratio": statistics.median(ratios),
        "worst ratio": max(ratios),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.faults", description=__doc__)
    add = parser.add_argument
    add("suite", nargs="?", choices=datasets.SUITES, default="tpch")
    add("--scale", type=float, default=10)
    add("--queries", nargs="+", default=["09", "18", "21"], metavar="PREFIX")
    add("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    add("--repeats", type=int, default=5, help="of each fault on each query")
    add("--seed", type=int, default=1)
    local.add_size_options(parser, workers=6, slots=1)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    queries = datasets.queries(options.suite)
    names = [name for name in queries if name.startswith(tuple(options.queries))]
    rng = random.Random(options.seed)
    pairs: dict[str, list[Pair]] = {fault: [] for fault in options.faults}
    with local.database(options.suite, options.scale, options) as database:
        for name in names * options.repeats:
            for fault in options.faults:
                pair = measure(database, queries[name], fault, rng)
                pairs[fault].append(pair)
                seconds = f"{pair.usual_seconds:.2f} s -> {pair.faulted_seconds:.2f} s"
                print(f"{name} {fault}: {seconds}, {pair.attempts_retried} retried", flush=True)
    print(tabulate([summarize(*item) for item in pairs.items()], "keys", floatfmt=".2f"))


if __name__ == "__main__":
    main()
