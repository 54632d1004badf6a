"""Sends traffic from several processes, since one manages only about 800 queries a second."""

import contextlib
import json
import multiprocessing
import resource
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

import psycopg

from benchmarks.load import summary
from benchmarks.load.traffic import Outcome, Traffic
from benchmarks.load.yardstick import WRONG, Yardstick
from benchmarks.scale.trial import Trial, slot_seconds
from harness.cluster import RemoteCluster

PROCESSES = 4
_SECONDS_TO_CONNECT = 1.0
#: Of more queries than this, no profile is read and no line is saved for each.
_MOST_PROFILED = 3000
_SECONDS_FOR_PROFILES = 20
_BUSY = ("computing", "sending", "disk", "core")

#: Sends one process's share of the traffic. It must be picklable.
Sender = Callable[[Traffic, Random], list[Outcome]]


@dataclass
class _Share:
    cluster: RemoteCluster
    send: Sender
    yardstick: Yardstick
    users: set[str]
    begins_at: float
    limit: float
    #: Gains a line for each query as it ends, before its answer is checked.
    log: Path
    logged: int = 0

    def run(self, seed: str) -> tuple[list[Outcome], float]:
        """Returns the checked outcomes, and the processor time that sending them took."""
        with Traffic(self.cluster.connect, self.limit, self._save) as traffic:
            traffic.connect_all(self.users)
            time.sleep(max(0, self.begins_at - time.time()))
            outcomes = self.send(traffic, Random(seed))
            usage = resource.getrusage(resource.RUSAGE_SELF)
            self.yardstick.check(outcomes)
        return outcomes, usage.ru_utime + usage.ru_stime

    def _save(self, it: Outcome) -> None:
        self.logged += 1
        if self.logged <= _MOST_PROFILED // PROCESSES:
            alone, began = self.yardstick.seconds_alone[it.query.sql], self.begins_at + it.planned
            line = [
                it.query.template,
                round(began, 2),
                round(it.seconds, 3),
                round(alone, 3),
                it.error,
            ]
            with self.log.open("a") as file:
                file.write(json.dumps(line) + "\n")


def send_from_processes(
    trial: Trial, send: Sender, yardstick: Yardstick, users: set[str], limit: float = 0
) -> tuple[list[Outcome], dict[str, object]]:
    """Returns all outcomes, and the figures to save. An error counts as a failure of the trial."""
    log = trial.options.out.with_name(f"{trial.step}.jsonl")
    begins_at, limit = time.time() + _SECONDS_TO_CONNECT, limit or trial.options.traffic_limit
    share = _Share(trial.cluster, send, yardstick, users, begins_at, limit, log)
    spent, first_query = trial.coordinator_seconds(), trial.last_query() + 1
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool:
        shares = pool.map(share.run, [f"{trial.options.seed} {n}" for n in range(PROCESSES)], 1)
    spent = trial.coordinator_seconds() - spent
    outcomes = [outcome for of_one, _ in shares for outcome in of_one]
    errors = [outcome.error for outcome in outcomes if outcome.error]
    trial.failures += len(errors)
    seconds = max(outcome.ended for outcome in outcomes)
    figures: dict[str, object] = {
        "seconds": round(seconds),
        "queries": len(outcomes),
        "per_second": round(summary.throughput(outcomes), 1),
        "p99_seconds": round(summary.percentile([it.seconds for it in outcomes], 99), 4),
        "p99_sent_late": round(
            summary.percentile([it.sent - it.planned for it in outcomes], 99), 4
        ),
        "errors": len(errors),
        "wrong": sum(error.startswith(WRONG) for error in errors),
        "first_errors": errors[:5],
        "coordinator_cores": round(spent / seconds, 2),
        "client_cores": round(sum(used for _, used in shares) / seconds, 2),
        "by_template": list(_by_template(outcomes, yardstick)),
    }
    if len(outcomes) <= _MOST_PROFILED:
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            figures |= _workers_meanwhile(trial, first_query, seconds)
    return outcomes, figures


def _by_template(outcomes: list[Outcome], yardstick: Yardstick) -> Iterator[dict[str, object]]:
    for template in sorted({it.query.template for it in outcomes}):
        own = [it for it in outcomes if it.query.template == template]
        yield {
            "template": template,
            "queries": len(own),
            "alone": summary.percentile((yardstick.seconds_alone[it.query.sql] for it in own), 50),
            "typical": summary.percentile((it.seconds for it in own), 50),
            "slowest": summary.percentile((it.seconds for it in own), 99),
            "slowdown": summary.percentile(map(yardstick.slowdown, own), 99),
            "failed": sum(bool(it.error) for it in own),
        }


def _workers_meanwhile(trial: Trial, first_query: int, seconds: float) -> dict[str, object]:
    """What all slots did, from the profiles of the queries since `first_query`."""
    since, records = f"query_id >= {first_query}", trial.client.records
    trial.client.execute(f"SET statement_timeout = '{_SECONDS_FOR_PROFILES}s'")
    try:
        (example,) = records(f"SELECT * FROM system.query_workers WHERE {since} LIMIT 1")
        sums = ", ".join(
            f"sum(slot_seconds_{it}) AS slot_seconds_{it}" for it in slot_seconds(example)
        )
        workers = records(
            f"""SELECT sum(bytes_sent + file_bytes_sent)::float8 AS sent, {sums}
            FROM system.query_workers WHERE {since} GROUP BY worker"""
        )
        tails = records(
            f"""SELECT last_cause, round(sum(all_finished_after - most_finished_after))
            FROM system.query_stages WHERE {since} AND last_cause IS NOT NULL GROUP BY 1"""
        )
        ((slots,),) = records("SELECT sum(slots) FROM system.workers WHERE state <> 'lost'")
    finally:
        trial.client.execute("RESET statement_timeout")
    total = Counter[str]()
    for worker in workers:
        total.update(slot_seconds(worker))
    spent = {use: round(total.pop(use), 1) for use in _BUSY}
    spent["idle"] = max(0, round(int(slots) * seconds - sum(spent.values())))
    sent = [it.sent for it in workers]
    return {
        "spent": spent,
        "waited": {use: round(it) for use, it in total.items() if it >= 1 and use != "no_work"},
        "tail_seconds": dict(tails),
        "busiest_sender": round(max(sent) * trial.options.workers / max(1, sum(sent)), 1),
    }
