"""Runs one query on the test bed, calm and under each fault, and counts what recovery did.

Every answer is checked. Each run has a fault of its own, so each pays for finding it out. The calm
runs come first, and their median time places the faults. A pair of figures is the median worker's
and the highest. It needs root, `nft`, `ip` and `tc`.
"""

import argparse
import contextlib
import dataclasses
import json
import random
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psycopg
from tabulate import tabulate

from benchmarks.recovery.counts import Counts
from benchmarks.recovery.scenes import Scene, scenes
from benchmarks.recovery.workload import QUERY, Workload
from harness.client import Client
from harness.cluster import wait_until
from harness.testbed import Shape, TestBed

#: A byte costs a worker with 63 peers here what it cost one with 511 on rented machines. The links
#: are narrow enough for their queues to fill, without which a calm run has no detours.
_SHAPE = Shape(
    workers=64, mbit_per_second=25, memory="256MiB", nanoseconds_a_byte=4.2, doubling_peers=112
)
_SETTLING_SECONDS = 600
_EXACT = "exact"


@dataclasses.dataclass(frozen=True)
class Run:
    scene: str
    seconds: float
    #: `exact`, `WRONG`, or an error's SQLSTATE.
    outcome: str
    counts: Counts


@dataclasses.dataclass(frozen=True)
class Bench:
    bed: TestBed
    client: Client
    answer: list[tuple[object, ...]]
    timeout_seconds: float

    def run(self, name: str, scene: Scene, number: int) -> Run:
        wait_until(self._is_whole, "the cluster to heal", _SETTLING_SECONDS)
        with scene.fault(self.bed, random.Random(f"{self.bed.shape.seed} {name} {number}")):
            began = time.perf_counter()
            try:
                rows = self.client.run(QUERY, self.timeout_seconds, join_strategy="shuffle").rows
                outcome = _EXACT if rows == self.answer else "WRONG"
            except psycopg.Error as error:
                outcome = f"error {error.sqlstate}"
            seconds = time.perf_counter() - began
        counts = Counts.of_latest(self.bed, self.client, QUERY)
        print(name, f"{seconds:.1f} s", outcome, counts.summary(), file=sys.stderr, flush=True)
        return Run(name, seconds, outcome, counts)

    def _is_whole(self) -> bool:
        """A worker that is called slow is not waited for, as a user's next query would not."""
        well = "state IN ('active', 'slow') AND broken_links = 0"
        workers = self.client.records(f"SELECT name FROM system.workers WHERE {well}")
        return len(workers) == len(self.bed.workers)


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    _SHAPE.add_flags(parser)
    faults = [name for name in scenes(_SHAPE, 0) if name != "calm"]
    parser.add_argument("--faults", nargs="*", choices=faults, default=faults)
    parser.add_argument("--rows", type=int, default=500_000, help="scans for each worker")
    parser.add_argument("--hot-share", type=float, default=0.1, help="of scans with the hot key")
    parser.add_argument("--calm-runs", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3, help="runs under each fault")
    parser.add_argument("--timeout", type=float, default=180, help="seconds for a query")
    parser.add_argument("--json", type=Path, help="where to keep every count of every worker")
    parser.add_argument("--log", type=Path, help="where to keep the nodes' log")
    options = parser.parse_args()
    if options.calm_runs < 1:
        parser.error("the faults are placed by the calm runs, so --calm-runs must be at least 1")
    if "zone" in options.faults and options.workers <= options.workers_a_zone:
        parser.error("there is only one zone: lower --workers-a-zone, or leave out that fault")
    return options


def main() -> None:
    options = parse_flags()
    # Workers have sessions of their own, and would outlive a benchmark that did not stop them.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shape = Shape.from_flags(options)
    runs: list[Run] = []
    with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch:
        workload = Workload(Path(scratch) / "data", shape.workers, options.rows, options.hot_share)
        answer = workload.write()
        bed = TestBed(Path(scratch) / "cluster", shape, [workload.folder])
        bed.log = options.log or bed.log
        with bed, contextlib.closing(Client(bed)) as client:
            bench = Bench(bed, client, answer, options.timeout)

            def play(name: str, scene: Scene, times: int) -> None:
                for number in range(times):
                    runs.append(bench.run(name, scene, number))
                    if options.json:
                        kept = [dataclasses.asdict(run) for run in runs]
                        options.json.write_text(json.dumps(kept, default=str))

            for machine in bed.machines.values():
                machine.cap()
            workload.attach(client)
            play("calm", scenes(shape, 0)["calm"], options.calm_runs)
            calm_seconds = statistics.median(run.seconds for run in runs)
            placed = scenes(shape, calm_seconds)
            for name in options.faults:
                play(name, placed[name], options.repeats)
    table = [
        {"Scene": run.scene, "Answer": run.outcome, "Seconds": run.seconds}
        | {"Over calm": run.seconds / calm_seconds, "Aim": placed[run.scene].aim}
        | run.counts.summary()
        for run in runs
    ]
    print(shape, tabulate(table, "keys", "github", floatfmt=".2f"), sep="\n\n")
    if any(run.outcome != _EXACT for run in runs):
        sys.exit("Some runs did not give the exact answer.")


if __name__ == "__main__":
    main()
