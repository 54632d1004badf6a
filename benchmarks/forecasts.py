"""How good the forecasts in `system.queries` are, under false statistics.

    scripts/python -m benchmarks.forecasts tpch freight --scale 10

Each query is watched from a second connection. Its error is the time left that was forecast at a
quarter of its time, over the time that was really left. Its progress is read at half of its time.
"""

import argparse
import itertools
import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from benchmarks import local
from harness import datasets
from harness.client import Client
from harness.database import Database
from harness.statistics import LIES

MOST_ERROR = 1.5
LEAST_SHARE_WITHIN = 0.9
MOST_EARLY_PROGRESS = 0.9
_LOOK = """SELECT progress, forecast_seconds_left, forecast_reason FROM system.queries
    WHERE state = 'running' AND application_name <> ''"""


@dataclass
class Watched:
    seconds: float
    #: Infinite if there was no forecast.
    error: float
    #: The most that was shown in the first half of its time.
    early_progress: float
    reason: str | None

    @property
    def is_within(self) -> bool:
        return 1 / MOST_ERROR <= self.error <= MOST_ERROR


def watch(database: Database, watcher: Client, sql: str, options: argparse.Namespace) -> Watched:
    looks: list[tuple[Any, ...]] = []
    if not options.unchecked:
        database.expect(sql)
    with ThreadPoolExecutor(1) as pool:
        began = time.perf_counter()
        running = pool.submit(database.client.run if options.unchecked else database.check, sql)
        while not running.done():
            time.sleep(options.longer_than / 40)
            looks += [(time.perf_counter() - began, *row) for row in watcher.records(_LOOK)]
        seconds = running.result().seconds
    nearest = min(looks, key=lambda look: abs(look[0] - seconds / 4), default=(0, None, None, None))
    at, _, left, reason = nearest
    error = math.inf if left is None else left / max(seconds - at, 1e-3)
    early = max((look[1] or 0 for look in looks if look[0] < seconds / 2), default=0)
    return Watched(seconds, error, early, reason)


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.forecasts", description=__doc__)
    add = parser.add_argument
    add("suites", nargs="+", choices=datasets.SUITES)
    add("--scale", type=float, default=10)
    add("--longer-than", type=float, default=2, help="seconds; shorter queries do not count")
    add("--queries", nargs="+", default=[""], metavar="PREFIX")
    add("--stored", action="store_true")
    add("--unchecked", action="store_true", help="do not compare the answers with DuckDB's")
    local.add_size_options(parser, workers=2, slots=1)
    options, long = parser.parse_args(), []
    for suite in options.suites:
        with local.database(suite, options.scale, options, options.stored) as database:
            watcher, lies = Client(database.cluster), itertools.cycle(LIES.values())
            for name, sql in datasets.queries(suite).items():
                if not name.startswith(tuple(options.queries)):
                    continue
                database.set_statistics(next(lies))
                it = watch(database, watcher, sql, options)
                if it.seconds > options.longer_than:
                    long.append(it)
                    figures = f"{it.seconds:.1f} s, error {it.error:.2f}, {it.early_progress:.0%}"
                    print(f"{suite} {name}: {figures}: {it.reason}", flush=True)
    within = sum(it.is_within for it in long)
    hasty = sum(it.early_progress > MOST_EARLY_PROGRESS for it in long)
    print(f"{within} of {len(long)} within {MOST_ERROR}; {hasty} over 90% before half of the time")
    return int(within < LEAST_SHARE_WITHIN * len(long) or hasty > 0)


if __name__ == "__main__":
    sys.exit(main())
