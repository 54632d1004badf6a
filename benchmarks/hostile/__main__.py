"""Times hostile cases, and prints each one's regret. Exits with 1 if an answer was wrong."""

import argparse
import contextlib
import json
import statistics
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from random import Random

import psycopg

from benchmarks import faults, hostile, local
from benchmarks.hostile.cases import Case, draw
from harness import paths
from harness.client import Client, Result
from harness.cluster import Cluster
from harness.datasets import DataSet
from harness.oracle import Oracle
from harness.statistics import LIES, Statistics

STATIC = {"adaptive": "off", "join_order": "written"}
#: An order is given up once it has taken this much longer than the best so far.
_SLACK = 1.2
#: An adaptive run is given up at this regret, and counts as that.
_WORST_REGRET = 12


@dataclass
class Measured:
    seed: int
    family: str
    catalog: str
    variant: str
    #: Of the best order, and of the variant, in turns.
    static_seconds: list[float]
    seconds: list[float]
    pivots: list[str]

    @property
    def best_seconds(self) -> float:
        return statistics.median(self.static_seconds)

    @property
    def regret(self) -> float:
        return statistics.median(self.seconds) / self.best_seconds


class Engine:
    """A cluster with one case's tables, which have never been analyzed."""

    def __init__(self, cluster: Cluster, data: DataSet):
        self.cluster, self.client, self.tables = cluster, Client(cluster), data.tables
        for name, folder in self.tables.items():
            self.client.execute(
                f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{folder}/'"
            )

    def run(self, sql: str, limit: float, **settings) -> Result | None:
        """Gives `None` if the limit passed, or if a bad order filled the disk."""
        try:
            return self.client.run(sql, timeout_seconds=limit, **settings)
        except (psycopg.errors.QueryCanceled, psycopg.errors.DiskFull):
            faults.await_idle_workers(self.cluster, self.client)
            return None


def best_order(engine: Engine, case: Case) -> str:
    """Tries every order under a limit, which grows until one of them ends."""
    limit, times = 1.5, {}
    while not times:
        for sql in map(case.sql, case.trees()):
            if result := engine.run(sql, limit, **STATIC):
                times[sql] = result.seconds
                limit = min(limit, _SLACK * result.seconds)
        limit *= 3
    close = [sql for sql in times if times[sql] <= _SLACK * min(times.values())]
    return min(close, key=lambda sql: min(times[sql], engine.client.run(sql, **STATIC).seconds))


def measure(seed: int, options: argparse.Namespace) -> Iterator[Measured]:
    family, case = draw(seed, options.scale)
    rng = Random(seed)
    sql, lie = case.sql(rng.choice(case.trees())), rng.choice(list(LIES))
    variants = {name: parse_variant(name) for name in options.variants}
    threads = options.workers * options.slots
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pivotwell-hostile-")))
        data = case.write(folder, threads)

        def start(program: str) -> Engine:
            cluster = local.cluster(folder, options, program=program, disk="2GiB")
            return Engine(stack.enter_context(cluster), data)

        reference = start(str(paths.PROGRAM))
        engines = {program: start(program) for program in {it[0] for it in variants.values()}}
        Statistics(reference.client, reference.tables)
        best = best_order(reference, case)
        with contextlib.closing(Oracle(data.tables, threads)) as oracle:
            oracle.db.execute("SET disabled_optimizers = 'join_order,build_side_probe_side'")
            expected = oracle.expect(best)

        def take_turns(catalog: str) -> Iterable[Measured]:
            static: list[float] = []
            rows = {
                name: Measured(seed, family, catalog, name, static, [], []) for name in variants
            }
            for _ in range(options.repeats):
                result = reference.client.run(best, **STATIC)
                expected.check(result.rows)
                static.append(result.seconds)
                limit = _WORST_REGRET * static[0]
                for name, (program, settings) in variants.items():
                    row = rows[name]
                    if result := limit not in row.seconds and engines[program].run(
                        sql, limit, **settings
                    ):
                        expected.check(result.rows)
                        row.pivots = [f"{it.kind}@{it.slices_kept}" for it in result.adaptations]
                    row.seconds.append(result.seconds if result else limit)
            return rows.values()

        yield from take_turns("missing")
        catalogs = [Statistics(engine.client, engine.tables) for engine in engines.values()]
        yield from take_turns("true")
        for known in catalogs:
            known.set(LIES[lie])
        yield from take_turns(lie)


def parse_variant(text: str) -> tuple[str, dict[str, str]]:
    """A program and its settings, from `default` or from `NAME=VALUE,…`."""
    settings = dict(pair.split("=") for pair in text.split(",") if pair != "default")
    return settings.pop("program", str(paths.PROGRAM)), settings


def summary(rows: list[Measured], least_seconds: float) -> str:
    groups = defaultdict(list)
    for row in rows:
        if row.best_seconds >= least_seconds:
            groups[row.variant, row.family].append(row.regret)
            groups[row.variant, "~ all"].append(row.regret)
    lines = [f"Cases whose best order takes {least_seconds:g} s: count, median, worst, above 1.5"]
    for (variant, family), regrets in sorted(groups.items()):
        figures = f"{len(regrets):4} {statistics.median(regrets):5.2f} {max(regrets):5.2f}"
        above = sum(regret > 1.5 for regret in regrets)
        lines.append(f"{variant[-24:]:24} {family:12} {figures} {above:3}")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.hostile", description=hostile.__doc__)
    add = parser.add_argument
    add("--seeds", type=int, nargs="+", default=[0, 7], metavar="N", help="FIRST END [STEP]")
    add("--scale", type=float, default=1)
    add("--repeats", type=int, default=3)
    add(
        "--variants",
        nargs="+",
        default=["default"],
        metavar="NAME=VALUE,…",
        help="settings, or a `program`",
    )
    add("--least-seconds", type=float, default=1, help="shorter cases stay out of the summary")
    add("--json", type=Path, help="where to add a line for each case")
    add("--show", type=Path, nargs="+", metavar="JSON", help="sum up earlier runs, and run none")
    local.add_size_options(parser, workers=4, slots=1)
    options = parser.parse_args()
    earlier = (line for path in options.show or [] for line in path.read_text().splitlines())
    rows = [Measured(**json.loads(line)) for line in earlier]
    for seed in [] if options.show else range(*options.seeds):
        for row in measure(seed, options):
            rows.append(row)
            figures = f"{row.best_seconds:5.2f} s  regret {row.regret:5.2f} {row.variant[-24:]}"
            print(
                f"{seed} {row.family:12} {row.catalog:10} {figures}", *row.pivots, file=sys.stderr
            )
            if options.json:
                with options.json.open("a") as file:
                    print(json.dumps(asdict(row)), file=file)
    print(summary(rows, options.least_seconds))


if __name__ == "__main__":
    main()
