"""The peak hour's mix on the full tables. Arrivals do not wait for answers."""

import contextlib
import functools
import itertools
import math
from collections.abc import Iterator
from random import Random

import psycopg

from benchmarks.load import summary
from benchmarks.load.mix import Mix, Query
from benchmarks.load.traffic import Outcome, Traffic, poisson
from benchmarks.load.yardstick import Yardstick
from benchmarks.results import FLOOR_SECONDS
from benchmarks.scale import slowest, steps
from benchmarks.scale.clients import PROCESSES, send_from_processes
from benchmarks.scale.trial import Trial, in_any_order
from harness.answers import Expected

#: The pairs of one grow with the square of the scale, and the other returns billions of rows.
LEFT_OUT = ("discount_review", "export_for_a_spreadsheet")
_DRAWN = 200
_USERS = 600
_LOAD = 0.6
_LONG_QUERIES = 200
#: A query that takes longer alone is not run with `adaptive = off`, which could take for ever.
_LONGEST_WITH_A_REFERENCE = 0.5
_LIMIT_OF_A_REFERENCE = 3
_LONGEST_TIMED_TWICE = 1.0
#: While short queries fill the cluster, a long one waits for most of the step.
_LIMIT_AT_FULL_LOAD = 80


def times_alone(trial: Trial) -> tuple[list[Query], Yardstick]:
    """The mix and its yardstick. A query that fails alone counts as a failure, and is left out."""
    rows = {name: size.rows for name, size in trial.true_sizes().items()}
    queries = Mix(rows, trial.options.seed, _USERS, without=LEFT_OUT).draw(_DRAWN)
    totals = {
        steps.freight(name).strip().rstrip(";"): it for name, it in steps.answers(trial).items()
    }

    def time_alone(query: Query) -> tuple[float, Expected] | None:
        known = totals.get(query.sql)
        try:
            result = trial.client.run(query.sql, trial.options.traffic_limit)
            seconds, expected = result.seconds, known or in_any_order(result.rows)
            source = "totals" if known else "itself"
            if seconds < _LONGEST_WITH_A_REFERENCE and not known:
                with contextlib.suppress(psycopg.errors.QueryCanceled):
                    reference = trial.client.run(query.sql, _LIMIT_OF_A_REFERENCE, adaptive="off")
                    source, expected = "reference", in_any_order(reference.rows)
            if FLOOR_SECONDS < seconds < _LONGEST_TIMED_TWICE:
                seconds = min(seconds, trial.client.run(query.sql).seconds)
        except psycopg.Error as error:
            trial.failures += 1
            trial.save(template=query.template, outcome="failed", error=f"{error.sqlstate} {error}")
            return None
        expected.check(result.rows)
        trial.save(template=query.template, seconds_alone=round(seconds, 3), answer_from=source)
        return seconds, expected

    distinct = {it.sql: it for it in queries}
    timed = {
        sql: trial.kept(f"alone {sql}", functools.partial(time_alone, it))
        for sql, it in distinct.items()
    }
    yardstick = Yardstick.of({sql: it for sql, it in timed.items() if it})
    return [it for it in queries if timed[it.sql]], yardstick


def _endless(queries: list[Query], rng: Random) -> Iterator[Query]:
    return itertools.chain.from_iterable(
        rng.sample(queries, len(queries)) for _ in itertools.count()
    )


def _without_pause(
    queries: list[Query], clients: int, seconds: float, traffic: Traffic, rng: Random
) -> list[Outcome]:
    return traffic.for_a_time(_endless(queries, rng), math.ceil(clients / PROCESSES), seconds)


def _at_a_rate(
    queries: list[Query], rate: float, seconds: float, traffic: Traffic, rng: Random
) -> list[Outcome]:
    arriving = itertools.islice(_endless(queries, rng), math.ceil(rate / PROCESSES * seconds))
    return traffic.open_loop(poisson(list(arriving), rate / PROCESSES, rng))


def _all_at_once(queries: list[Query], traffic: Traffic, rng: Random) -> list[Outcome]:
    own = [it._replace(user=f"analyst_{rng.randrange(_USERS)}") for it in queries]
    return traffic.closed_loop(own, len(own))


def capacity(trial: Trial) -> float:
    """Queries a second, from clients that never pause."""

    def measure() -> float:
        queries, yardstick = times_alone(trial)
        send = functools.partial(_without_pause, queries, trial.options.clients, trial.seconds)
        users = {it.user for it in queries}
        outcomes, figures = send_from_processes(trial, send, yardstick, users, _LIMIT_AT_FULL_LOAD)
        trial.save(capacity=round(summary.throughput(outcomes), 2), **figures)
        return summary.throughput(outcomes)

    return float(trial.kept("capacity", measure))


def _arrivals(trial: Trial, rate: float) -> None:
    queries, yardstick = times_alone(trial)
    steps.mislead(trial)
    send = functools.partial(_at_a_rate, queries, rate, trial.seconds)
    first_query = trial.last_query() + 1
    outcomes, figures = send_from_processes(trial, send, yardstick, {it.user for it in queries})

    def slowdowns(outcomes: list[Outcome]) -> dict[int, float]:
        values = list(map(yardstick.slowdown, outcomes)) or [math.nan]
        return {p: round(summary.percentile(values, p), 1) for p in (50, 90, 99, 100)}

    short = [it for it in outcomes if yardstick.seconds_alone[it.query.sql] < FLOOR_SECONDS]
    trial.save(
        rate=round(rate, 2),
        slowdown=slowdowns(outcomes),
        short_queries=len(short),
        their_slowdown=slowdowns(short),
        **figures,
    )
    slowest.save_trace(trial, first_query, outcomes, yardstick)


def peak_hour(trial: Trial) -> None:
    _arrivals(trial, trial.options.rate)


def peak_hour_at_capacity(trial: Trial) -> None:
    _arrivals(trial, _LOAD * capacity(trial))


def peak_hour_with_faults(trial: Trial) -> None:
    """The faults come from outside. The step's name tells the report which aim applies."""
    peak_hour_at_capacity(trial)


def long_queries(trial: Trial) -> None:
    """The mix's reports, all at once. Each may take the whole step."""
    queries, yardstick = times_alone(trial)
    reports = [it for it in queries if it.template in ("revenue_by_currency", "key_accounts")]
    own = list(itertools.islice(itertools.cycle(reports), _LONG_QUERIES // PROCESSES))
    send = functools.partial(_all_at_once, own)
    trial.save(**send_from_processes(trial, send, yardstick, set(), trial.seconds)[1])
