"""The promises about stored tables. A write that was neither confirmed nor refused may be there."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator

from tests.checker import judge as first
from tests.checker.record import Query
from tests.checker.several import lost_its_coordinator
from tests.checker.writes.clients import LEDGERS
from tests.checker.writes.record import KEY_REPEATED, UNDEFINED_TABLE, Read, Record, Write

COPIES = 2

_UNREACHABLE, _GONE = "58030", "XX001"
#: A coordinator that has been silent for this long can commit nothing.
_LATEST_COMMIT_SECONDS = 10
_SHOWN = 5


def whole_writes(record: Record) -> Iterator[str]:
    """Whatever a read sees of a batch is all of it, once, in the table that it was sent to."""
    written = {(write.table, write.adds) for write in record.writes}
    for read in record.reads:
        for table, scan in zip(read.tables, read.scans(), strict=True):
            wrong = [digest for digest in scan if (table, digest) not in written]
            if wrong or len(set(scan)) != len(scan):
                yield f"{read} saw batches twice or in part in {table}: {wrong[:_SHOWN]}"


def confirmed_rows(record: Record) -> Iterator[str]:
    """A read sees each insert that had been confirmed, or seen by anyone, when it was sent."""
    inserts = [write for write in record.writes if write.case == "insert" and write.confirmed]
    events = [(write.ended_at, {write.adds.batch}, None) for write in inserts]
    for read, seen in _snapshots(record):
        events += [(read.sent_at, seen, read), (read.ended_at, seen, None)]
    known = set()
    for _, batches, asker in sorted(events, key=lambda event: event[0]):
        if asker is None:
            known |= batches
        elif missing := known - batches:
            yield f"{asker} lacks {len(missing)} batches, such as {sorted(missing)[:_SHOWN]}"


def refused_writes(record: Record) -> Iterator[str]:
    """A write that ended in an error changed nothing."""
    refused = {write.adds.batch: write for write in record.writes if write.refused and write.adds}
    for batch in refused.keys() & {row[1] for read in record.reads for row in read.rows}:
        yield f"{refused[batch]} failed with {refused[batch].error}, and its rows are there"


def one_snapshot(record: Record) -> Iterator[str]:
    """A read's scans of one table agree, and all reads see the inserts happen in one order."""
    for read in record.reads:
        scans = {}
        for table, scan in zip(read.tables, read.scans(), strict=True):
            if read.error is None and scans.setdefault(table, set(scan)) != set(scan):
                yield f"{read} saw {table} in two states"
    snapshots = sorted(_snapshots(record), key=lambda snapshot: len(snapshot[1]))
    for (one, fewer), (other, more) in itertools.pairwise(snapshots):
        if not fewer <= more:
            yield f"{one} and {other} each saw a batch that the other did not"


def latest_tables(record: Record) -> Iterator[str]:
    """A table that is made, replaced and dropped is as its latest statement left it."""
    writes = defaultdict(list)
    for write in record.writes:
        writes[write.table].append(write)
    for read in record.reads:
        table, absent = read.tables[0], found_no_table(read)
        if table in LEDGERS or (read.error and not absent):
            continue
        seen = None if absent else {batch for batch, *_ in read.scans()[0]}
        if seen not in (allowed := _possible_states(read, writes[table])):
            yield f"{read} saw {seen} in {table}, and may see only one of {allowed}"


def no_needless_failure(record: Record) -> Iterator[str]:
    """A statement fails only with its coordinator, or names a file with two workers out at once."""
    for query in record.queries:
        if query.error and not query.hung and not _excused(query, record):
            faults = first.named_faults(query, record)
            yield f"{query} at {query.coordinator} failed with {query.error}, under {faults}"


def true_history(record: Record) -> Iterator[str]:
    """The history calls finished what was confirmed or answered, and not what was refused."""
    for query in record.queries:
        states = [entry.state for entry in query.entries]
        if {"queued", "running"} & set(states) or not _agrees(query, states, record):
            yield f"{query} ended with {query.error}, and the history says {states}"


def honest_workers(record: Record) -> Iterator[str]:
    yield from record.false_claims


def every_copy(record: Record) -> Iterator[str]:
    """In the end the disks hold each row of the tables twice, and no other row."""
    last = {read.tables[0]: read for read in record.reads}.values()
    wanted = {batch: COPIES * rows for read in last for _, batch, rows, *_ in read.rows}
    for batch in wanted.keys() | record.rows_on_disks.keys():
        if (held := record.rows_on_disks.get(batch, 0)) != wanted.get(batch, 0):
            yield f"the disks hold {held} rows of batch {batch}, not {wanted.get(batch, 0)}"


def lost_file_is_named(record: Record) -> Iterator[str]:
    file, error = record.loss
    if not error or error.sqlstate not in (_UNREACHABLE, _GONE) or file not in error.message:
        yield f"with no copy left of {file}, a read of its table ended with {error}"


@first.coverage
def faults_hit(record: Record) -> Iterator[str]:
    struck = [write for write in record.writes if write.confirmed and record.faults_during(write)]
    if not any(entry.attempts_retried for write in struck for entry in write.entries):
        yield "no write that was confirmed under a fault had an attempt retried"
    if not any(entry.plan_version > 1 for write in struck for entry in write.entries):
        yield "no write that was confirmed under a fault pivoted"


#: These need only what clients saw, whatever the faults were.
CHECKS_OF_ROWS = [whole_writes, confirmed_rows, refused_writes, one_snapshot, latest_tables]

CHECKS = [
    *CHECKS_OF_ROWS,
    no_needless_failure,
    true_history,
    honest_workers,
    every_copy,
    lost_file_is_named,
    first.no_hang,
    first.memory_budget,
    first.whole_log,
    first.nodes_recover,
    first.nothing_left_behind,
    faults_hit,
]


def _snapshots(record: Record) -> list[tuple[Read, set[int]]]:
    reads = [read for read in record.reads if read.error is None and read.tables[0] in LEDGERS]
    return [(read, {row[1] for row in read.rows}) for read in reads]


def found_no_table(query: Query) -> bool:
    is_own = isinstance(query, Read) and query.tables[0] not in LEDGERS
    return is_own and query.error is not None and query.error.sqlstate == UNDEFINED_TABLE


def _possible_states(read: Read, writes: list[Write]) -> list[set[int] | None]:
    """`None` stands for no table, which is how each begins."""
    settled = [write for write in writes if write.confirmed and write.ended_at < read.sent_at]
    since = max((write.sent_at for write in settled), default=0)
    return [None] * (not settled) + [
        write.adds and {write.adds.batch}
        for write in writes
        if not write.refused
        and write.sent_at < read.ended_at
        and write.ended_at + (0 if write.confirmed else _LATEST_COMMIT_SECONDS) > since
    ]


def _agrees(query: Query, states: list[str], record: Record) -> bool:
    if not isinstance(query, Write):
        return query.error is not None or states.count("finished") == 1
    if not query.adds:
        return True
    if query.refused:
        # A coordinator in trouble may refuse a statement before it has become a query.
        return "finished" not in states and (bool(states) or lost_its_coordinator(query, record))
    return not query.confirmed or states == ["finished"]


def _key_is_taken(write: Write, record: Record) -> bool:
    return write.claim.is_repeated or any(
        other is not write
        and other.claim == write.claim
        and other.sent_at < write.ended_at
        and other.adds.batch in record.batches_seen
        for other in record.writes
    )


def _excused(query: Query, record: Record) -> bool:
    if query.error.sqlstate == KEY_REPEATED and isinstance(query, Write) and query.claim:
        return _key_is_taken(query, record)
    if query.error.sqlstate == _UNREACHABLE:
        names_a_file = re.search(r"\w+/[\w-]+\.parquet", query.error.message)
        return bool(names_a_file) and record.workers_out_at_once(query) >= COPIES
    lost = lost_its_coordinator(query, record)
    return lost or found_no_table(query) or first.excused(query, record)
