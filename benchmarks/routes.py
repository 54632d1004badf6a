"""Times a shuffled join by each of its routes, on worker processes of one machine.

The rows for each slot stay the same, their keys come in no order, and every answer is checked.
Processor time is that of all workers, for each million rows of the larger table. The routes take
turns, and the first turn, which makes the connections, is not counted.
"""

import argparse
import contextlib
import statistics
import tempfile
from pathlib import Path

from harness.client import Client
from harness.cluster import Cluster

#: Primes, so that keys come in no order.
_STRIDES = (1_000_000_007, 998_244_353)


def measure(workers: int, slots: int, scans: int, options: argparse.Namespace) -> None:
    """There are four scans of each parcel."""
    parcels = scans // 4
    scanned, weighed = (
        f"(SELECT i * {stride} % {parcels} AS parcel, i % 100 AS {name} "
        f"FROM generate_series(0::bigint, {count - 1}) g(i))"
        for stride, name, count in zip(_STRIDES, ("depot", "weight"), (scans, parcels), strict=True)
    )
    join = f"SELECT count(*), sum(depot + weight) FROM {scanned} s JOIN {weighed} p USING (parcel)"
    runs: dict[str, list[tuple[float, float]]] = {route: [] for route in options.routes}
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), [], workers, slots, f"{options.memory * slots}MiB") as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        for route in options.routes * (1 + options.repeats):
            forced = {} if route == "auto" else {"shuffle_route": route}
            before = sum(worker.processor_seconds for worker in cluster.workers)
            result = client.run(join, 600, join_strategy="shuffle", join_order="written", **forced)
            spent = sum(worker.processor_seconds for worker in cluster.workers) - before
            if result.rows != [(scans, scans * 99)]:
                raise SystemExit(f"{route} gave {result.rows}")
            runs[route].append((result.seconds, spent * 1e9 / scans))
    each = (
        "{} {:.2f} s {:.0f} ms".format(route, *map(statistics.median, zip(*own[1:], strict=True)))
        for route, own in runs.items()
    )
    print(f"{workers}x{slots}, {scans // 10**6}M rows:", ", ".join(each), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.routes", description=__doc__)
    add, routes = parser.add_argument, ["auto", "direct", "fetch", "grid"]
    add("--shapes", nargs="+", default=["4x8", "32x1"], help="workers, and the slots of each")
    add("--rows", nargs="+", type=int, default=[4_000_000], help="for each slot")
    add("--routes", nargs="+", choices=routes, default=routes)
    add("--memory", type=int, default=1024, help="MiB for each slot")
    add("--repeats", type=int, default=3)
    options = parser.parse_args()
    if any(rows % 400 for rows in options.rows):
        parser.error("--rows must be multiples of 400")
    for shape in options.shapes:
        workers, slots = map(int, shape.split("x"))
        for rows in options.rows:
            measure(workers, slots, rows * workers * slots, options)


if __name__ == "__main__":
    main()
