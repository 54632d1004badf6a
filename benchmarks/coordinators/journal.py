"""What it costs a query that it can be taken over.

Two clusters take turns at the same queries over Flight SQL. One has a single coordinator, and so
keeps no journal. The other has two. Every answer is checked.
"""

import argparse
import contextlib
import time
from collections.abc import Iterator
from statistics import geometric_mean, median

from benchmarks import local
from benchmarks.load.summary import percentile
from harness import datasets, flight
from harness.statistics import LIES

_SHORT = "22_point_lookup"
_SHORT_REPEATS = 200


def _seconds(cursor, sql: str, expected) -> float:
    started = time.perf_counter()
    cursor.execute(sql)
    table = cursor.fetch_arrow_table()
    seconds = time.perf_counter() - started
    expected.check(list(zip(*(column.to_pylist() for column in table.columns), strict=True)))
    return seconds


def measure(options: argparse.Namespace, catalog: str) -> Iterator[str]:
    queries = datasets.queries("freight")
    with contextlib.ExitStack() as stack:
        cursors = []
        for count in (1, 2):
            shape = {"coordinators": count, "catalog": catalog}
            database = stack.enter_context(
                local.database("freight", options.scale, options, **shape)
            )
            database.set_statistics(LIES["too_small"])
            connection = stack.enter_context(flight.connect(database.cluster))
            cursors.append(stack.enter_context(connection.cursor()))

        def times(sql: str, repeats: int) -> list[list[float]]:
            """Without a journal and with one, after a run of each that is not counted."""
            both: list[list[float]] = [[], []]
            for turn in range(repeats + 1):
                for which in (turn % 2, 1 - turn % 2):
                    both[which].append(_seconds(cursors[which], sql, database.expect(sql)))
            return [seconds[1:] for seconds in both]

        medians = {}
        for name, sql in queries.items():
            if len(database.expect(sql)) < 100_000:
                medians[name] = [median(seconds) for seconds in times(sql, options.repeats)]
                print(name, *(f"{seconds:.3f} s" for seconds in medians[name]), flush=True)
        totals = [sum(pair[which] for pair in medians.values()) for which in (0, 1)]
        ratios = [journal / plain for plain, journal in medians.values()]
        yield (
            f"journal, {len(medians)} freight joins: {totals[0]:.2f} s without, {totals[1]:.2f} s "
            f"with ({totals[1] / totals[0] - 1:+.1%}; geometric mean "
            f"{geometric_mean(ratios) - 1:+.1%}, worst {max(ratios) - 1:+.0%})"
        )
        plain, journal = times(queries[_SHORT], _SHORT_REPEATS)
        yield (
            f"journal, point lookup: median {1000 * median(plain):.1f} ms without, "
            f"{1000 * median(journal):.1f} ms with; p99 {1000 * percentile(plain, 99):.1f} ms "
            f"and {1000 * percentile(journal, 99):.1f} ms"
        )
