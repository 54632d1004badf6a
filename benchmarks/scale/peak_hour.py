"""The peak hour's mix at a share of the cluster's capacity. Arrivals do not wait for answers."""

import functools
import itertools
import math
import time
from collections.abc import Iterator
from random import Random

from benchmarks.load import summary
from benchmarks.load.mix import Mix, Query
from benchmarks.load.traffic import Outcome, Traffic, poisson
from benchmarks.load.yardstick import Yardstick, non_adaptive_answer
from benchmarks.results import FLOOR_SECONDS
from benchmarks.scale import steps
from benchmarks.scale.clients import PROCESSES, send_from_processes
from benchmarks.scale.trial import Trial
from harness.statistics import LIES

#: So few keep each template's share, but for the export, which one client could not take in.
_DRAWN = 200
_USERS = 600
_LOAD = 0.6
_SECONDS_TO_FIND_CAPACITY = 10
#: The mix has reports that read whole tables, and those should take about a second.
_SCALE_PER_WORKER = 0.25


def small_tables(trial: Trial) -> None:
    trial.scale = trial.options.workers * _SCALE_PER_WORKER
    steps.load(trial)
    queries, yardstick = _timed_queries(trial)
    seconds_alone = sum(yardstick.seconds_alone[it.sql] for it in queries)
    capacity = _capacity(trial, queries, yardstick)
    trial.save(seconds_alone=round(seconds_alone, 1), capacity=round(capacity, 1))


def _endless(queries: list[Query], rng: Random) -> Iterator[Query]:
    return itertools.chain.from_iterable(rng.sample(queries, _DRAWN) for _ in itertools.count())


def _without_pause(
    queries: list[Query], clients: int, traffic: Traffic, rng: Random
) -> list[Outcome]:
    return traffic.for_a_time(_endless(queries, rng), clients, _SECONDS_TO_FIND_CAPACITY)


def _at_a_rate(
    queries: list[Query], rate: float, seconds: float, traffic: Traffic, rng: Random
) -> list[Outcome]:
    arriving = list(itertools.islice(_endless(queries, rng), math.ceil(rate * seconds)))
    return traffic.open_loop(poisson(arriving, rate, rng))


def _capacity(trial: Trial, queries: list[Query], yardstick: Yardstick) -> float:
    """Queries a second, from clients that never pause."""

    def measure() -> float:
        clients = math.ceil(trial.options.clients / PROCESSES)
        send = functools.partial(_without_pause, queries, clients)
        outcomes, figures = send_from_processes(trial, send, yardstick, {it.user for it in queries})
        trial.save(**figures)
        return summary.throughput(outcomes)

    return trial.kept("capacity", measure)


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
    trial.scale = trial.options.workers * _SCALE_PER_WORKER
    queries, yardstick = _timed_queries(trial)
    rate = _LOAD * _capacity(trial, queries, yardstick)
    trial.lie(LIES[trial.options.lie](trial.true_sizes()))
    began = time.time()
    send = functools.partial(_at_a_rate, queries, rate / PROCESSES, trial.seconds)
    outcomes, figures = send_from_processes(trial, send, yardstick, {it.user for it in queries})

    def slowdowns(outcomes: list[Outcome]) -> dict:
        values = list(map(yardstick.slowdown, outcomes)) or [math.nan]
        return {p: round(summary.percentile(values, p), 1) for p in (50, 90, 99, 100)}

    short = [it for it in outcomes if yardstick.seconds_alone[it.query.sql] < FLOOR_SECONDS]
    trial.save(
        load=_LOAD,
        seconds=round(trial.seconds),
        slowdown=slowdowns(outcomes),
        short_queries=len(short),
        their_slowdown=slowdowns(short),
        **figures,
        templates=summary.by_template(outcomes, yardstick),
    )
    (retried,) = trial.client.records(
        "SELECT count(*) AS queries FROM system.queries WHERE attempts_retried > 0 "
        f"AND extract(epoch FROM submitted_at) > {began}"
    )
    trial.save(queries_with_retries=retried.queries)


def peak_hour_with_faults(trial: Trial) -> None:
    """The faults come from outside. The step's name tells the report which aim applies."""
    peak_hour(trial)
