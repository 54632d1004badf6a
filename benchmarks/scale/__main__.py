"""The scale benchmark's command line. It exits with 1 if any query was wrong or failed."""

import argparse
import sys
from pathlib import Path

import psycopg

from benchmarks import scale
from benchmarks.scale import steps
from benchmarks.scale.peak_hour import peak_hour
from benchmarks.scale.trial import Trial
from harness.statistics import LIES

_STEPS = {
    step.__name__: step
    for step in (
        steps.network,
        steps.load,
        steps.joins,
        steps.wrong_way,
        steps.reverse,
        steps.thrash,
        steps.version_split,
        peak_hour,
    )
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.scale",
        description=scale.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("steps", nargs="+", choices=_STEPS)
    add("--out", type=Path, required=True, help="a file of JSON lines")
    add("--server", metavar="HOST:PORT", default="127.0.0.1:5433")
    add("--coordinator-pid", type=int, required=True)
    add("--workers", type=int, required=True, help="how many to wait for")
    add("--may-lack", type=int, default=0, help="how many of them need not come")
    add("--scale-per-worker", type=float, default=21, help="21 is 105 million rows")
    add("--scale", type=float, help="of the tables, whatever the number of workers")
    add("--seed", type=int, default=1)
    add("--lies", type=lambda text: text.split(","), default=["inverted"], help=", ".join(LIES))
    add("--repeats", type=int, default=1)
    add("--limit", type=float, default=240, help="seconds that a query may take")
    add("--seconds", type=float, default=300)
    add("--clients", type=int, default=200)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    trial = Trial(options)
    for trial.step in options.steps:
        try:
            _STEPS[trial.step](trial)
        except psycopg.Error as error:
            trial.failures += 1
            trial.save(outcome="failed", error=f"{error.sqlstate} {error}")
        trial.save_memory()
    return int(trial.failures > 0)


if __name__ == "__main__":
    sys.exit(main())
