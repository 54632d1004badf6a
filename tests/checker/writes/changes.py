"""The scenario that updates, deletes and merges the rows of one table, while nodes and disks fail.

Files are compacted and sorted, and backups made, all along. In the end the catalog is lost
twice. `row_model` has the statements, and judges what their clients saw.
"""

import random
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import partial

import psycopg

from tests.checker import report
from tests.checker.clients import attempt
from tests.checker.judge import coverage
from tests.checker.record import Error, Query
from tests.checker.writes import clients, faults, judge, row_model, upkeep
from tests.checker.writes.record import Write
from tests.checker.writes.row_model import Event
from tests.checker.writes.upkeep import Record

_ROLLED_BACK = Error("40000", "the client rolled back")
_CONFLICTS = ("one of the same rows", "has added the same key")
_MORE_KINDS = ["terminate", "cut_from_all", "spoil_copies", "pause_coordinator"]
KINDS = upkeep.KINDS | {name: faults.KINDS[name] for name in _MORE_KINDS}


@dataclass
class Change(Write):
    """`case` is `statement`, `transaction`, `vacuum` or `cluster`."""

    deletes: list[int] = field(default_factory=list)


@dataclass
class PastRead(Query):
    """`case` is `read`."""

    as_of: float = 0


class Clients(clients.Clients):
    def create_tables(self, _clients: int) -> None:
        with self.doors.connect() as connection:
            connection.execute("; ".join(row_model.SET_UP))

    def work(self) -> None:
        while not self.stop.is_set():
            number = next(self._numbers)
            self._act(number, random.Random(f"{self._seed} statement {number}"))

    def _act(self, number: int, rng: random.Random) -> None:
        tag, settings, dice = f"query-{number}", clients.draw_settings(rng), rng.random()
        if dice < 0.3:
            self._send(Query(tag, "read", row_model.READ, settings))
        elif dice < 0.31:
            self._send(Change(tag, "vacuum", f"VACUUM {row_model.TABLE}", settings))
        elif dice < 0.33:
            sql = f"ALTER TABLE {row_model.TABLE} CLUSTER BY ({rng.choice(['n', 'log, n'])})"
            self._send(Change(tag, "cluster", sql, settings))
        else:
            statements, deletes = row_model.draw(number, rng, rng.choice([1, 1, 2]))
            case = "statement" if len(statements) == 1 else "transaction"
            if case == "transaction":
                statements = ["BEGIN", *statements, rng.choice(["COMMIT"] * 4 + ["ROLLBACK"])]
            self._send(Change(tag, case, "; ".join(statements), settings, deletes=deletes))

    def read_everything(self) -> list[Query]:
        def read(door: str) -> Query:
            tag = f"query-{next(self._numbers)}"
            return Query(tag, "read", row_model.READ, {"adaptive": "on"}, coordinator=door)

        return [self._send(read(door)) for door in self.doors]

    def _send(self, query: Query) -> Query:
        def send(connection: psycopg.Connection) -> None:
            self.doors.busy[query.coordinator].set()
            for message in query.sql.split("; "):
                cursor = connection.execute(message)
                rows = cursor.fetchall() if cursor.description else []
                query.rows += rows if query.case == "read" else row_model.summed(rows)

        attempt(self._door_for(query), query, send)
        if query.sql.endswith("ROLLBACK"):
            query.error = query.error or _ROLLED_BACK
        self._record.queries.append(query)
        return query


class Nemesis(faults.Nemesis):
    KINDS = KINDS


def _event(query: Query) -> Event:
    event = Event(int(query.tag.split("-")[1]), query.sent_at, query.ended_at, "read", query.rows)
    if isinstance(query, PastRead):
        event = replace(event, sent_at=query.as_of, is_past=True)
    if not isinstance(query, Change):
        return event if query.error is None else replace(event, outcome="refused")
    outcome = "confirmed" if query.confirmed else "refused" if query.refused else "unknown"
    return replace(event, outcome=outcome, deletes=query.deletes)


def each_row(record: Record) -> Iterator[str]:
    """Also of the recovered catalog. The restored backup counts as a read of its own time."""
    backup = record.backups[-2]
    yield from (f"the restored backup gave {it.error}" for it in record.restored if it.error)
    times = {"sent_at": backup.began_at, "ended_at": backup.ended_at}
    restored = [replace(_event(read), **times) for read in record.restored]
    yield from row_model.violations([*map(_event, record.queries), *restored])


def no_needless_failure(record: Record) -> Iterator[str]:
    """Only a transaction may lose to another. A single statement runs again."""

    def is_expected(query: Query) -> bool:
        lost = query.error and any(words in query.error.message for words in _CONFLICTS)
        return query.error == _ROLLED_BACK or (query.case == "transaction" and lost)

    others = [query for query in record.queries if not is_expected(query)]
    yield from judge.no_needless_failure(replace(record, queries=others))


@coverage
def changes_met(record: Record) -> Iterator[str]:
    confirmed = [it for it in record.writes if it.confirmed and it.case == "statement"]
    if not any(len(it.entries) > 1 for it in confirmed):
        yield "no statement had to run again"
    if not any(it.rows and record.faults_during(it) for it in confirmed):
        yield "no row was changed under a fault"


def summary(record: Record) -> str:
    outcomes = Counter(f"{it.case} {_event(it).outcome}" for it in record.queries)
    return f"{dict(sorted(outcomes.items()))}\n{report.summary(record)}"


@dataclass
class Plan(upkeep.Plan):
    kinds: list[str] = field(default_factory=lambda: list(KINDS))


CHECKS = [
    each_row,
    no_needless_failure,
    judge.first.no_hang,
    judge.first.memory_budget,
    judge.first.nodes_recover,
    changes_met,
]
SCENARIO = replace(
    upkeep.SCENARIO,
    plan=Plan,
    kinds=KINDS,
    run=partial(upkeep.run, clients_type=Clients, nemesis=Nemesis),
    checks=CHECKS,
    summary=summary,
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.changes", __doc__))
