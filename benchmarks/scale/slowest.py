"""Why the slowest queries of a peak hour were slow, and how slow the arrivals alone make them."""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import psycopg

from benchmarks.load.summary import percentile
from benchmarks.load.traffic import Outcome
from benchmarks.load.yardstick import Yardstick
from benchmarks.results import FLOOR_SECONDS
from benchmarks.scale.trial import Trial

_TRACED = 16
_SENDERS = 3
_SECONDS_TO_READ = 15


class _Ran(NamedTuple):
    outcome: Outcome
    query_id: int
    cpu_seconds: float
    alone: float


@dataclass
class Job:
    """Times are in seconds. Its `work` is in those of the whole cluster."""

    arrival: float
    work: float
    alone: float


def on_a_perfect_cluster(jobs: list[Job]) -> Iterator[float]:
    """The slowdowns if the least work left always went first, and nothing else cost any time.

    No job takes a larger share of the cluster than it did alone.
    """
    coming = sorted(jobs, key=lambda it: -it.arrival)
    now, running = 0.0, list[tuple[float, Job]]()
    while coming or running:
        running.sort(key=lambda it: it[0])
        free, shares = 1.0, []
        for _, job in running:
            shares.append(min(free, job.work / job.alone))
            free -= shares[-1]
        served = list(zip(running, shares, strict=True))
        ends = [left / share if share > 0 else math.inf for (left, _), share in served]
        arrives = coming[-1].arrival - now if coming else math.inf
        step = min([arrives, *ends])
        now, running = now + step, []
        for ((left, job), share), end in zip(served, ends, strict=True):
            if end <= step:
                yield (now - job.arrival) / max(job.alone, FLOOR_SECONDS)
            else:
                running.append((left - share * step, job))
        if arrives <= step:
            running.append((coming[-1].work, coming.pop()))


def _with_their_rows(
    trial: Trial, first_query: int, outcomes: list[Outcome], yardstick: Yardstick
) -> Iterator[_Ran]:
    """A user's runs of one text are in the history in the order in which they were sent."""
    rows = defaultdict(list)
    for row in trial.client.records(
        f"""SELECT query_id, user_name, sql, cpu_seconds FROM system.queries
        WHERE query_id >= {first_query} ORDER BY query_id"""
    ):
        rows[row.user_name, row.sql].append(row)
    for it in sorted(outcomes, key=lambda it: it.sent):
        if own := rows[it.query.user, it.query.sql]:
            row = own.pop(0)
            yield _Ran(it, row.query_id, row.cpu_seconds or 0, yardstick.seconds_alone[row.sql])


def _describe(trial: Trial, ran: _Ran, all_ran: list[_Ran]) -> dict[str, object]:
    own = ran.outcome
    beside = [
        f"{it.query.template} {it.planned - own.planned:.2f} to {it.ended - own.planned:.2f}"
        for it, _, _, alone in all_ran
        if alone > FLOOR_SECONDS and it.planned < own.ended and own.planned < it.ended
        if it is not own
    ]
    return {
        "template": own.query.template,
        "user": own.query.user,
        "began": round(own.planned, 2),
        "seconds": round(own.seconds, 3),
        "alone": round(ran.alone, 3),
        "cpu_seconds": round(ran.cpu_seconds, 2),
        "beside": beside[:_TRACED],
        "stages": trial.finishes(ran.query_id, ran.query_id),
    }


def _most_sent(trial: Trial, first_query: int, all_ran: list[_Ran]) -> list[dict[str, object]]:
    """The busiest senders, each with its megabytes for each template."""
    templates = {it.query_id: it.outcome.query.template for it in all_ran}
    sent = defaultdict[str, Counter[str]](Counter)
    for worker, query_id, mb in trial.client.records(
        f"""SELECT worker, query_id, ((bytes_sent + file_bytes_sent) / 1000000)::int8
        FROM system.query_workers
        WHERE query_id >= {first_query} AND bytes_sent + file_bytes_sent >= 1000000"""
    ):
        sent[worker][templates.get(query_id, "others")] += mb
    busiest = sorted(sent, key=lambda it: -sent[it].total())[:_SENDERS]
    return [{"worker": it, **sent[it]} for it in busiest]


def save_trace(
    trial: Trial, first_query: int, outcomes: list[Outcome], yardstick: Yardstick
) -> None:
    """It leaves out what takes too long to read."""
    trial.client.execute(f"SET statement_timeout = '{_SECONDS_TO_READ}s'")
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        all_ran = list(_with_their_rows(trial, first_query, outcomes, yardstick))
        ((slots,),) = trial.client.records("SELECT sum(slots) FROM system.workers")
        busy = (it for it in all_ran if it.cpu_seconds)
        jobs = [Job(it.outcome.planned, it.cpu_seconds / int(slots), it.alone) for it in busy]
        slowest = sorted(all_ran, key=lambda it: -yardstick.slowdown(it.outcome))[:_TRACED]
        trial.save(
            p99_of_a_perfect_cluster=round(percentile(list(on_a_perfect_cluster(jobs)), 99), 1),
            slowest=[_describe(trial, it, all_ran) for it in slowest],
        )
        trial.save(most_sent=_most_sent(trial, first_query, all_ran))
    trial.client.execute("RESET statement_timeout")
