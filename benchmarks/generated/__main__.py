"""The command line of the generated joins."""

import argparse
import contextlib
import hashlib
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random
from statistics import geometric_mean, median

import duckdb
import psycopg
from tabulate import tabulate

from benchmarks import faults, generated, local
from benchmarks.generated.joins import Join
from benchmarks.generated.tables import Schema
from benchmarks.processor import ProcessorTime
from harness import datasets
from harness.answers import Expected
from harness.database import Database
from harness.oracle import Oracle
from harness.statistics import LIES

#: A shorter time counts as this.
_LEAST_SECONDS = 0.1
_TABLES = (2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 25)
#: A join is drawn again if its rows at the large size are not between these.
_JOINED_ROWS = range(1000, 10**15)
#: Beyond so many rows, a form that groups nothing early is not tried.
_MOST_PLAIN_ROWS = 10**8
_TRUE, _HAND = "true", "by hand"


@dataclass
class Case:
    name: str
    join: Join
    sql: str
    #: By size, and then by the state of the catalog or `_HAND`.
    seconds: list[dict[str, float]] = field(default_factory=list)

    def slowest(self, size: int) -> float:
        return max(it for name, it in self.seconds[size].items() if name != _HAND)

    def figures(self) -> dict[str, float]:
        small, large = self.seconds[0], self.seconds[-1]
        over_hand = self.slowest(-1) / large[_HAND]
        return {
            "regret": self.slowest(-1) / large[_TRUE],
            "over hand": over_hand,
            "growth": over_hand / (self.slowest(0) / small[_HAND]),
        }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.generated",
        description=generated.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--joins", type=int, default=44)
    add("--only", nargs="+", type=int, metavar="NUMBER", help="run these of them")
    add("--scales", nargs="+", type=float, default=[3, 12], help="millions of rows in the largest")
    add("--lies", nargs="*", choices=LIES, default=["too_small", "too_large", "inverted"])
    add("--runs", type=int, default=3, help="of which the median counts")
    add("--limit", type=float, default=20, help="seconds that a run may take")
    add("--processor", action="store_true", help="go by processor time, on a busy machine")
    add("--verbose", action="store_true", help="print each join, and its pivots with reasons")
    local.add_size_options(parser, workers=4, slots=3)
    return parser.parse_args()


def draw_cases(
    schema: Schema, largest: datasets.DataSet, seed: int, numbers: list[int]
) -> Iterator[Case]:
    with contextlib.closing(Oracle(largest.tables, threads=4)) as oracle:
        for number in numbers:
            rng, tables = Random(f"{seed} {number}"), _TABLES[number % len(_TABLES)]
            while _joined_rows(oracle, join := Join.draw(schema, tables, rng)) not in _JOINED_ROWS:
                pass
            yield Case(f"{number:02} of {tables}", join, join.in_no_order(rng))


def _joined_rows(oracle: Oracle, join: Join) -> int:
    try:
        return sum(row[1] for row in oracle.db.execute(join.grouped()).fetchall())
    except (duckdb.OutOfRangeException, duckdb.ConversionException):
        return _JOINED_ROWS.stop


def seconds_of(
    database: Database,
    label: str,
    sql: str,
    expected: Expected,
    options: argparse.Namespace,
    **settings: str,
) -> float:
    """A run that is stopped counts as its limit, and is not repeated."""
    times, cores = [], options.workers * options.slots
    for _ in range(options.runs):
        used = ProcessorTime(node.pid for node in database.cluster.nodes)
        try:
            result = database.client.run(sql, timeout_seconds=options.limit, **settings)
        except (
            psycopg.errors.QueryCanceled,
            psycopg.errors.InsufficientResources,
            psycopg.errors.DiskFull,
        ) as error:
            print(f"{label}: {error}", flush=True)
            faults.await_idle_workers(database.cluster, database.client)
            return float(options.limit)
        times.append(used.seconds() / cores if options.processor else result.seconds)
        expected.check(result.rows)
    pivots = Counter(it.kind for it in result.adaptations)
    print(f"{label}: {' '.join(f'{it:.3f}' for it in times)} {dict(pivots)}", flush=True)
    for it in result.adaptations if options.verbose else ():
        print(f"    {it.kind} of {it.join_id}: {it.reason}")
    return max(median(times), _LEAST_SECONDS)


def measure(database: Database, cases: list[Case], options: argparse.Namespace) -> None:
    for case in cases:
        grouped, forms = case.join.grouped(), []
        expected = database.expect(grouped)
        forms.append(seconds_of(database, f"{case.name}, grouped", grouped, expected, options))
        if _joined_rows(database.oracle, case.join) <= _MOST_PLAIN_ROWS:
            label, sql = f"{case.name}, in order", case.join.in_good_order()
            forms.append(seconds_of(database, label, sql, expected, options, join_order="written"))
        case.seconds.append({_HAND: min(forms)})
    for catalog in [_TRUE, *options.lies]:
        database.set_statistics(LIES.get(catalog))
        for case in cases:
            label, expected = f"{case.name}, {catalog}", database.expect(case.join.grouped())
            case.seconds[-1][catalog] = seconds_of(database, label, case.sql, expected, options)


def main() -> int:
    options = parse_options()
    schema = Schema.draw(Random(options.seed))
    name = f"generated-{hashlib.sha256(schema.ddl().encode()).hexdigest()[:8]}"
    sizes = [datasets.from_ddl(name, schema.ddl(), it, options.seed) for it in options.scales]
    numbers = options.only or list(range(options.joins))
    cases = list(draw_cases(schema, sizes[-1], options.seed, numbers))
    for case in cases if options.verbose else ():
        print(f"{case.name}: {case.sql}")
    for data in sizes:
        print(f"== {data.folder.name}")
        with (
            local.cluster(data.folder, options) as cluster,
            local.StoredDatabase(cluster, data) as database,
        ):
            measure(database, cases, options)
    rows = [{"join": it.name} | it.seconds[-1] | it.figures() for it in cases]
    print(tabulate(rows, "keys", floatfmt=".2f"))
    for figure in cases[0].figures():
        values = [it.figures()[figure] for it in cases]
        print(f"{figure}: geometric mean {geometric_mean(values):.2f}, worst {max(values):.2f}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
