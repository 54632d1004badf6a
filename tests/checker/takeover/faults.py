"""The faults of coordinators and of their database, with some of workers among them."""

import time
import urllib.parse
from dataclasses import replace

from tests.checker import faults, network
from tests.checker.faults import Blow, Kind
from tests.checker.several import NemesisOfSeveral


def _isolate(blow: Blow) -> None:
    with network.isolated(blow.node):
        time.sleep(blow.seconds)


def _cut_from_database(blow: Blow) -> None:
    with network.cut_from_port(blow.node, urllib.parse.urlsplit(blow.cluster.postgres.url).port):
        time.sleep(blow.seconds)


def _restart_database(blow: Blow) -> None:
    blow.cluster.postgres.crash()
    time.sleep(blow.rng.choice([0, blow.seconds]))
    blow.cluster.postgres.start()


_FIRST = faults.KINDS
_CUT_FROM_WORKERS = faults.partition(lambda blow: blow.cluster.workers, workers=0)

KINDS = {
    "kill_coordinator": replace(_FIRST["kill_coordinator"], weight=5),
    "kill_and_empty_coordinator": replace(_FIRST["kill_and_empty_coordinator"], weight=2),
    "terminate_coordinator": replace(_FIRST["terminate_coordinator"], weight=2),
    "pause_coordinator": replace(_FIRST["pause_coordinator"], weight=3, length=0.4),
    "pause_coordinator_longest": replace(_FIRST["pause_coordinator"], length=1, least=1),
    "cut_coordinator_from_all": Kind(_isolate, 2, workers=0, length=0.7, partition=True),
    "cut_coordinator_from_workers": _CUT_FROM_WORKERS,
    "cut_coordinator_from_database": Kind(_cut_from_database, 2, 0, length=0.7, partition=True),
    "restart_database": Kind(_restart_database, 2, workers=0, length=0.5, database=True),
    "kill": replace(_FIRST["kill"], weight=2),
    "pause": replace(_FIRST["pause"], weight=1, length=0.3),
}

#: A SQLite file has no server to strike.
NEED_POSTGRES = {"cut_coordinator_from_database", "restart_database"}


class Nemesis(NemesisOfSeveral):
    KINDS = KINDS
