"""Lookups of one parcel in three of the large tables, alone and from many clients."""

import functools
import itertools
import statistics
from random import Random

from benchmarks.load.mix import Query, zipf
from benchmarks.load.traffic import Outcome, Traffic
from benchmarks.load.yardstick import Yardstick
from benchmarks.scale.clients import PROCESSES, send_from_processes
from benchmarks.scale.trial import Trial, in_any_order
from harness.answers import Expected

_PARCELS = 100
#: A lookup takes about 20 ms on separate machines, so 32 clients could never send 2,000 a second.
_CLIENTS = 128
_SQL = """SELECT s.service, c.scan_id, c.event, d.city FROM shipments s
    JOIN scans c ON c.shipment_id = s.shipment_id JOIN depots d ON d.depot_id = c.depot_id
    WHERE s.shipment_id = {}"""


def lookups(trial: Trial) -> None:
    def reference(sql: str) -> Expected:
        return in_any_order(trial.client.run(sql, adaptive="off").rows)

    queries = draw(trial.true_sizes()["shipments"].rows, Random(trial.options.seed))
    yardstick = Yardstick(trial.client, queries, reference, tries=("on",))
    sender = functools.partial(send, queries, trial.seconds)
    _, figures = send_from_processes(trial, sender, yardstick, {"ada"})
    alone = round(statistics.median(yardstick.seconds_alone.values()), 4)
    trial.save(seconds_alone=alone, clients=_CLIENTS, **figures)


def draw(parcels: int, rng: Random) -> list[Query]:
    return [Query("lookup", _SQL.format(rng.randint(1, parcels)), "ada") for _ in range(_PARCELS)]


def send(queries: list[Query], seconds: float, traffic: Traffic, rng: Random) -> list[Outcome]:
    endless = (queries[zipf(rng, _PARCELS, 1) - 1] for _ in itertools.count())
    return traffic.for_a_time(endless, _CLIENTS // PROCESSES, seconds)
