"""Runs queries on small workers, checks every answer, and reads each worker's VmHWM.

    scripts/python -m benchmarks.memory
    scripts/python -m benchmarks.memory --parts slope --plot memory.svg

The parts:

    crowd     TPC-H and the freight joins, three at a time, with statistics 1,000 times too small
              and join_strategy = broadcast
    refusal   a build side that is said to be tiny, and is ten times a worker's budget
    slope     one join of over 10 GB, timed under each of several budgets

It exits with 1 if an answer was wrong or missing, or a worker passed its budget.
"""

import argparse
import contextlib
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from matplotlib.figure import Figure

from benchmarks import plot
from harness import datasets
from harness.answers import WrongAnswer
from harness.client import Client, Result
from harness.cluster import Cluster
from harness.database import Database
from harness.statistics import LIES, only

MIB = 1 << 20
_LIMIT_SECONDS = 1800
_LARGE_JOIN = """
    SELECT count(*), sum(a.l_extendedprice - b.l_quantity), max(a.l_comment || b.l_shipinstruct),
           min(a.l_shipinstruct || b.l_comment)
    FROM lineitem a JOIN lineitem b
      ON a.l_orderkey = b.l_orderkey AND a.l_linenumber = b.l_linenumber"""


class Benchmark:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        self.faults: list[str] = []

    def crowd(self) -> None:
        for suite, scale in (("tpch", self.options.scale), ("freight", self.options.freight_scale)):
            queries = datasets.queries(suite)
            with self._database(suite, scale, self.options.memory) as database:
                for sql in queries.values():
                    database.expect(sql)
                database.set_statistics(LIES["too_small"])
                for files in ("on", "off"):
                    self._three_at_a_time(database, suite, queries, files)

    def _three_at_a_time(self, database: Database, suite: str, queries: dict, files: str) -> None:
        def run(name: str) -> bool:
            settings = {"join_strategy": "broadcast", "file_statistics": files}
            with contextlib.closing(Client(database.cluster)) as client:
                return bool(self._check(database, client, name, queries[name], **settings))

        started = time.perf_counter()
        with ThreadPoolExecutor(3) as threads:
            right = sum(threads.map(run, queries))
        seconds = time.perf_counter() - started
        print(f"{suite}, file_statistics {files}: {right} of {len(queries)} right, {seconds:.0f} s")

    def refusal(self) -> None:
        with self._database("tpch", self.options.scale, self.options.memory) as database:
            database.set_statistics(only(lineitem=1e-6))
            settings = {"join_strategy": "broadcast", "file_statistics": "off"}
            for limit in ({}, {"broadcast_limit": "1TiB"}):
                run = self._check(
                    database, database.client, "join", _LARGE_JOIN, **settings | limit
                )
                if run:
                    print(f"{limit or 'default limit'}: {run.record.bytes_broadcast} B broadcast")
                    for pivot in run.pivots("broadcast_to_shuffle"):
                        print(f"  version {pivot.plan_version}: {pivot.reason}")

    def slope(self) -> None:
        times, expected = {}, None
        for budget in self.options.budgets:
            with self._database("tpch", self.options.scale, budget) as database:
                expected = expected or database.expect(_LARGE_JOIN)
                runs = [
                    self._check(database, database.client, "join", _LARGE_JOIN, expected)
                    for _ in range(self.options.repeats)
                ]
                if all(runs):
                    times[budget] = [run.seconds for run in runs]
                    joined = runs[0].record.bytes_shuffled / (self.options.workers * budget * MIB)
                    seconds = ", ".join(f"{run.seconds:.1f}" for run in runs)
                    print(f"{budget} MiB: {seconds} s for {joined:.1f}x the cluster's memory")
        if times:
            ratio = statistics.median(times[min(times)]) / statistics.median(times[max(times)])
            print(f"{min(times)} MiB takes {ratio:.2f}x the time of {max(times)} MiB")
            if self.options.plot:
                _draw(times, Path(self.options.plot))

    def _check(self, database, client, name, sql, expected=None, **settings) -> Result | None:
        try:
            result = client.run(sql, timeout_seconds=_LIMIT_SECONDS, **settings)
            (expected or database.expect(sql)).check(result.rows)
            return result
        except (psycopg.Error, WrongAnswer) as error:
            self.faults.append(f"{name}: {error}")
            return None

    @contextlib.contextmanager
    def _database(self, suite: str, scale: float, budget: int) -> Iterator[Database]:
        data, options = datasets.dataset(suite, scale), self.options
        size = {"workers": options.workers, "slots": options.slots, "memory": f"{budget}MiB"}
        with (
            tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
            Cluster(Path(scratch), [data.folder], **size) as cluster,
        ):
            with Database(cluster, data, options.workers * options.slots) as database:
                yield database
            peaks = [worker.peak_memory_bytes / MIB for worker in cluster.workers]
            cpu = sum(worker.processor_seconds for worker in cluster.workers)
            again = sum(cluster.log_of(node).count("starts again") for node in cluster.workers)
            print(
                f"  peaks of {', '.join(f'{peak:.0f}' for peak in peaks)} in {budget} MiB, "
                f"{cluster.coordinator.peak_memory_bytes // MIB} MiB on the coordinator, "
                f"{again} attempts run again alone, {cpu:.0f} s of the workers' CPU in all"
            )
            if max(peaks) > budget:
                self.faults.append(f"a worker of {budget} MiB reached {max(peaks):.0f}")


def _draw(times: dict[int, list[float]], path: Path) -> None:
    figure = Figure(figsize=(6, 3.2), layout="constrained")
    axes = figure.subplots()
    axes.plot(times.keys(), [statistics.median(runs) for runs in times.values()], color="#0072b2")
    for budget, runs in times.items():
        axes.plot([budget] * len(runs), runs, "o", color="#0072b2", ms=4, alpha=0.6)
    axes.set_xscale("log")
    axes.set_xticks(list(times), list(map(str, times)))
    axes.minorticks_off()
    axes.set(xlabel="MiB for each worker", ylabel="seconds", ylim=(0, None))
    axes.set_title("lineitem joined to itself: each run, and the median", loc="left")
    axes.spines[["top", "right"]].set_visible(False)
    plot.save(figure, path)


def main() -> int:
    parser = argparse.ArgumentParser(
        "scripts/python -m benchmarks.memory",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add, parts = parser.add_argument, ["crowd", "refusal", "slope"]
    add("--parts", nargs="+", choices=parts, default=parts)
    add("--scale", type=float, default=10, help="of TPC-H")
    add("--freight-scale", type=float, default=10)
    add("--workers", type=int, default=4)
    add("--slots", type=int, default=3, help="cores of each worker")
    add("--memory", type=int, default=384, metavar="MIB", help="of each worker")
    add(
        "--budgets", type=int, nargs="+", default=[256, 512, 1024, 2048, 4096, 12288], metavar="MIB"
    )
    add("--repeats", type=int, default=3)
    add("--plot", metavar="SVG", help="where to draw time against budget")
    benchmark = Benchmark(parser.parse_args())
    for part in benchmark.options.parts:
        getattr(benchmark, part)()
    for fault in benchmark.faults:
        print("FAULT", fault)
    return int(bool(benchmark.faults))


if __name__ == "__main__":
    sys.exit(main())
