"""The freight joins on tables in a bucket, with and without a delay on every request.

The store is `harness.folder_store`: a small S3 server on loopback, since `moto` is too slow to time
against. It shares the machine with the cluster. Every answer is checked.
"""

import argparse
import contextlib
import sys
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from random import Random
from statistics import geometric_mean, median

from tabulate import tabulate

from benchmarks import local, measure, variants
from benchmarks.results import Results
from harness import datasets, paths, s3
from harness.database import Database
from harness.folder_store import FolderStore
from harness.statistics import LIES

PROMISED = 1.5


@contextlib.contextmanager
def freight(options: argparse.Namespace) -> Iterator[tuple[FolderStore, Database]]:
    data = datasets.dataset("freight", options.scale)
    with FolderStore(data.folder) as store, on_store(store, options) as database:
        yield store, database


@contextlib.contextmanager
def on_store(store: FolderStore, options: argparse.Namespace) -> Iterator[Database]:
    data = datasets.dataset("freight", options.scale)
    with (
        local.cluster(store.location, options, environment=s3.environment(store.url)) as it,
        Database(it, data, options.workers * options.slots, store.location) as database,
    ):
        yield database


def time_delay(store: FolderStore, database: Database, queries: dict, options, cold=False) -> str:
    """If `cold`, every object is new to each query, so that no cached footer or byte is of use."""
    rng, seconds, requests = Random(options.seed), defaultdict(list), 0
    for repeat in range(options.repeats):
        for delay in rng.sample([0, options.delay_ms], 2):
            print(f"repeat {repeat + 1}, {delay} ms", file=sys.stderr)
            store.delay_seconds.value, store.requests.value = delay / 1000, 0
            for name, sql in queries.items():
                store.version.value += cold
                seconds[name, delay].append(database.check(sql).seconds)
            requests = store.requests.value
    times = {name: [median(seconds[name, it]) for it in (0, options.delay_ms)] for name in queries}
    ratios = {name: late / prompt for name, (prompt, late) in times.items()}
    rows = [(name, *times[name], ratios[name]) for name in queries]
    print(tabulate(rows, ["query", "0 ms", f"{options.delay_ms} ms", "ratio"], floatfmt=".3f"))
    prompt, late = map(sum, zip(*times.values(), strict=True))
    added = median(1000 * (late - prompt) for prompt, late in times.values())
    return (
        f"{'cold' if cold else 'warm'}, all {len(queries)} joins: {prompt:.2f} s, "
        f"and {late:.2f} s with the delay: "
        f"{late / prompt:.2f}x; {requests} requests; the median query takes {added:.0f} ms more\n"
        f"each: {spread(ratios)}"
    )


def time_regret(store: FolderStore, database: Database, queries: dict, options) -> str:
    store.delay_seconds.value = options.delay_ms / 1000
    json = str(paths.TARGET / "benchmarks" / f"bucket-{options.scale:g}.json")
    setup = {"json": json, "patience": 20, "parts": ["regret"], "closer_look": 0}
    results = Results(vars(options) | setup)
    needed = variants.needed(setup["parts"], options.lies)
    measure.time_queries(lambda _: on_store(store, options), queries, needed, results)
    regrets = {name: max(results.regrets(name, "on")).value for name in queries}
    return (
        f"regret with the delay, under {' or '.join(options.lies)}, with file statistics or "
        f"without: {spread(regrets)}; {len(results.faults)} faults"
    )


def spread(ratios: dict[str, float]) -> str:
    missed = sorted((name for name in ratios if ratios[name] > PROMISED), key=ratios.get)
    worst = ", ".join(f"{name} {ratios[name]:.2f}" for name in missed[:-5:-1])
    return (
        f"geometric mean {geometric_mean(ratios.values()):.2f}, "
        f"at most {max(ratios.values()):.2f}, "
        f"{len(missed)} of {len(ratios)} over {PROMISED}" + (f" ({worst})" if missed else "")
    )


def main() -> None:
    parts = {"warm": time_delay, "cold": partial(time_delay, cold=True), "regret": time_regret}
    parser = argparse.ArgumentParser("python -m benchmarks.bucket", description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=["warm", "cold"])
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--delay-ms", type=int, default=30)
    parser.add_argument("--queries", nargs="+", default=[""], metavar="PREFIX")
    parser.add_argument("--lies", nargs="+", choices=LIES, default=["too_small"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    suite = datasets.queries("freight").items()
    queries = {name: sql for name, sql in suite if name.startswith(tuple(options.queries))}
    with freight(options) as (store, database):
        for sql in queries.values():
            database.check(sql)
        summaries = [parts[part](store, database, queries, options) for part in options.parts]
    print(
        "\nfreight at scale {scale:g} from harness.folder_store on loopback, {delay_ms} ms a "
        "request, {workers} workers of {slots} cores, medians of {repeats}".format(**vars(options))
    )
    print(*summaries, sep="\n")


if __name__ == "__main__":
    main()
