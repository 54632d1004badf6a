"""The scenario of `changes`, whose table is also read as of earlier times, altered and undropped.

A read as of a time is judged like one that was sent then. So is the read of a table that has been
restored to that time, in a transaction that is rolled back.
"""

import random
import sys
import threading
import time
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial

from harness.cluster import wait_until
from tests.checker import history
from tests.checker.judge import coverage
from tests.checker.record import Query
from tests.checker.writes import changes, clients, row_model, upkeep
from tests.checker.writes.changes import Change, PastRead
from tests.checker.writes.row_model import TABLE
from tests.checker.writes.upkeep import Record

_FURTHEST_SECONDS = 15
#: A coordinator that has been silent for this long can commit nothing.
_LATEST_COMMIT_SECONDS = 11
_CHANGED = f'Another transaction has changed "{TABLE}"'
_DROPPED = f'relation "{TABLE}" does not exist'
_ALTERATIONS = [
    "ADD IF NOT EXISTS extra INT DEFAULT 7",
    "DROP IF EXISTS extra",
    "DROP IF EXISTS extra, ADD extra TEXT",
    "ALTER n TYPE BIGINT",
]


class Clients(changes.Clients):
    def create_tables(self, count: int) -> None:
        super().create_tables(count)
        with self.doors.connect() as connection:
            connection.execute(f"ALTER TABLE {TABLE} SET (retention = '1 day')")
        self._began_at = time.time()
        # A `VACUUM` of the dropped table would erase it.
        self._erasing = threading.Lock()

    def _act(self, number: int, rng: random.Random) -> None:
        tag, settings, dice = f"query-{number}", clients.draw_settings(rng), rng.random()
        if dice < 0.25:
            self._read_past(tag, settings, rng)
        elif dice < 0.29:
            sql = f"ALTER TABLE {TABLE} {rng.choice(_ALTERATIONS)}"
            self._send(Change(tag, "alter", sql, settings))
        elif dice < 0.3:
            with self._erasing:
                self._bring_back(self._send(Change(tag, "drop", f"DROP TABLE {TABLE}", settings)))
        else:
            super()._act(number, rng)

    def _send(self, query: Query) -> Query:
        if query.case != "vacuum":
            return super()._send(query)
        with self._erasing:
            return super()._send(query)

    def _read_past(self, tag: str, settings: dict, rng: random.Random) -> None:
        """Times are whole quarters of a second, so that several reads are as of each."""
        as_of = (time.time() - _FURTHEST_SECONDS * rng.random() ** 2) * 4 // 1 / 4
        if as_of < self._began_at:
            return
        written = f"'{datetime.fromtimestamp(as_of, UTC)}'"
        sql = row_model.READ.replace(TABLE, f"{TABLE} FOR SYSTEM_TIME AS OF {written}")
        if rng.random() < 0.2:
            sql = f"BEGIN; RESTORE TABLE {TABLE} TO TIMESTAMP {written}; {row_model.READ}; ABORT"
        self._send(PastRead(tag, "read", sql, settings, as_of=as_of))

    def _bring_back(self, drop: Change) -> None:
        def is_back() -> bool:
            is_settled = drop.confirmed or time.time() > drop.ended_at + _LATEST_COMMIT_SECONDS
            undrop = self._undrop()
            return undrop.confirmed or (is_settled and undrop.error.sqlstate == "42P01")

        if not drop.refused:
            wait_until(is_back, "the table to be back", history.PATIENCE_SECONDS)

    def _undrop(self) -> Change:
        tag = f"query-{next(self._numbers)}"
        return self._send(Change(tag, "undrop", f"UNDROP TABLE {TABLE}", {"adaptive": "on"}))

    def read_everything(self) -> list[Query]:
        """A backup may have been made while the table was dropped."""
        self._undrop()
        return super().read_everything()


def _gaps(record: Record) -> Iterator[tuple[float, float]]:
    """The times at which the table may have been dropped."""
    undrops = [it for it in record.queries if it.case == "undrop"]
    drops = [it for it in record.queries if it.case == "drop"]
    for drop, following in zip(drops, [*drops[1:], None], strict=False):
        own = [it for it in undrops if drop.sent_at < it.sent_at]
        own = [it for it in own if following is None or it.sent_at < following.sent_at]
        back = [it for it in own if it.confirmed or it.error.sqlstate == "42P01"]
        settled = back[:1] if drop.confirmed else back
        yield drop.sent_at, max(it.ended_at for it in [drop, *settled])


def no_needless_failure(record: Record) -> Iterator[str]:
    """Only `VACUUM` gives up a version, and a table is missing only while it is dropped.

    A transaction that restores it loses to an alteration, as any does that replaces it.
    """
    gaps = list(_gaps(record))
    vacuums = [it for it in record.queries if it.case == "vacuum"]
    alterations = [it for it in record.queries if it.case in ("alter", "cluster")]
    alterations = [it for it in alterations if not it.refused]

    def is_expected(query: Query) -> bool:
        state = query.error and query.error.sqlstate
        if isinstance(query, PastRead) and state == "22023":
            return any(began <= query.as_of <= ended for began, ended in gaps) or any(
                it.sent_at < query.ended_at and query.as_of < it.ended_at for it in vacuums
            )
        is_altered = any(
            it.sent_at < query.ended_at and query.sent_at < it.ended_at for it in alterations
        )
        lost = query.error.message if state == "40001" else ""
        if _CHANGED in lost and "RESTORE" in query.sql and is_altered:
            return True
        meets_a_gap = any(query.sent_at < end and began < query.ended_at for began, end in gaps)
        misses_it = state == "42P01" or _CHANGED in lost or _DROPPED in lost
        is_idle = query.case == "undrop" and state == "42P01"
        return is_idle or (misses_it and meets_a_gap)

    others = [query for query in record.queries if not is_expected(query)]
    yield from changes.no_needless_failure(replace(record, queries=others))


@coverage
def past_was_read(record: Record) -> Iterator[str]:
    reads = [it for it in record.queries if isinstance(it, PastRead) and it.rows and not it.error]
    if not any(record.faults_during(it) for it in reads):
        yield "no earlier version was read under a fault"


Plan = changes.Plan
CHECKS = [
    *(it for it in changes.CHECKS if it is not changes.no_needless_failure),
    no_needless_failure,
    past_was_read,
]
SCENARIO = replace(
    changes.SCENARIO,
    run=partial(upkeep.run, clients_type=Clients, nemesis=changes.Nemesis),
    checks=CHECKS,
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.past", __doc__))
