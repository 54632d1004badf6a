"""The scenario that writes, with so many small inserts at once that they are gathered.

Inserts are gathered only if over five meet at one coordinator and table, which clients that each
go their own way rarely do. So some inserts bring a burst of others along.

Larger batches are sent by `COPY FROM STDIN`, some in several rounds. Some of those end in a bad
row, and must leave nothing behind.
"""

import contextlib
import random
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import psycopg

from tests.checker import history
from tests.checker.clients import attempt
from tests.checker.judge import coverage
from tests.checker.writes import clients, judge
from tests.checker.writes import run as plain
from tests.checker.writes.record import Digest, Record, Write

_MOST_LITERAL_ROWS = 30
#: One insert in so many has a burst of so many others, whose batches are numbered apart.
_INSERTS_A_BURST, _BURST, _BURST_BATCHES = 16, 16, 10**7
#: A round takes a sixteenth of a slot's memory, which 30,000 rows so padded exceed.
_PADDING = " " * 700
_BAD_ROW, _NO_NUMBER = "0\tbad\n", "22P02"
_GROUPS = r"""SELECT 1 FROM system.queries
    WHERE state = 'finished' AND sql ~ 'rows of ([2-9]|\d\d) inserts into' LIMIT 1"""


@dataclass
class Load(Write):
    """Its `case` is `insert`."""

    is_padded: bool = False
    has_bad_row: bool = False

    def lines(self) -> Iterator[str]:
        padding = _PADDING * self.is_padded
        yield from (f"{self.adds.batch}\t{padding}{n}\n" for n in range(1, self.adds.rows + 1))
        yield _BAD_ROW * self.has_bad_row


class Clients(clients.Clients):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._bursts: list[Write] = []

    def read_everything(self) -> list:
        # Until now the record has counted only the statements that the plan asks for.
        self._record.queries += self._bursts
        if not history.select(self.doors, _GROUPS):
            self._record.incidents.append("no inserts were gathered")
        return super().read_everything()

    def _write(self, write: Write) -> Write:
        if write.case != "insert":
            return super()._write(write)
        (batch, size, *_), rng = write.adds, random.Random(f"{self._seed} load {write.tag}")
        if batch % _INSERTS_A_BURST == 0:
            self._burst(write.table, _BURST_BATCHES + batch * _BURST)
        if size <= _MOST_LITERAL_ROWS:
            rows = ", ".join(f"({batch}, {n})" for n in range(1, size + 1))
            sql = f"INSERT INTO {write.table} VALUES {rows}"
            return super()._write(replace(write, sql=sql, unrepeatable=False))
        known = vars(write) | {"sql": f"COPY {write.table} FROM STDIN", "unrepeatable": False}
        load = Load(**known, is_padded=rng.random() < 0.5, has_bad_row=rng.random() < 0.15)

        def send(connection: psycopg.Connection) -> None:
            self.doors.busy[load.coordinator].set()
            with connection.cursor().copy(load.sql) as copy:
                copy.write("".join(load.lines()))

        attempt(self._door_for(load), load, send)
        self._record.queries.append(load)
        return load

    def _burst(self, table: str, first_batch: int) -> None:
        """Each insert waits until all have their connections, to one coordinator."""
        coordinator, ready = self.doors.ranked()[0], threading.Barrier(_BURST)

        def insert(batch: int) -> Write:
            sql, adds = f"INSERT INTO {table} VALUES ({batch}, 1)", Digest.of_whole(batch, 1)
            write = Write(
                f"query-{batch}", "insert", sql, {"adaptive": "on"}, table=table, adds=adds
            )
            write.coordinator = coordinator

            def send(connection: psycopg.Connection) -> None:
                with contextlib.suppress(threading.BrokenBarrierError):
                    ready.wait()
                connection.execute(sql)

            try:
                attempt(self._door_for(write), write, send)
            finally:
                ready.abort()
            return write

        with ThreadPoolExecutor(_BURST) as threads:
            self._bursts.extend(list(threads.map(insert, range(first_batch, first_batch + _BURST))))


def _loads(record: Record) -> list[Load]:
    return [write for write in record.writes if isinstance(write, Load)]


def bad_rows(record: Record) -> Iterator[str]:
    yield from (f"{it} took a bad row" for it in _loads(record) if it.has_bad_row and it.confirmed)


def no_needless_failure(record: Record) -> Iterator[str]:
    bad = {it.tag for it in _loads(record) if it.has_bad_row and it.error}
    others = [it for it in record.queries if it.tag not in bad or it.error.sqlstate != _NO_NUMBER]
    yield from judge.no_needless_failure(replace(record, queries=others))


def true_history(record: Record) -> Iterator[str]:
    """Each round of a load is a query, and only the last one commits."""
    last_rounds = [
        replace(it, entries=sorted(it.entries, key=lambda entry: entry.query_id)[-1:])
        if isinstance(it, Load)
        else it
        for it in record.queries
    ]
    yield from judge.true_history(replace(record, queries=last_rounds))


@coverage
def loads_hit(record: Record) -> Iterator[str]:
    confirmed = [load for load in _loads(record) if load.confirmed]
    if not any(record.faults_during(load) for load in confirmed):
        yield "no load was confirmed under a fault"
    if not any(len(load.entries) > 1 for load in confirmed):
        yield "no load had several rounds"


@dataclass
class Plan(plain.Plan):
    queries: int = 2000
    faults: int = 60
    clients: int = 20


_OWN = {
    judge.true_history: true_history,
    judge.no_needless_failure: no_needless_failure,
    judge.faults_hit: loads_hit,
}
SCENARIO = replace(
    plain.SCENARIO,
    plan=Plan,
    run=partial(plain.run, clients_type=Clients),
    checks=[*(_OWN.get(check, check) for check in judge.CHECKS), bad_rows],
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.loads", __doc__))
