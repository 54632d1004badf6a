"""The rehearsal's command line."""

import argparse
import contextlib
import re
import resource
import sys
import time
from collections.abc import Iterator

from benchmarks import rehearsal
from benchmarks.rehearsal import clusters, crowd, tables
from benchmarks.rehearsal.clusters import Shape, Stage
from benchmarks.rehearsal.queries import Rehearsed, rehearse
from harness import datasets
from harness.client import Client
from harness.statistics import LIES

_PARTS = ("stand_ins", "crowd", "real")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.rehearsal",
        description=rehearsal.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add, shapes = parser.add_argument, [Shape(16, 1), Shape(1000, 1), Shape(240, 32)]
    add("--parts", nargs="+", choices=_PARTS, default=_PARTS)
    add("--suites", nargs="+", choices=datasets.SUITES, default=datasets.SUITES)
    add("--shapes", nargs="+", type=Shape.parse, default=shapes, help="the first is the yardstick")
    add("--queries", type=re.compile, default="", help="a pattern for their names")
    add("--lie", choices=LIES, help="about the tables' sizes")
    add("--limit", type=float, default=60, help="seconds that a query may take")
    add("--pace", type=float, default=0.1, help="the share of a task's time that a stand-in waits")
    add("--bytes-a-slot", type=float, default=tables.BYTES_A_SLOT)
    add("--real-scale", type=float, default=2, help="of the real workers' tables")
    add("--crowd-seconds", type=float, default=30)
    add("--crowd-queries", type=int, default=200)
    return parser.parse_args()


def chosen(suite: str, options: argparse.Namespace) -> dict[str, str]:
    return {
        name: it for name, it in datasets.queries(suite).items() if options.queries.search(name)
    }


@contextlib.contextmanager
def loaded(suite: str, shape: Shape, is_real: bool, options: argparse.Namespace) -> Iterator[Stage]:
    began = time.monotonic()
    sql = "" if "crowd" in options.parts else " ".join(chosen(suite, options).values())
    with (
        clusters.of_real_workers(suite, shape, options.real_scale)
        if is_real
        else clusters.of_stand_ins(suite, shape, options.bytes_a_slot, sql)
    ) as stage:
        with contextlib.closing(Client(stage.sql)) as client:
            ((files, size),) = client.records(
                "SELECT sum(files), sum(file_bytes) AS b FROM system.tables"
            )
            for name, lie in LIES[options.lie](stage.sizes()).items() if options.lie else ():
                client.execute(
                    f"ALTER TABLE {name} SET (row_count = {lie.rows}, size_bytes = {lie.bytes})"
                )
        print(
            f"== {suite} on {shape} {'real workers' if is_real else 'stand-ins'}: {files:,} files, "
            f"{int(size) / 1e9:,.1f} GB, loaded in {time.monotonic() - began:.0f} s"
        )
        yield stage


def walls_of(suite: str, is_real: bool, options: argparse.Namespace) -> Iterator[str]:
    queries = chosen(suite, options)
    small: dict[str, Rehearsed] = {}
    for shape in options.shapes:
        with loaded(suite, shape, is_real, options) as stage:
            if stage.set_pace:
                stage.set_pace(options.pace)
            for name, sql in queries.items() if is_real or "stand_ins" in options.parts else ():
                print(
                    rehearsed := rehearse(stage, f"{suite} {name}", sql, options.limit), flush=True
                )
                walls = rehearsed.walls(small.setdefault(name, rehearsed))
                yield from (f"{suite} {name} on {shape} {wall}" for wall in walls)
            is_full_size = shape in (options.shapes[1:] or options.shapes)
            if suite == "freight" and "crowd" in options.parts and is_full_size and not is_real:
                seconds, count = options.crowd_seconds, options.crowd_queries
                for walls in (
                    crowd.peak_hour(stage, seconds),
                    crowd.lookups(stage, seconds / 3),
                    crowd.long_queries(stage, count, seconds),
                ):
                    yield from (f"on {shape}, {wall}" for wall in walls)


def main() -> int:
    options, walls = parse_options(), []
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    legs = [(it, False) for it in options.suites if "stand_ins" in options.parts]
    legs = legs or [("freight", False)] * ("crowd" in options.parts)
    legs += [(it, True) for it in options.suites if "real" in options.parts]
    for suite, is_real in legs:
        for wall in walls_of(suite, is_real, options):
            walls.append(wall + (", with real workers" if is_real else ""))
            print("WALL:", walls[-1], flush=True)
    print(f"\n{len(walls)} walls", *walls, sep="\n")
    return int(bool(walls))


if __name__ == "__main__":
    sys.exit(main())
