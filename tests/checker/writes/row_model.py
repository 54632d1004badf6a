"""Statements that change rows, and a judge of what their clients saw. It knows nothing of faults.

The table has groups of rows, and each statement changes whole groups. A row's `log` lists the
statements that have written it: first the one that inserted it, then each that updated it. So a log
is a row's whole past, and its first number names one *life* of the group, from insert to delete.
"""

import random
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

TABLE = "parcels"
_SIZES = [1, 1, 1, 2, 30, 30, 600, 3000]
_GROUPS = 3 * len(_SIZES)
#: A coordinator that has been silent for this long can commit nothing.
_LATEST_COMMIT_SECONDS = 10
SET_UP = [
    f"CREATE OR REPLACE TABLE {TABLE} (g int, n int, log text, PRIMARY KEY (g, n))",
    f"CREATE OR REPLACE TABLE members AS SELECT g, n FROM generate_series(0, {_GROUPS - 1}) g, "
    f"generate_series(1, {max(_SIZES)}) n WHERE n <= (ARRAY{_SIZES})[1 + g % {len(_SIZES)}]",
    "ALTER TABLE members SET (row_count = 10)",
]
READ = f"SELECT g, log, count(*), sum(n) FROM {TABLE} GROUP BY g, log"

#: A group, and the statement that inserted it.
Life = tuple[int, str]


@dataclass
class Event:
    """A read, or a transaction that changes rows."""

    number: int
    sent_at: float
    ended_at: float
    #: `read`, `confirmed`, `refused` or `unknown`.
    outcome: str
    #: Of a read, those of `READ`. Of a change, its `summed` rows.
    rows: list = field(default_factory=list)
    #: The groups that it deletes if they are there.
    deletes: list[int] = field(default_factory=list)
    #: It reads the table as of `sent_at`. A commit of that time may have become visible later.
    is_past: bool = False

    @property
    def knows_until(self) -> float:
        """It shows nothing that was sent later."""
        return self.sent_at if self.is_past else self.ended_at

    @property
    def logs(self) -> dict[Life, list[str]]:
        return {(g, log.split()[0]): log.split() for g, log, *_ in self.rows}

    def has_deleted(self, life: Life) -> bool:
        """Of a life among its rows. A `MERGE` inserts the group that it would have deleted."""
        return life[0] in self.deletes and life[1] != str(self.number)

    def __str__(self) -> str:
        return f"{self.outcome} {self.number}"


def draw(number: int, rng: random.Random, count: int) -> tuple[list[str], list[int]]:
    """One or two statements that change different groups, and the groups that they delete."""
    free, statements, deletes = rng.sample(range(_GROUPS), 6), [], []
    longer = f"log = t.log || ' {number}'"
    for _ in range(count):
        groups = [free.pop() for _ in range(rng.randint(1, 3))]
        wanted = f"g IN ({', '.join(map(str, groups))})"
        source, same = f"(SELECT * FROM members WHERE {wanted}) s", "t.g = s.g AND t.n = s.n"
        insert = f"INSERT INTO {TABLE} AS t SELECT *, '{number}' FROM {source} ON CONFLICT (g, n)"
        merge = (
            f"MERGE INTO {TABLE} t USING {source} ON {same} WHEN MATCHED AND t.g = {groups[0]} "
            f"THEN DELETE WHEN MATCHED THEN UPDATE SET {longer} "
            f"WHEN NOT MATCHED THEN INSERT VALUES (g, n, '{number}')"
        )
        sql, gone = rng.choice([
            (f"UPDATE {TABLE} t SET {longer} WHERE {wanted}", []),
            (f"UPDATE {TABLE} t SET {longer}, n = s.n FROM {source} WHERE {same}", []),
            (f"DELETE FROM {TABLE} t WHERE g = {groups[0]}", groups[:1]),
            (f"{insert} DO NOTHING", []),
            (f"{insert} DO UPDATE SET {longer}", []),
            (merge, groups[:1]),
        ])  # fmt: skip
        statements.append(f"{sql} RETURNING t.g, t.log, t.n")
        deletes += gone
    return statements, deletes


def summed(returned: Iterable[tuple]) -> list[tuple]:
    """The rows of a `RETURNING`, in the form of those of `READ`."""
    numbers = defaultdict(list)
    for g, log, n in returned:
        numbers[g, log].append(n)
    return [(*version, len(ns), sum(ns)) for version, ns in numbers.items()]


def violations(events: list[Event]) -> Iterator[str]:
    seen = [it for it in events if it.outcome in ("read", "confirmed")]
    latest: dict[Life, list[str]] = {}
    for event in seen:
        for life, log in event.logs.items():
            latest[life] = max(log, latest.get(life, []), key=len)
    yield from _whole_groups(seen)
    yield from _one_past(events, seen, latest)
    yield from _in_real_time(events, seen)
    yield from _whole_changes(seen)
    yield from _one_version_a_time(seen)


def _one_version_a_time(seen: list[Event]) -> Iterator[str]:
    first: dict[float, Event] = {}
    for read in (it for it in seen if it.is_past):
        if (other := first.setdefault(read.sent_at, read)).logs != read.logs:
            yield f"{read} and {other} are as of one time, and differ"


def _whole_groups(seen: list[Event]) -> Iterator[str]:
    for event in seen:
        if len({g for g, *_ in event.rows}) < len(event.rows):
            yield f"{event} has two versions of a group"
        for g, _, count, total in event.rows:
            size = _SIZES[g % len(_SIZES)]
            if (count, total) != (size, size * (size + 1) // 2):
                yield f"{event} has {count} rows of group {g}, and not each of its {size} once"


def _one_past(events: list[Event], seen: list[Event], latest: dict) -> Iterator[str]:
    """No update is lost, made twice, made though refused, or made to a row that was deleted."""
    refused, deleters = {str(it.number) for it in events if it.outcome == "refused"}, {}
    for life, log in latest.items():
        if len(set(log)) < len(log) or refused & set(log):
            yield f"{life} has a change twice, or one that was refused: {log}"
    for event in seen:
        for life, log in event.logs.items():
            if log != latest[life][: len(log)]:
                yield f"an update of {life} is lost: {event} has {log}, and another {latest[life]}"
            if event.has_deleted(life) and (
                log != latest[life] or deleters.setdefault(life, event) is not event
            ):
                yield f"{event} deleted {life}, and another has changed it since"


def _in_real_time(events: list[Event], seen: list[Event]) -> Iterator[str]:
    """A read has all that had been confirmed, or read by anyone, when it was sent."""
    first_delete: dict[Life, float] = {}
    for event in sorted(events, key=lambda it: -it.sent_at):
        if event.outcome == "confirmed":
            first_delete |= {it: event.sent_at for it in event.logs if event.has_deleted(it)}
    unknown = [it for it in events if it.outcome == "unknown"]
    sent_at = {str(it.number): it.sent_at for it in events}

    def may_be_deleted(life: Life, by: float) -> bool:
        return first_delete.get(life, by) < by or any(
            life[0] in it.deletes
            and it.sent_at < by
            and it.ended_at + _LATEST_COMMIT_SECONDS > sent_at[life[1]]
            for it in unknown
        )

    moments = [(it.ended_at, False, it) for it in seen]
    moments += [(it.sent_at, True, it) for it in seen if it.outcome == "read"]
    alive: dict[Life, int] = {}
    dead: set[Life] = set()
    found_dead: dict[int, set[Life]] = {}
    for _, is_sending, event in sorted(moments, key=lambda it: it[0]):
        logs = event.logs
        if not is_sending:
            dead |= found_dead.pop(id(event), {it for it in logs if event.has_deleted(it)})
            alive |= {life: max(len(log), alive.get(life, 0)) for life, log in logs.items()}
            alive = {life: length for life, length in alive.items() if life not in dead}
            continue
        found_dead[id(event)] = alive.keys() - logs.keys()
        for life in found_dead[id(event)]:
            if not may_be_deleted(life, event.knows_until):
                yield f"{event} lacks {life}, which nobody has deleted"
        for life, log in logs.items():
            if life in dead:
                yield f"{event} has {life}, which had been deleted"
            if len(log) < alive.get(life, 0):
                yield f"{event} has an old version of {life}"
            if sent_at[log[-1]] > event.knows_until:
                yield f"{event} has a version of {life} from after its end"


def _whole_changes(seen: list[Event]) -> Iterator[str]:
    """No read has one group from after a transaction and another from before it."""
    changes = {str(it.number): (it, it.logs) for it in seen if it.outcome == "confirmed"}
    for read in (it for it in seen if it.outcome == "read"):
        logs = read.logs
        for number in changes.keys() & {number for log in logs.values() for number in log}:
            change, changed = changes[number]
            for life in changed.keys() & logs.keys():
                if change.has_deleted(life) or number not in logs[life]:
                    yield f"{read} has a part of {change}, and {life} from before it"
