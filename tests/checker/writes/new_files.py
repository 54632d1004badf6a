"""The scenario that writes, with each insert a file that arrives in its table's folder.

Every client then sends `COPY … (NEW_FILES, REJECTS …)` for the whole folder, until one is
confirmed. So loads race for the same files, and are repeated whatever became of them. Each file has
one bad row.
"""

import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from tests.checker import history
from tests.checker.judge import coverage
from tests.checker.writes import clients, judge
from tests.checker.writes import run as plain
from tests.checker.writes.record import Record, Write

_MOST_TRIES = 100


class Load(Write):
    """One `COPY`. Nobody knows which files it will find, so it `adds` nothing."""


class Arrival(Write):
    """A file, from before it appears until a load that began after that has been confirmed."""


class Clients(clients.Clients):
    def __init__(self, inbox: Path, *others):
        super().__init__(*others)
        self._inbox = inbox
        for table in clients.LEDGERS:
            (inbox / table).mkdir(parents=True)

    def read_everything(self) -> list:
        """The record's `incidents` also get each bad row that is not set aside exactly once."""
        for table in clients.LEDGERS:
            rows = history.select(self.doors, f"SELECT file FROM {table}_bad")
            aside, files = sorted(it["file"] for it in rows), (self._inbox / table).iterdir()
            if aside != sorted(map(str, files)):
                self._record.incidents.append(f"{table}_bad has not one row of each file: {aside}")
        return super().read_everything()

    def _write(self, write: Write) -> Write:
        if write.case != "insert":
            return super()._write(write)
        (batch, size, *_), folder = write.adds, self._inbox / write.table
        draft, arrival = folder / f".{batch}", Arrival(**vars(write))
        draft.write_text("".join(f"{batch},{n}\n" for n in [*range(1, size + 1), "bad"]))
        arrival.sent_at = time.time()
        draft.rename(folder / f"{batch}.csv")
        options = f"FORMAT csv, NEW_FILES, REJECTS {write.table}_bad"
        sql = f"COPY {write.table} FROM '{folder}/' ({options})"
        known = vars(write) | {"sql": sql, "case": "load", "adds": None, "unrepeatable": False}
        for number in range(_MOST_TRIES):
            load = super()._write(Load(**known | {"tag": f"{write.tag}-{number}"}))
            if load.confirmed:
                arrival.ended_at = load.ended_at
                self._record.queries.append(arrival)
                return arrival
        raise TimeoutError(f"{sql} failed {_MOST_TRIES} times")


def true_history(record: Record) -> Iterator[str]:
    """A file is no query. Each step of a load is one, and must have ended."""
    queries = [it for it in record.queries if not isinstance(it, Arrival)]
    yield from judge.true_history(replace(record, queries=queries))


@coverage
def loads_hit(record: Record) -> Iterator[str]:
    loads = [it for it in record.writes if isinstance(it, Load)]
    if not any(record.faults_during(it) for it in loads):
        yield "no load met a fault"


def run(plan: plain.Plan, folder: Path) -> Record:
    inbox = folder.resolve() / "inbox"
    return plain.run(plan, folder / "cluster", partial(Clients, inbox), allow=[inbox])


@dataclass
class Plan(plain.Plan):
    queries: int = 2000
    faults: int = 60


_OWN = {judge.true_history: true_history, judge.faults_hit: loads_hit}
SCENARIO = replace(
    plain.SCENARIO, plan=Plan, run=run, checks=[_OWN.get(it, it) for it in judge.CHECKS]
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.new_files", __doc__))
