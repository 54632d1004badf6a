"""Holds a record against each promise. A check yields one sentence for each violation.

It sees only the record, so it can be tested on made-up ones. No check compares speeds: those
promises are measured by the benchmarks.
"""

import dataclasses
from collections import Counter
from collections.abc import Callable, Iterator

from tests.checker.faults import COORDINATOR_DEATHS
from tests.checker.record import ROWS_PER_CHUNK, Answer, Entry, Query, Record

_UNREPEATABLE_ROWS_LOST = "40001"
#: A broken connection, and the classes "connection exception" and "operator intervention".
_COORDINATOR_GONE = ("08", "57P")
_ROWS_SHOWN = 3
_MOST_BEGINNINGS = 8

Check = Callable[[Record], Iterator[str]]

COVERAGE: set[Check] = set()


def coverage(check: Check) -> Check:
    """Marks a check that a run has met its case. Faults go on until it has, in `run.play`."""
    COVERAGE.add(check)
    return check


def exact_answers(record: Record) -> Iterator[str]:
    """A completed query returns exactly the right multiset, in order if it asks for one."""
    for query in record.queries:
        answer = record.answers[query.case]
        if query.error is None and (flaw := _surplus(query, answer) or _shortfall(query, answer)):
            yield f"{query} {flaw}"


def true_partial_answers(record: Record) -> Iterator[str]:
    """What was streamed before an error is part of a right answer, with no row sent twice."""
    for query in record.queries:
        if query.error and (flaw := _surplus(query, record.answers[query.case])):
            yield f"{query} {flaw}, before {query.error}"


def no_needless_failure(record: Record) -> Iterator[str]:
    """A query fails only with its coordinator, or with rows that cannot be computed again."""
    for query in record.queries:
        if query.error and not query.hung and not excused(query, record):
            yield f"{query} failed with {query.error}, under {named_faults(query, record)}"


def errors_follow_rows(record: Record) -> Iterator[str]:
    """A read whose client has no row starts over, up to eight times, rather than lose rows."""
    for query in record.queries:
        if query.error and query.error.sqlstate == _UNREPEATABLE_ROWS_LOST and not query.rows:
            for entry in query.entries:
                in_first_chunk = 0 < entry.rows_streamed < ROWS_PER_CHUNK
                gave_up = not entry.rows_streamed and entry.attempts_retried >= _MOST_BEGINNINGS - 1
                if not in_first_chunk and not gave_up:
                    yield f"{query} failed before a row with {query.error}, as {entry}"


def no_hang(record: Record) -> Iterator[str]:
    for query in record.queries:
        if query.hung:
            faults = named_faults(query, record)
            yield f"{query} hung after {len(query.rows)} rows, under {faults}"


def memory_budget(record: Record) -> Iterator[str]:
    if not record.memory_peak_bytes:
        yield "no worker's peak was ever read"
    for worker, peak in record.memory_peak_bytes.items():
        if peak > record.memory_budget_bytes:
            yield f"{worker} held {peak} bytes, with a budget of {record.memory_budget_bytes}"


def whole_log(record: Record) -> Iterator[str]:
    """Each plan version is logged with its trigger and time, and no logged pivot is ever lost."""
    for query in record.queries:
        for entry in query.entries:
            yield from (f"{query} {flaw}" for flaw in _log_flaws(query, entry))
    for query_id, pivot in record.pivots_seen - record.pivots_kept:
        yield f"the log of query id {query_id} has lost {pivot}"


def true_history(record: Record) -> Iterator[str]:
    """`system.queries` agrees with the client, from the moment that the query ends."""
    for query in record.queries:
        if not query.hung and (flaw := history_flaw(query, died_with_coordinator(query, record))):
            yield f"{query} ended with {query.error} after {len(query.rows)} rows, but {flaw}"


def confirmed_tables(record: Record) -> Iterator[str]:
    for table in record.tables_confirmed - record.tables_kept:
        yield f"the table {table} was confirmed, and is gone"


def nodes_recover(record: Record) -> Iterator[str]:
    yield from record.incidents
    if record.own_restarts and not record.hostile:
        yield f"workers restarted themselves unprovoked, at least {record.own_restarts} times"


def nothing_left_behind(record: Record) -> Iterator[str]:
    yield from record.leftovers


@coverage
def faults_hit(record: Record) -> Iterator[str]:
    """A run in which no work had to be done again has shown nothing."""
    entries = [entry for query in record.queries for entry in query.entries]
    struck = [
        entry
        for query in record.queries
        if query.error is None and any(fault.overlaps(query) for fault in record.faults)
        for entry in query.entries
    ]
    if not any(entry.attempts_retried for entry in struck):
        yield "no query that completed under a fault had an attempt retried"
    if not any(entry.plan_version > 1 for entry in entries):
        yield "no query pivoted"


CHECKS: list[Check] = [
    exact_answers,
    true_partial_answers,
    no_needless_failure,
    no_hang,
    memory_budget,
    whole_log,
    true_history,
    confirmed_tables,
    nodes_recover,
    nothing_left_behind,
    faults_hit,
]


def judge(record: Record, checks: list[Check] = CHECKS) -> dict[str, list[str]]:
    """The violations of each check that has any."""
    return {check.__name__: found for check in checks if (found := list(check(record)))}


def _surplus(query: Query, answer: Answer) -> str | None:
    if answer.ordered and query.rows != answer.rows[: len(query.rows)]:
        return "has rows that are not the first of the answer, in order"
    received = Counter(query.rows)
    # Most answers are right, and comparing is much faster than subtracting.
    if received.items() != answer.multiset.items() and (surplus := received - answer.multiset):
        return f"has {surplus.total()} rows too many, such as {list(surplus)[:_ROWS_SHOWN]}"
    if len(query.rows) > answer.count:
        return f"has {len(query.rows)} rows, past its limit of {answer.count}"
    return None


def _shortfall(query: Query, answer: Answer) -> str | None:
    if len(query.rows) == answer.count:
        return None
    missing = list(answer.multiset - Counter(query.rows))[:_ROWS_SHOWN]
    return f"has {len(query.rows)} rows of {answer.count}, and lacks {missing}"


def named_faults(query: Query, record: Record) -> list[str]:
    return [str(fault) for fault in record.faults_during(query)]


def died_with_coordinator(query: Query, record: Record) -> bool:
    """Whether the query ended as one does whose coordinator dies, and one did."""
    if query.error is None or not (query.error.sqlstate or "08").startswith(_COORDINATOR_GONE):
        return False
    if query.probed_at and "Connection refused" in query.error.message:
        # A death ends when the next process is started, which is before that one listens.
        query = dataclasses.replace(query, sent_at=query.probed_at)
    return any(
        fault.kind in COORDINATOR_DEATHS and query.coordinator in (None, *fault.nodes)
        for fault in record.faults_during(query)
    )


def excused(query: Query, record: Record) -> bool:
    if query.error.sqlstate == _UNREPEATABLE_ROWS_LOST:
        # Such rows have two copies, so trouble with one worker cannot lose them.
        return query.unrepeatable and record.workers_struck_during(query) >= 2
    return died_with_coordinator(query, record)


def _log_flaws(query: Query, entry: Entry) -> Iterator[str]:
    # A spill is decided by a worker, and logged under the version that it happened in.
    pivots = [pivot for pivot in entry.pivots if pivot.kind != "spill"]
    versions = {pivot.plan_version for pivot in pivots}
    if versions != set(range(2, entry.plan_version + 1)):
        yield f"reached plan version {entry.plan_version}, and logged {sorted(versions)}"
    if len(set(pivots)) != len(pivots):
        yield "logged a pivot twice"
    if query.settings.get("adaptive") == "off" and entry.plan_version != 1:
        yield "pivoted though it may not adapt"
    times = [pivot.occurred_at for pivot in pivots]
    if times != sorted(times):
        yield "logged its pivots out of order"
    for pivot in entry.pivots:
        if None in pivot or not pivot.reason:
            yield f"logged {pivot} without its trigger"
        elif not entry.submitted_at <= pivot.occurred_at <= (entry.finished_at or 0):
            yield f"logged {pivot} outside its own lifetime"


def history_flaw(query: Query, lost_coordinator: bool) -> str | None:
    if not query.entries and lost_coordinator and not query.rows:
        return None
    if len(query.entries) != 1:
        return f"it has {len(query.entries)} rows in the history"
    (entry,) = query.entries
    # A coordinator may die after it has sent the last row, and before the client has it.
    true_states = {"failed", "finished"} if lost_coordinator else {"failed"}
    if entry.state not in (true_states if query.error else {"finished"}):
        return f"the history calls it {entry.state}"
    if entry.finished_at is None or (entry.state == "failed") != bool(entry.error):
        return f"the history has no proper end: {entry}"
    if entry.rows_streamed < len(query.rows) or (
        query.error is None and entry.rows_streamed != len(query.rows)
    ):
        return f"the history says that {entry.rows_streamed} were streamed"
    if not lost_coordinator and query.entries_at_end not in (None, query.entries):
        return f"the history changed afterwards, from {query.entries_at_end} to {query.entries}"
    return None
