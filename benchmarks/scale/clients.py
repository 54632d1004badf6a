"""Sends traffic from several processes, since one manages only about 800 queries a second."""

import multiprocessing
import resource
import time
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from benchmarks.load import summary
from benchmarks.load.traffic import Outcome, Traffic
from benchmarks.load.yardstick import WRONG, Yardstick
from benchmarks.scale.trial import Trial
from harness.cluster import RemoteCluster

PROCESSES = 4
_SECONDS_TO_CONNECT = 1.0

#: Sends one process's share of the traffic. It must be picklable.
Sender = Callable[[Traffic, Random], list[Outcome]]


@dataclass
class _Share:
    cluster: RemoteCluster
    send: Sender
    yardstick: Yardstick
    users: set[str]
    begins_at: float

    def run(self, seed: str) -> tuple[list[Outcome], float]:
        """Returns the checked outcomes, and the processor time that sending them took."""
        with Traffic(self.cluster.connect) as traffic:
            traffic.connect_all(self.users)
            time.sleep(max(0, self.begins_at - time.time()))
            outcomes = self.send(traffic, Random(seed))
            usage = resource.getrusage(resource.RUSAGE_SELF)
            self.yardstick.check(outcomes)
        return outcomes, usage.ru_utime + usage.ru_stime


def send_from_processes(
    trial: Trial, send: Sender, yardstick: Yardstick, users: set[str]
) -> tuple[list[Outcome], dict[str, object]]:
    """Returns all outcomes, and the figures to save. An error counts as a failure of the trial."""
    share = _Share(trial.cluster, send, yardstick, users, time.time() + _SECONDS_TO_CONNECT)
    spent = trial.coordinator_seconds()
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool:
        shares = pool.map(share.run, [f"{trial.options.seed} {n}" for n in range(PROCESSES)], 1)
    spent = trial.coordinator_seconds() - spent
    outcomes = [outcome for of_one, _ in shares for outcome in of_one]
    errors = [outcome.error for outcome in outcomes if outcome.error]
    trial.failures += len(errors)
    seconds = max(outcome.ended for outcome in outcomes)
    return outcomes, {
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
    }
