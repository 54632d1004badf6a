"""The fifth promise: a query's time under a 1,000x misestimate, over its time with true statistics.

Both sides of a ratio meet the same fault, at the same worker and moment. A ratio above the promise
is measured again, and no run is dropped. Every answer is checked.
"""

import argparse
import contextlib
import random
from statistics import median

from tabulate import tabulate

from benchmarks import faults, local
from harness import datasets
from harness.database import Database
from harness.statistics import LIES

PROMISE = 1.5
#: A shorter time counts as this.
_LEAST_SECONDS = 0.1
_LIES = ["too_small", "too_large"]
_FAULTS = {
    "none": lambda *_: contextlib.nullcontext(),
    "kill": faults.killed,
    "pause": faults.paused,
}


def worst_ratio(
    database: Database, sql: str, fault: str, closer_look: int, rng: random.Random
) -> float:
    cluster, times = database.cluster, {lie: [] for lie in [None, *_LIES]}
    database.set_statistics(None)
    database.check(sql)
    usual = database.check(sql).seconds

    def take_turns() -> float:
        worker, moment = rng.choice(cluster.workers), usual * rng.uniform(0.1, 0.9)
        for lie, seconds in times.items():
            database.set_statistics(LIES.get(lie))
            faults.await_idle_workers(cluster, database.client)
            if fault == "kill":
                # It warms the caches of the worker that has just come back.
                database.check(sql)
            with _FAULTS[fault](cluster, worker, moment):
                seconds.append(max(database.check(sql).seconds, _LEAST_SECONDS))
        return max(median(times[lie]) for lie in _LIES) / median(times[None])

    ratio = take_turns()
    for _ in range(closer_look if ratio > PROMISE else 0):
        ratio = take_turns()
    return ratio


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.misestimates", description=__doc__)
    add = parser.add_argument
    add("suite", nargs="?", choices=datasets.SUITES, default="tpch")
    add("--scale", type=float, default=10)
    add("--queries", nargs="+", default=[""], metavar="PREFIX")
    add("--faults", nargs="+", choices=_FAULTS, default=list(_FAULTS))
    add("--closer-look", type=int, default=4, help="more turns for a ratio above the promise")
    add("--seed", type=int, default=1)
    local.add_size_options(parser, workers=6, slots=1)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    queries, rng, rows = datasets.queries(options.suite), random.Random(options.seed), []
    names = [name for name in queries if name.startswith(tuple(options.queries))]
    with local.database(options.suite, options.scale, options) as database:
        for fault in options.faults:
            ratios = {}
            for name in names:
                ratios[name] = worst_ratio(database, queries[name], fault, options.closer_look, rng)
                print(f"{name} {fault}: {ratios[name]:.2f}", flush=True)
            missed = ", ".join(f"{name} ({it:.2f})" for name, it in ratios.items() if it > PROMISE)
            rows.append([fault, len(ratios), median(ratios.values()), max(ratios.values()), missed])
    print(tabulate(rows, ["fault", "queries", "median", "worst", "missed"], floatfmt=".2f"))


if __name__ == "__main__":
    main()
