"""The scenario that writes, on shared tables with a `PRIMARY KEY` and a `UNIQUE` column.

One row of each batch has a key that inserts sent at about the same time have too, or that an
earlier one had. Of these at most one may be there, and one may be refused only for another that is.
"""

import random
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial

from tests.checker.judge import coverage
from tests.checker.writes import clients, judge
from tests.checker.writes import run as plain
from tests.checker.writes.record import KEY_REPEATED, Claim, Record, Write

#: So many statements in a row contend for one key.
_CONTENDERS = 8
_LOST_A_RACE = "another write added rows"


class Clients(clients.Clients):
    KEYS = ", id BIGINT PRIMARY KEY, code TEXT UNIQUE"

    def _write(self, write: Write) -> Write:
        if write.case == "insert":
            _add_keys(write, random.Random(f"{self._seed} keys {write.tag}"))
        return super()._write(write)


def _add_keys(write: Write, rng: random.Random) -> None:
    batch, size, *_ = write.adds
    turn = batch // _CONTENDERS
    key = rng.randrange(turn + 1) if rng.random() < 0.15 else turn
    column = ["id", "code"][key % 2]
    write.claim = Claim(write.table, key, is_repeated=size > 1 and rng.random() < 0.1)
    claims = f"n IN ({size}, {1 if write.claim.is_repeated else size})"
    own = "batch::int8 * 100000 + n"
    # A key may be NULL any number of times.
    values = {"id": own, "code": f"CASE WHEN n % 5 > 0 THEN 'own ' || ({own}) END"}
    claimed = {"id": -key - 1, "code": f"'claim {key}'"}[column]
    values[column] = f"CASE WHEN {claims} THEN {claimed} ELSE {values[column]} END"
    insert = f"INSERT INTO {write.table} "
    rows = write.sql.removeprefix(insert)
    write.sql = f"{insert}SELECT batch, n, {', '.join(values.values())} FROM ({rows}) r (batch, n)"


def unique_keys(record: Record) -> Iterator[str]:
    holders = defaultdict(list)
    for write in record.writes:
        if write.claim and (write.confirmed or write.adds.batch in record.batches_seen):
            holders[write.claim.table, write.claim.key] += [write.tag] * (
                1 + write.claim.is_repeated
            )
    yield from (f"{key} is there from {tags}" for key, tags in holders.items() if len(tags) > 1)


def true_history(record: Record) -> Iterator[str]:
    """As for other writes, once the tries that lost a race are set aside."""
    last_tries = [
        replace(query, entries=[it for it in query.entries if _LOST_A_RACE not in (it.error or "")])
        for query in record.queries
    ]
    yield from judge.true_history(replace(record, queries=last_tries))


@coverage
def keys_hit(record: Record) -> Iterator[str]:
    lost = [it for it in record.writes if it.error and it.error.sqlstate == KEY_REPEATED]
    if not any(record.faults_during(write) and not write.claim.is_repeated for write in lost):
        yield "no write was refused under a fault for the key of another"


@dataclass
class Plan(plain.Plan):
    queries: int = 1000
    faults: int = 60


_CHECKS = [true_history if it is judge.true_history else it for it in judge.CHECKS]
SCENARIO = replace(
    plain.SCENARIO,
    plan=Plan,
    run=partial(plain.run, clients_type=Clients),
    checks=[*_CHECKS, unique_keys, keys_hit],
)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.keys", __doc__))
