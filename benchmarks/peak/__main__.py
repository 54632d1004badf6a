"""The peak benchmark's command line. It exits with 1 if any answer was wrong."""

import argparse
import contextlib
import gc
import hashlib
import os
import pickle
import resource
import statistics
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from random import Random

from tabulate import tabulate

from benchmarks import faults, local, peak
from benchmarks.load import summary
from benchmarks.load.mix import Mix, Query
from benchmarks.load.traffic import Traffic
from benchmarks.load.yardstick import WRONG, Yardstick
from benchmarks.peak.scenes import HEAVY_JOIN, SCENES, USERS, Played, Scene, Stage
from harness import datasets
from harness.answers import Expected
from harness.client import Client
from harness.cluster import Cluster
from harness.oracle import Oracle
from harness.statistics import LIES, Statistics

_CLIENTS = 24
_QUERIES = 1000
_ROUNDS_FOR_CAPACITY = 2


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.peak",
        description=peak.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--scenes", nargs="+", choices=SCENES, default=list(SCENES))
    add("--seeds", nargs="+", type=int, default=[1, 2, 3], help="of the arrivals and faults")
    add("--mix-seed", type=int, default=88, help="of the queries")
    add("--scale", type=float, default=5)
    add("--length", type=float, default=1, help="a factor on the time of each scene")
    add("--capacity", type=float, help="queries a second; default: measure it")
    add("--coordinator-cores", type=int, default=3)
    add("--dir", type=Path, help="keeps the cluster's tables and history for another run")
    local.add_size_options(parser, workers=5, slots=1)
    parser.set_defaults(memory="1GiB")
    return parser.parse_args()


def pin(cluster: Cluster, options: argparse.Namespace) -> None:
    """Gives each node its own cores, also after a restart, and the clients the rest."""
    free = sorted(os.sched_getaffinity(0))
    for node in cluster.nodes:
        count = options.slots if node in cluster.workers else options.coordinator_cores
        if count >= len(free):
            sys.exit("the machine has too few cores for these nodes and their clients")
        cores, free = free[:count], free[count:]
        node.command = ["taskset", "-c", ",".join(map(str, cores)), *node.command]
        for process in [node.pid, *node.sandboxes]:
            for thread in Path(f"/proc/{process}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)
    os.sched_setaffinity(0, free)


def answers(data: datasets.DataSet, queries: list[Query]) -> dict[str, Expected]:
    """DuckDB's, which are kept beside the data."""
    texts = sorted({HEAVY_JOIN, *(query.sql for query in queries)})

    def make(folder: Path) -> None:
        with contextlib.closing(Oracle(data.tables, threads=6)) as oracle:
            (folder / "answers").write_bytes(pickle.dumps({it: oracle.expect(it) for it in texts}))

    digest = hashlib.sha256("".join(texts).encode()).hexdigest()[:12]
    folder = datasets.cached(f"{data.folder.name}-answers-{digest}", make)
    expected: dict[str, Expected] = pickle.loads((folder / "answers").read_bytes())
    return expected


def prepare(
    cluster: Cluster, client: Client, data: datasets.DataSet, options: argparse.Namespace
) -> Stage:
    if not client.records("SELECT name FROM system.tables"):
        local.load(cluster, data, stored=True)
    tables = Statistics(client, datasets.FREIGHT_TABLES)
    queries = Mix(tables.row_counts, options.mix_seed, USERS).draw(_QUERIES)
    expected = answers(data, queries)
    pin(cluster, options)
    yardstick = Yardstick(client, queries, expected.__getitem__)
    tables.set(LIES["mix_1"])
    # A collection that walked the expected rows would stall every client at once.
    gc.freeze()
    if not (capacity := options.capacity):
        with Traffic(cluster.connect) as traffic:
            outcomes = traffic.closed_loop(queries * _ROUNDS_FOR_CAPACITY, _CLIENTS)
            yardstick.check(outcomes)
        if errors := [it.error for it in outcomes if it.error]:
            sys.exit(f"while measuring the capacity: {errors[0]}")
        capacity = summary.throughput(outcomes)
    return Stage(cluster, queries, yardstick, expected[HEAVY_JOIN], capacity)


def describe(stage: Stage, scene: Scene, played: Played) -> str:
    judged = stage.judged(scene, played.usual)
    short = [it for it in judged if stage.yardstick.seconds_alone[it.query.sql] < 0.05]
    rate = summary.throughput(played.usual + played.flood)
    text = (
        f"p99 {stage.p99(judged):.2f} of {len(judged)} (goal {scene.goal}), "
        f"{stage.p99(short):.2f} of those under 50 ms, {rate / stage.capacity:.0%} of capacity"
    )
    if played.heavy_seconds:
        text += f", a heavy join {statistics.mean(played.heavy_seconds):.1f} s"
    for name, outcomes in [("users", played.usual), ("flooders", played.flood)]:
        if errors := Counter(it.error[:40] for it in outcomes if it.error):
            text += f", errors of {name} {dict(errors.most_common(2))}"
    return text


def main() -> int:
    options = parse_options()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    data, figures, wrong = datasets.dataset("freight", options.scale), defaultdict(list), 0
    with contextlib.ExitStack() as stack:
        folder = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(folder, [data.folder], options.workers, options.slots, options.memory)
        stack.enter_context(cluster)
        client = stack.enter_context(contextlib.closing(Client(cluster)))
        stage = prepare(cluster, client, data, options)
        print(f"capacity: {stage.capacity:.0f} queries a second", flush=True)
        for name in options.scenes:
            scene = SCENES[name]._replace(seconds=SCENES[name].seconds * options.length)
            usual = []
            for seed in options.seeds:
                faults.await_idle_workers(cluster, client)
                played = stage.play(scene, Random(seed))
                usual += played.usual
                errors = [it.error or "" for it in played.usual + played.flood]
                wrong += sum(error.startswith(WRONG) for error in errors)
                figures[name].append(stage.p99(stage.judged(scene, played.usual)))
                print(f"{name}, seed {seed}: {describe(stage, scene, played)}", flush=True)
            templates = summary.by_template(usual, stage.yardstick)
            print(tabulate(templates, "keys", floatfmt=".3f"), file=sys.stderr)
    worst = ", ".join(f"{name} {max(seeds):.2f}" for name, seeds in figures.items())
    print(f"p99 slowdown of the worst seed: {worst}; {wrong} wrong answers")
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
