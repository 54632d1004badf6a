"""The first scenario, with one more client who parks the others' queries, and resumes them later.

Faults strike parked queries too. Each must still give its exact answer, with no row twice.
"""

import contextlib
import itertools
import random
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import psycopg

from tests.checker import clients, history
from tests.checker import run as first
from tests.checker.command import Scenario
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, coverage, errors_follow_rows
from tests.checker.record import Record

_LONGEST_PARKING_SECONDS = 3
_OPEN = "SELECT query_id, application_name FROM system.queries WHERE state = '{}'"


class Clients(clients.Clients):
    """The first thread that calls `work` is the one that parks."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._threads, self._asking = itertools.count(), set()

    def _ask(self, number, query) -> None:
        self._asking.add(number)
        super()._ask(number, query)
        self._asking.remove(number)

    def work(self) -> None:
        if next(self._threads):
            return super().work()
        rng = random.Random(f"{self._seed} parking")
        while not self.stop.wait(0.02):
            if self._direct("PARK", "running", lambda rows: rng.sample(rows, min(2, len(rows)))):
                self.stop.wait(rng.uniform(0, _LONGEST_PARKING_SECONDS))
            self._direct("RESUME", "parked", list)
        while self._asking:
            self._direct("RESUME", "parked", list)

    def _direct(self, verb: str, state: str, choose) -> bool:
        """Says whether any query has obeyed. One may have ended meanwhile, or its coordinator."""
        obeyed = False
        with contextlib.suppress(psycopg.OperationalError), history.connect(self._cluster) as line:
            for query_id, tag in choose(line.execute(_OPEN.format(state)).fetchall()):
                with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                    line.execute(f"{verb} QUERY {query_id}")
                    obeyed = True
                    if verb == "RESUME":
                        self._record.resumed.add(tag)
        return obeyed


@coverage
def parkings_hit(record: Record) -> Iterator[str]:
    if not any(it.tag in record.resumed and it.error is None for it in record.queries):
        yield "no query that had been parked completed"


@dataclass
class Plan(first.Plan):
    queries: int = 500
    faults: int = 100
    clients: int = 5


SCENARIO = Scenario(
    Plan,
    KINDS,
    partial(first.run, clients_type=Clients),
    [*CHECKS, errors_follow_rows, parkings_hit],
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.parking", __doc__))
