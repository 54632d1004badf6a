"""The benchmark's command line. It exits with 1 if any answer was wrong or missing."""

import argparse
import itertools
import os
import subprocess
import sys
from pathlib import Path

import benchmarks
from benchmarks import local, measure, medians, plot, report, variants
from benchmarks.results import Results
from harness import datasets, paths
from harness.statistics import LIES


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "scripts/bench",
        description=benchmarks.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("suite", nargs="?", choices=datasets.SUITES, default="tpch")
    add("--scale", type=float, default=1)
    add("--stored", action="store_true", help="load the tables, in place of reading their files")
    add("--parts", nargs="+", choices=variants.PARTS, default=["speed", "regret", "latency"])
    add("--queries", nargs="+", default=[""], metavar="PREFIX", help="default: all")
    add("--lies", nargs="+", choices=LIES, default=list(LIES))
    add("--repeats", type=int, default=3)
    add("--closer-look", type=int, default=0, metavar="REPEATS", help="for ratios near their aim")
    add("--patience", type=float, default=10, help="give up at this multiple of the usual time")
    add(
        "--processor-time",
        action="store_true",
        help="on a busy machine: count processor seconds for each slot, in place of the clock",
    )
    local.add_size_options(parser, workers=4, slots=3)
    add("--baseline", metavar="PROGRAM", default=str(paths.PROGRAM), help="default: this one")
    add("--json", help="where to write every run; default: under target/benchmarks")
    add("--csv", help="where to write the medians, as SUITE-SCALE-PART.csv")
    add("--plot", metavar="SVG", help="where to draw the regret")
    add(
        "--show",
        nargs="+",
        metavar="JSON",
        help="merge and report earlier results, and run nothing",
    )
    return parser.parse_args()


def run(options: argparse.Namespace) -> Results:
    queries = datasets.queries(options.suite)
    queries = {name: queries[name] for name in queries if name.startswith(tuple(options.queries))}
    if not queries:
        sys.exit(f"No query of {options.suite} begins with any of {options.queries}.")
    default = paths.TARGET / "benchmarks" / f"{options.suite}-{options.scale:g}.json"
    options.json = options.json or str(default)
    results = Results(vars(options) | {"commit": commit(), "cores": len(os.sched_getaffinity(0))})
    if "latency" in options.parts:
        results.latency_seconds = measure.time_tiny_join(options)
    needed = variants.needed(options.parts, options.lies)
    sparks = [variant for variant in needed if variant.engine == variants.SPARK.engine]
    if ours := [variant for variant in needed if variant not in sparks]:
        programs = {
            variants.ADAPTIVE.engine: paths.PROGRAM,
            variants.BASELINE.engine: options.baseline,
        }

        def start(engine: str):
            return local.database(
                options.suite, options.scale, options, options.stored, program=programs[engine]
            )

        expected = measure.time_queries(start, queries, ours, results)
        answers = {name: (sql, expected[name]) for name, sql in queries.items()}
    if sparks:
        # Imported here because only these parts need its packages.
        from benchmarks import spark

        spark.time_queries(datasets.dataset(options.suite, options.scale), answers, sparks, results)
    results.save()
    return results


def commit() -> str:
    describe = ["git", "-C", paths.ROOT, "describe", "--always", "--dirty"]
    return subprocess.run(describe, capture_output=True, text=True).stdout.strip() or "unknown"


def main() -> int:
    options = parse_options()
    earlier = [Results.load(Path(path)) for path in options.show or []]
    suites = Results.merged(earlier or [run(options)])
    for results in suites:
        print(report.table(results), report.summary(results), sep="\n\n")
    for smaller, larger in itertools.pairwise(suites):
        if growth := report.growth(smaller, larger):
            print(growth)
    if options.csv:
        medians.save(suites[0], Path(options.csv))
    if options.plot:
        plot.draw(suites, Path(options.plot))
    return int(any(results.faults for results in suites))


if __name__ == "__main__":
    sys.exit(main())
