"""The scenario that writes, in which each insert is a transaction over both shared tables.

Some are one text, some a block of several messages, and some are rolled back. Under any fault each
must be there whole or not at all, and each that was confirmed must be there.
"""

import random
import sys
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial

import psycopg

from tests.checker.clients import attempt
from tests.checker.record import Error
from tests.checker.writes import clients, judge
from tests.checker.writes import run as plain
from tests.checker.writes.record import Digest, Record, Write

#: A transaction's second batch has this much more than its first as its number.
_TWIN = 10**7
_ROLLED_BACK = Error("40000", "the client rolled back")


class Clients(clients.Clients):
    def _write(self, write: Write) -> Write:
        if write.case != "insert":
            return super()._write(write)
        (other,) = set(clients.LEDGERS) - {write.table}
        batch, size, *_ = write.adds
        # It reads the first batch, which only its own transaction can.
        copy = f"INSERT INTO {other} SELECT {batch + _TWIN}, n FROM {write.table}"
        both = [write.sql, f"{copy} WHERE batch = {batch}"]
        undone = ["SAVEPOINT s", both[1], "ROLLBACK TO s"]
        messages = random.Random(f"{self._seed} transaction {write.tag}").choice(
            [
                ["; ".join(both)],
                ["BEGIN", *both, "COMMIT"],
                ["BEGIN", both[0], *undone, both[1], "COMMIT"],
                ["BEGIN", *both, "ROLLBACK"],
            ]
        )

        def send(connection: psycopg.Connection) -> None:
            self.doors.busy[write.coordinator].set()
            for message in messages:
                connection.execute(message)

        attempt(self._door_for(write), write, send)
        if messages[-1] == "ROLLBACK" and write.confirmed:
            write.error = _ROLLED_BACK
        twin = replace(write, table=other, adds=Digest.of_whole(batch + _TWIN, size))
        self._record.queries += [write, twin]
        return write


def whole_transactions(record: Record) -> Iterator[str]:
    """A read of both tables sees both batches of a transaction, or neither."""
    for read in record.reads:
        if read.error is None and set(read.tables) == set(clients.LEDGERS):
            seen = {batch for _, batch, *_ in read.rows}
            twins = {batch - _TWIN for batch in seen if batch >= _TWIN}
            if halves := twins ^ {batch for batch in seen if batch < _TWIN}:
                yield f"{read} saw half of the transactions {sorted(halves)[:5]}"


def no_needless_failure(record: Record) -> Iterator[str]:
    wanted = [query for query in record.queries if query.error != _ROLLED_BACK]
    yield from judge.no_needless_failure(replace(record, queries=wanted))


def true_history(record: Record) -> Iterator[str]:
    """The history has statements, and one may finish in a transaction that does not commit."""
    alone = [query for query in record.queries if query.case != "insert"]
    yield from judge.true_history(replace(record, queries=alone))


@dataclass
class Plan(plain.Plan):
    queries: int = 1000
    faults: int = 60


_OWN = {judge.true_history: true_history, judge.no_needless_failure: no_needless_failure}
SCENARIO = replace(
    plain.SCENARIO,
    plan=Plan,
    run=partial(plain.run, clients_type=Clients),
    checks=[*(_OWN.get(check, check) for check in judge.CHECKS), whole_transactions],
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.transactions", __doc__))
