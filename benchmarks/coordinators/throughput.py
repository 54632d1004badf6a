"""How many short joins three coordinators finish, against one.

Each coordinator is held to a few cores of its own, with its scribe, which makes it the bottleneck.
The workers have the rest. The clients are `pgbench`, which checks every answer.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import median

from benchmarks import local
from harness.cluster import Cluster, Node

_CLIENTS_OF_EACH = 32
_JOIN = """
SELECT count(*) AS found FROM depots a JOIN depots b ON a.depot_id = b.depot_id
WHERE a.depot_id = {}
"""
_SCRIPT = f"""
\\set depot random(1, 20)
{_JOIN.format(":depot").strip()} \\gset
\\if :found != 1
SELECT 1 / 0;
\\endif
"""


def _confine(pid: int | str, cores: list[int]) -> None:
    subprocess.run(
        ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(pid)],
        check=True,
        stdout=subprocess.DEVNULL,
    )


def _count(coordinators: list[Node], script: Path, seconds: int) -> tuple[float, float]:
    """Queries a second, and how many cores each coordinator kept busy."""
    busy, started = sum(node.processor_seconds for node in coordinators), time.perf_counter()
    command = ["pgbench", "-n", "-f", script, "-T", str(seconds), "-c", str(_CLIENTS_OF_EACH)]
    clients = [
        subprocess.Popen(
            [*command, f"postgresql://analyst@{node.doors['sql']}/pivotwell"],
            stdout=subprocess.PIPE,
            text=True,
        )
        for node in coordinators
    ]
    reports = [client.communicate()[0] for client in clients]
    if any(client.returncode for client in clients):
        raise RuntimeError("a query failed, or its answer was wrong")
    busy = sum(node.processor_seconds for node in coordinators) - busy
    rate = sum(float(re.search(r"tps = ([\d.]+)", report)[1]) for report in reports)
    return rate, busy / (time.perf_counter() - started) / len(coordinators)


def _rates(cluster: Cluster, options: argparse.Namespace) -> list[tuple[float, float]]:
    each, cores = options.coordinator_cores, sorted(os.sched_getaffinity(0))
    for number, node in enumerate(cluster.coordinators):
        scribes = subprocess.run(["pgrep", "-P", str(node.pid)], capture_output=True, text=True)
        for pid in [node.pid, *scribes.stdout.split()]:
            _confine(pid, cores[number * each : (number + 1) * each])
    for node in cluster.workers:
        _confine(node.pid, cores[3 * each :])
    with tempfile.NamedTemporaryFile("w") as script:
        print(_SCRIPT, file=script, flush=True)
        _count(cluster.coordinators, Path(script.name), 1)
        runs = range(options.repeats)
        return [_count(cluster.coordinators, Path(script.name), options.seconds) for _ in runs]


def measure(options: argparse.Namespace, catalog: str) -> Iterator[str]:
    medians, texts = [], []
    for count in (1, 3):
        with local.database("freight", 0.1, options, coordinators=count, catalog=catalog) as db:
            rates, busy = zip(*_rates(db.cluster, options), strict=True)
        medians.append(median(rates))
        texts.append(
            f"{count} finish {median(rates):.0f}/s ({min(rates):.0f} to {max(rates):.0f}; "
            f"{median(busy):.2f} of {options.coordinator_cores} cores busy)"
        )
    yield f"short joins: {', '.join(texts)}: {medians[1] / medians[0]:.2f}x"
