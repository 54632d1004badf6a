"""The roofline's command line. A wrong answer ends it with an error."""

import argparse
import contextlib
import functools
import re
from collections.abc import Callable
from pathlib import Path
from statistics import median

from tabulate import tabulate

from benchmarks import local, processor, roofline
from harness import datasets
from harness.client import Client
from harness.oracle import Oracle

_KEYS = {"integer key": "id", "text key": "code"}

#: The processor seconds of a query under a join strategy.
Cost = Callable[[str, str], float]


def seconds_a_row(cost: Cost, key: str, lines: int, heads: int) -> dict[str, float]:
    def scan(table: str, first: str = key) -> float:
        return cost(f"SELECT count({first}), count(price), count(weight) FROM {table}", "auto")

    def join(probe: str, build: str, strategy: str) -> float:
        """The join is outer, so that no filter can drop a probing row early."""
        kept = "count(p.price), count(p.weight), count(b.price), count(b.weight)"
        return cost(f"SELECT {kept} FROM {probe} p LEFT JOIN {build} b USING ({key})", strategy)

    def shuffle(table: str) -> float:
        return join(table, "few", "shuffle") - join(table, "few", "broadcast")

    def grouping(by: str) -> float:
        groups = f"SELECT sum(price) AS price, sum(weight) AS weight FROM lines GROUP BY {by}"
        return cost(f"SELECT max(price), max(weight) FROM ({groups}) grouped", "auto")

    scanned, shuffled, built = scan("lines"), shuffle("lines"), join("few", "heads", "shuffle")
    return {
        "scan": scanned / lines,
        "shuffle": shuffled / lines,
        "build": (built - scan("heads") - shuffle("heads")) / heads,
        "probe": (join("lines", "heads", "shuffle") - built - scanned - shuffled) / lines,
        "aggregate": (grouping("event") - scan("lines", "event")) / lines,
        "many groups": (grouping(key) - scanned) / lines,
    }


def measure(options: argparse.Namespace) -> dict[str, list[dict[str, float]]]:
    """For each key, each repeat's seconds a row."""
    data, cores = datasets.dataset("roofline", options.scale), options.workers * options.slots
    with (
        contextlib.closing(Oracle(data.tables, cores)) as oracle,
        processor.pinned(cores),
        local.cluster(data.folder, options) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        local.load(cluster, data, stored=True)
        expect = functools.cache(oracle.expect)

        def cost(sql: str, strategy: str) -> float:
            expected = expect(sql)
            used = processor.ProcessorTime(node.pid for node in cluster.nodes)
            result = client.run(sql, adaptive="off", join_order="written", join_strategy=strategy)
            seconds = used.seconds()
            expected.check(result.rows)
            return seconds

        rows = dict(client.records("SELECT name, row_count FROM system.tables"))

        def repeats(key: str) -> list[dict[str, float]]:
            once = functools.partial(seconds_a_row, cost, key, rows["lines"], rows["heads"])
            once()  # Warms up.
            return [once() for _ in range(options.repeats)]

        return {name: repeats(key) for name, key in _KEYS.items()}


def nominal_ghz() -> float | None:
    found = re.search(r"^cpu MHz\s*: ([\d.]+)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return float(found[1]) / 1000 if found else None


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.roofline",
        description=roofline.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--scale", type=float, default=1, help="1 is four million probing rows")
    parser.add_argument("--repeats", type=int, default=5)
    ghz = nominal_ghz()
    parser.add_argument("--ghz", type=float, default=ghz, required=not ghz, help=f"default: {ghz}")
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()

    def cell(repeats: list[dict[str, float]], step: str) -> str:
        cycles = [repeat[step] * options.ghz * 1e9 for repeat in repeats]
        return f"{median(cycles):.0f} ({min(cycles):.0f} to {max(cycles):.0f})"

    measured = measure(options)
    steps = next(iter(measured.values()))[0]
    rows = [[step, *(cell(repeats, step) for repeats in measured.values())] for step in steps]
    print(tabulate(rows, [f"cycles a row at {options.ghz:.2f} GHz", *measured]))


if __name__ == "__main__":
    main()
