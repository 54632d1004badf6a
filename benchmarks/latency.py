"""How soon rows come from the freight tables: point-lookup joins, and the start of large extracts.

An extract's total time is that of a client which only buffers the rows. A client that decoded
them as they came would take longer, and make the first rows look earlier. Every answer is checked.
"""

import argparse
import time
from statistics import median

from benchmarks import local
from benchmarks.load.mix import Mix
from benchmarks.load.summary import percentile
from harness import datasets
from harness.database import Database

_LOOKUPS = ("track_a_parcel", "explain_an_invoice", "quote_a_lane")
_SMALL_BUILD_EXTRACT = """
SELECT s.shipment_id, s.tracking_number, s.price, d.city
FROM shipments s JOIN depots d ON d.depot_id = s.destination_depot_id
WHERE s.service = 'express'
"""


def time_lookups(database: Database, name: str, queries: list[str]) -> str:
    for sql in queries:
        database.expect(sql)
    database.check(queries[0])
    times = [1000 * database.check(sql).seconds for sql in queries]
    return f"{name}: median {median(times):.1f} ms, p99 {percentile(times, 99):.1f} ms"


def seconds_to_first_row(database: Database, sql: str) -> float:
    started = time.perf_counter()
    stream = database.client.connection.cursor().stream(sql, size=100)
    first = next(stream)
    seconds = time.perf_counter() - started
    database.expect(sql).check([first, *stream])
    return seconds


def time_extract(database: Database, name: str, sql: str, repeats: int) -> str:
    total = median(database.check(sql).seconds for _ in range(repeats))
    firsts = [seconds_to_first_row(database, sql) for _ in range(repeats)]
    return (
        f"{name}: {len(database.expect(sql)):,} rows in {total:.2f} s, the first after "
        f"{1000 * median(firsts):.0f} ms ({median(firsts) / total:.1%}; "
        f"at worst {max(firsts) / total:.1%})"
    )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.latency", description=__doc__)
    parser.add_argument("--scale", type=float, default=30)
    parser.add_argument("--lookups", type=int, default=100, help="of each kind")
    parser.add_argument("--repeats", type=int, default=3, help="of each extract")
    parser.add_argument("--seed", type=int, default=1)
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    suite = datasets.queries("freight")
    with local.database("freight", options.scale, options) as database:
        mix = Mix(database.statistics.row_counts, options.seed)
        for name in _LOOKUPS:
            queries = [mix.instance(name).sql for _ in range(options.lookups)]
            print(time_lookups(database, name, queries))
        name = "22_point_lookup"
        print(time_lookups(database, name, [suite[name]] * options.lookups))
        print(time_extract(database, "small build side", _SMALL_BUILD_EXTRACT, options.repeats))
        name = "23_large_extract"
        print(time_extract(database, name, suite[name], options.repeats))


if __name__ == "__main__":
    main()
