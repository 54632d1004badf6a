"""The comparison's command line."""

import argparse
import sys
from pathlib import Path

from benchmarks import compare, local, medians
from benchmarks.compare import report, turns
from benchmarks.compare.turns import OURS, PEERS
from benchmarks.results import Results
from harness import datasets, paths

#: Held-out queries also get rows that nobody has tuned to.
_HELD_OUT_SEED = 2


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.compare",
        description=compare.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("suites", nargs="+", choices=datasets.SUITES)
    add("--scale", type=float, default=1)
    add("--seed", type=int, help=f"of the data; default: 1, or {_HELD_OUT_SEED} if held out")
    add("--disorder", type=float, default=0, help="the share of freight's rows that are misplaced")
    add("--engines", nargs="+", choices=[*OURS, *PEERS], default=[*OURS, *PEERS])
    add("--baseline", metavar="PROGRAM", help="another build of Pivotwell")
    add("--queries", nargs="+", default=[""], metavar="PREFIX", help="default: all")
    add("--held-out", action="store_true", help="run the queries kept for the final measurement")
    add("--repeats", type=int, default=3)
    add("--limit", type=float, default=60, metavar="SECONDS", help="a longer query has failed")
    local.add_size_options(parser, workers=4, slots=3)
    add("--out", default=str(paths.TARGET / "benchmarks"), help="gets every run, and the medians")
    options = parser.parse_args()
    if options.repeats < 1:
        parser.error("--repeats must be at least 1")
    if options.disorder and set(options.suites) != {"freight"}:
        parser.error("only freight can be made with --disorder")
    if options.seed is None:
        options.seed = _HELD_OUT_SEED if options.held_out else 1
    options.engines = list(dict.fromkeys(options.engines))
    if options.baseline:
        options.engines += [turns.baseline_of(it) for it in OURS if it in options.engines]
    return options


def chosen_queries(suite: str, options: argparse.Namespace) -> dict[str, str]:
    queries = datasets.held_out_queries(suite) if options.held_out else datasets.queries(suite)
    if not queries:
        sys.exit(f"{suite} has no held-out queries. These do: {', '.join(datasets.HALVED_SUITES)}.")
    queries = {name: queries[name] for name in queries if name.startswith(tuple(options.queries))}
    if not queries:
        sys.exit(f"No query of {suite} begins with any of {options.queries}.")
    return queries


def run(suite: str, queries: dict[str, str], options: argparse.Namespace) -> Results:
    name = f"{suite}-{options.scale:g}-{'held_out' if options.held_out else 'compare'}"
    results = Results(vars(options) | {"suite": suite, "json": f"{options.out}/{name}.json"})
    data = datasets.dataset(suite, options.scale, options.seed, options.disorder)
    turns.time_queries(data, queries, options, results)
    medians.save(results, Path(options.out, f"{name}.csv"))
    print(report.table(results), end="\n\n", flush=True)
    return results


def main() -> int:
    options = parse_options()
    queries = {suite: chosen_queries(suite, options) for suite in options.suites}
    suites = [run(suite, chosen, options) for suite, chosen in queries.items()]
    for results in suites:
        print(report.summary(results), end="\n\n")
    ours = [engine for engine in OURS if engine in options.engines]
    if any(run.variant.engine in ours for it in suites for run in report.faults(it)):
        print("no total, since Pivotwell did not answer every query rightly")
        return 1
    if ours:
        total = sum(report.total(results, engine) for results in suites for engine in ours)
        print(f"total {total:.3f} s")
    return 0


if __name__ == "__main__":
    sys.exit(main())
