"""The load benchmark's command line. It exits with 1 if any answer was wrong."""

import argparse
import contextlib
import gc
import math
import resource
import sys
import time
from collections.abc import Callable
from functools import partial
from random import Random

from tabulate import tabulate

from benchmarks import faults, load, local
from benchmarks.load import summary
from benchmarks.load.mix import Mix
from benchmarks.load.traffic import Outcome, Traffic, poisson
from benchmarks.load.yardstick import WRONG, Yardstick, non_adaptive_answer
from harness import datasets
from harness.answers import Expected
from harness.client import Client
from harness.cluster import Cluster, RemoteCluster
from harness.statistics import LIES, Statistics

_CLIENTS = 24
#: Each scenario's share of the capacity, and its fault.
_SCENARIOS = {
    "steady": (0.6, None),
    "kill": (0.6, faults.killed),
    "pause": (0.6, faults.paused),
    "overload": (2, None),
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.load",
        description=load.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--scale", type=float, default=30)
    add("--scenarios", nargs="*", choices=_SCENARIOS, default=list(_SCENARIOS), help="may repeat")
    add("--queries", type=int, default=1000, help="how many are drawn")
    add("--seconds", type=float, default=60, help="they repeat to fill this at 60%% of capacity")
    add("--users", type=int, default=20)
    add("--lie", choices=[*LIES, "none"], default="mix_1")
    add("--seed", type=int, default=1)
    add("--capacity", type=float, help="queries a second; default: measure it")
    add("--server", metavar="HOST:PORT", help="a running cluster; default: start one here")
    local.add_size_options(parser, workers=6, slots=2)
    options = parser.parse_args()
    if options.server and any(_SCENARIOS[name][1] for name in options.scenarios):
        parser.error("with --server, choose steady or overload, and cause any fault yourself")
    return options


class PeakHour:
    """One draw of queries, timed alone, and then played under false statistics."""

    def __init__(
        self,
        cluster: Cluster | RemoteCluster,
        statistics: Statistics,
        expect: Callable[[str], Expected],
        options: argparse.Namespace,
    ):
        self._cluster, self._options, self._client = cluster, options, statistics.client
        self._rng = Random(options.seed)
        self._queries = Mix(statistics.row_counts, options.seed, options.users).draw(
            options.queries
        )
        print("finding the answers, and timing each query alone", file=sys.stderr)
        self._yardstick = Yardstick(self._client, self._queries, expect)
        statistics.set(LIES.get(options.lie))
        # A collection that walked the expected rows would stall every client at once.
        gc.freeze()
        self._capacity = options.capacity
        self.reports: list[str] = []
        self.wrong_answers = 0

    def measure_capacity(self) -> None:
        """A short first round tells how many rounds fill the time."""
        for _ in range(2):
            queries = self._rounds()
            with Traffic(self._cluster.connect) as traffic:
                outcomes = traffic.closed_loop(queries, _CLIENTS)
                self._check(outcomes)
            self._capacity = summary.throughput(outcomes)
            if len(self._rounds()) == len(queries):
                break
        self._report("capacity", outcomes)

    def play(self, scenario: str) -> None:
        share, fault = _SCENARIOS[scenario]
        arrivals = poisson(self._rounds(), share * self._capacity, self._rng)
        trouble = contextlib.nullcontext()
        if fault:
            faults.await_idle_workers(self._cluster, self._client)
            worker = self._rng.choice(self._cluster.workers)
            trouble = fault(self._cluster, worker, arrivals[len(arrivals) // 4][0])
        with Traffic(self._cluster.connect) as traffic:
            print(f"{scenario} begins at {time.strftime('%X')}", file=sys.stderr)
            with trouble:
                outcomes = traffic.open_loop(arrivals)
            self._check(outcomes)
        if fault:
            faults.await_idle_workers(self._cluster, self._client)
        self._report(scenario, outcomes)

    def _rounds(self) -> list:
        """The drawn queries, a whole number of times, in a new order."""
        wanted = _SCENARIOS["steady"][0] * (self._capacity or 0) * self._options.seconds
        queries = self._queries * max(1, math.ceil(wanted / len(self._queries)))
        return self._rng.sample(queries, len(queries))

    def _check(self, outcomes: list[Outcome]) -> None:
        self._yardstick.check(outcomes)
        self.wrong_answers += sum((o.error or "").startswith(WRONG) for o in outcomes)

    def _report(self, name: str, outcomes: list[Outcome]) -> None:
        self.reports.append(summary.describe(name, outcomes, self._yardstick, self._capacity))
        table = tabulate(summary.by_template(outcomes, self._yardstick), "keys", floatfmt=".3f")
        print(self.reports[-1], table, sep="\n", end="\n\n", file=sys.stderr)


def main() -> int:
    options = parse_options()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with contextlib.ExitStack() as stack:
        if options.server:
            cluster = RemoteCluster(options.server)
            client = stack.enter_context(contextlib.closing(Client(cluster)))
            statistics = Statistics(client, datasets.FREIGHT_TABLES)
            expect, where = partial(non_adaptive_answer, client), options.server
        else:
            database = stack.enter_context(local.database("freight", options.scale, options))
            cluster, statistics, expect = database.cluster, database.statistics, database.expect
            where = f"scale {options.scale:g}, {options.workers} workers of {options.slots} cores"
        hour = PeakHour(cluster, statistics, expect, options)
        stack.callback(statistics.set, None)
        if not options.capacity:
            hour.measure_capacity()
        for scenario in options.scenarios:
            hour.play(scenario)
    print(f"peak hour, {where}, lie {options.lie}, seed {options.seed}", *hour.reports, sep="\n")
    return int(hour.wrong_answers > 0)


if __name__ == "__main__":
    sys.exit(main())
