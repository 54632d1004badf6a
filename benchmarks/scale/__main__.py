"""The scale benchmark's command line. It exits with 1 if any query was wrong or failed."""

import argparse
import contextlib
import itertools
import math
import signal
import sys
import time
from pathlib import Path

from benchmarks import scale
from benchmarks.scale import all_joins, peak_hour, steps, time_table
from benchmarks.scale.lookups import lookups
from benchmarks.scale.trial import Trial
from harness.statistics import LIES

#: Each step, with the seconds that it may take.
_STEPS = {
    step.__name__: (step, seconds)
    for step, seconds in (
        (steps.machines, 300),
        (steps.network, 120),
        (steps.load, 900),
        (steps.balance, 120),
        (steps.joins, 240),
        (steps.unordered_joins, 300),
        (lookups, 10),
        (steps.misled_joins, 240),
        (steps.misled_unordered_joins, 300),
        (all_joins.all_joins, 420),
        (all_joins.misled_all_joins, 420),
        (steps.routes, 180),
        (steps.lost_machine, 180),
        (steps.wrong_way, 300),
        (steps.reverse, 60),
        (steps.thrash, 300),
        (steps.extract, 90),
        (steps.version_split, 90),
        (peak_hour.times_alone, 180),
        (peak_hour.peak_hour, 60),
        (peak_hour.capacity, 20),
        (peak_hour.peak_hour_at_capacity, 120),
        (peak_hour.peak_hour_with_faults, 120),
        (peak_hour.long_queries, 420),
    )
}
#: A step that fills all its time gets this much more, to end what it has begun.
_GRACE_SECONDS = {
    "lookups": 60,
    "version_split": 90,
    **dict.fromkeys(("peak_hour", "peak_hour_at_capacity", "peak_hour_with_faults"), 90),
    "capacity": 90,
    "long_queries": 60,
}
_USUAL_END_SECONDS = 10
_RECOVERY_SECONDS = 20


class OutOfTime(KeyboardInterrupt):
    """As an interrupt, it has psycopg cancel the running statement."""


def parse_step(text: str) -> tuple[str, float]:
    name, _, seconds = text.partition("=")
    if name not in _STEPS:
        raise argparse.ArgumentTypeError(f"there is no step {name}")
    return name, float(seconds or _STEPS[name][1])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.scale",
        description=scale.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("steps", nargs="+", type=parse_step, metavar="STEP[=SECONDS]")
    add("--out", type=Path, required=True, help="a file of JSON lines")
    add("--server", metavar="HOST:PORT", default="127.0.0.1:5433")
    add("--console", metavar="HOST:PORT", default="127.0.0.1:5435")
    add("--coordinator-pid", type=int, required=True)
    add("--workers", type=int, required=True, help="how many to wait for")
    add("--may-lack", type=int, default=0, help="how many of them need not come")
    add("--scale-per-worker", type=float, default=36, help="36 is 180 million rows")
    add("--scale", type=float, help="of the tables, whatever the number of workers")
    add("--seed", type=int, default=1)
    add("--disorder", type=float, default=0.01, help="the share of rows that are out of order")
    add("--totals", type=Path, help="what the example `totals` has printed")
    add("--lie", choices=LIES, default="inverted")
    add("--leave-out", action="append", default=[], choices=all_joins.NAMES, metavar="JOIN")
    add("--repeats", type=int, default=1)
    add("--patience", type=float, default=1, help="multiplies the time limit of each query alone")
    add("--traffic-limit", type=float, default=30, help="seconds for a query of the peak hour")
    add("--rate", type=float, default=3, help="queries a second, in peak_hour")
    add("--loss-at", type=float, default=0, help="the Unix time at which lost_machine loses one")
    add("--clients", type=int, default=16, help="with which the capacity is found")
    add("--ends-at", type=float, default=math.inf, help="the Unix time when the machines go")
    return parser.parse_args()


def _interrupt(*_) -> None:
    raise OutOfTime


def take_step(trial: Trial, name: str, seconds: float) -> None:
    trial.step, trial.seconds = name, seconds
    if trial.seconds <= 0:
        trial.save(outcome="not run")
        return
    trial.save(outcome="begun", may_take=round(trial.seconds))
    signal.signal(signal.SIGALRM, _interrupt)
    limit = trial.seconds + _GRACE_SECONDS.get(name, 0)
    trial.deadline = time.monotonic() + limit
    signal.alarm(math.ceil(limit))
    try:
        _STEPS[name][0](trial)
        trial.save_memory()
    except (Exception, OutOfTime) as error:
        signal.alarm(_RECOVERY_SECONDS)
        trial.failures += 1
        trial.save(outcome="failed", error=repr(error))
        with contextlib.suppress(Exception, OutOfTime):
            # Closing the connection cancels whatever the step left running.
            trial.client.close()
            trial.connect()
            trial.save_memory()
    finally:
        signal.alarm(0)
    if table := time_table.of_step(name, trial.lines()):
        print(table, flush=True)
        with trial.options.out.with_suffix(".md").open("a") as file:
            print(table, file=file)


def seconds_for_the_first(remaining: list[tuple[str, float]], left: float) -> float:
    """When time is short, consecutive steps that fill their time all shrink by the same factor."""
    filling = [it for _, it in itertools.takewhile(lambda it: it[0] in _GRACE_SECONDS, remaining)]
    if filling:
        left = (left - _USUAL_END_SECONDS * len(filling)) * filling[0] / (sum(filling) or 1)
    return min(remaining[0][1], left)


def main() -> int:
    options = parse_options()
    trial = Trial(options)
    for at, (name, _) in enumerate(options.steps):
        left = options.ends_at - time.time()
        take_step(trial, name, seconds_for_the_first(options.steps[at:], left))
    trial.save(outcome="ended", failures=trial.failures)
    return int(trial.failures > 0)


if __name__ == "__main__":
    sys.exit(main())
