"""The peak hour's mix from clients that never pause, so that their number is always running."""

import functools
import itertools
import math
import time
from random import Random

from benchmarks.load import summary
from benchmarks.load.mix import Mix, Query
from benchmarks.load.traffic import Outcome, Traffic
from benchmarks.load.yardstick import Yardstick, non_adaptive_answer
from benchmarks.results import FLOOR_SECONDS
from benchmarks.scale import steps
from benchmarks.scale.trial import Trial
from harness.statistics import LIES

#: So few keep each template's share, but for the export, which one client could not take in.
_DRAWN = 200
_USERS = 20
#: The mix has reports that read whole tables, and those should take about a second.
_SCALE_PER_WORKER = 0.25


def small_tables(trial: Trial) -> None:
    trial.scale = trial.options.workers * _SCALE_PER_WORKER
    steps.load(trial)
    queries, yardstick = _timed_queries(trial)
    trial.save(seconds_alone=round(sum(yardstick.seconds_alone[it.sql] for it in queries), 1))


def _timed_queries(trial: Trial) -> tuple[list[Query], Yardstick]:
    """Each is timed alone just once, after its reference run has warmed the caches."""
    rows = {name: size.rows for name, size in trial.true_sizes().items()}
    queries = Mix(rows, trial.options.seed, _USERS).draw(_DRAWN)

    def time_alone() -> Yardstick:
        trial.tell_the_truth()
        expect = functools.partial(non_adaptive_answer, trial.client)
        return Yardstick(trial.client, queries, expect, tries=("on",))

    return queries, trial.kept("yardstick", time_alone)


def peak_hour(trial: Trial) -> None:
    options, (queries, yardstick) = trial.options, _timed_queries(trial)
    trial.lie(LIES[options.lie](trial.true_sizes()))
    rng, spent, began = Random(options.seed), trial.coordinator_seconds(), time.time()
    endless = itertools.chain.from_iterable(rng.sample(queries, _DRAWN) for _ in itertools.count())
    with Traffic(trial.cluster.connect) as traffic:
        outcomes = traffic.for_a_time(endless, options.clients, trial.seconds)
        spent = trial.coordinator_seconds() - spent
        yardstick.check(outcomes)
    errors = [outcome.error for outcome in outcomes if outcome.error]
    trial.failures += len(errors)

    def slowdowns(outcomes: list[Outcome]) -> dict:
        values = list(map(yardstick.slowdown, outcomes)) or [math.nan]
        return {p: round(summary.percentile(values, p), 1) for p in (50, 90, 99, 100)}

    short = [it for it in outcomes if yardstick.seconds_alone[it.query.sql] < FLOOR_SECONDS]
    trial.save(
        clients=options.clients,
        seconds=round(trial.seconds),
        queries=len(outcomes),
        per_second=round(summary.throughput(outcomes), 1),
        slowdown=slowdowns(outcomes),
        short_queries=len(short),
        their_slowdown=slowdowns(short),
        errors=len(errors),
        first_errors=errors[:5],
        coordinator_cores=round(spent / max(outcome.ended for outcome in outcomes), 2),
        templates=summary.by_template(outcomes, yardstick),
    )
    (retried,) = trial.client.records(
        "SELECT count(*) AS queries FROM system.queries WHERE attempts_retried > 0 "
        f"AND extract(epoch FROM submitted_at) > {began}"
    )
    trial.save(queries_with_retries=retried.queries)
