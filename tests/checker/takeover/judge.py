"""The promises about coordinators. The first scenario's checks hold too, but for the excuses."""

from collections.abc import Iterator
from dataclasses import replace

from tests.checker import judge as first
from tests.checker.record import Query, Record
from tests.checker.several import lost_its_coordinator, met_no_database
from tests.checker.takeover.clients import uses_shell

_ROWS_LOST = "40001"
#: The shell prints a part of a page only if the page has been arriving for this long.
_SLOW_PAGE_SECONDS = 5


def unbroken_answers(record: Record) -> Iterator[str]:
    """No fault of a coordinator alone ends a query of the shell."""
    for query in record.queries:
        if uses_shell(query) and query.error and not query.hung and not _may_break(query, record):
            yield _failure(query, record)


def explicit_errors(record: Record) -> Iterator[str]:
    """A PostgreSQL client fails only with its own coordinator, and with a documented error."""
    for query in record.queries:
        if uses_shell(query) or not query.error or query.hung:
            continue
        if not first.excused(query, record) and not lost_its_coordinator(query, record):
            yield _failure(query, record)


def one_true_history(record: Record) -> Iterator[str]:
    """One query gave all the rows and says so at every coordinator. Every other try has failed."""
    for query in record.queries:
        if not query.hung and (flaw := _history_flaw(query, record)):
            yield f"{query} ended with {query.error} after {len(query.rows)} rows, but {flaw}"


@first.coverage
def takeovers_hit(record: Record) -> Iterator[str]:
    """A run in which no half-delivered answer changed hands has shown nothing."""
    if not any(resumed_in_mid_stream(query, record) for query in record.queries):
        yield "no answer was taken over after its first row"
    if not any(entry.plan_version > 1 for query in record.queries for entry in _taken_over(query)):
        yield "no query that pivoted was taken over"


CHECKS = [
    first.exact_answers,
    first.true_partial_answers,
    unbroken_answers,
    explicit_errors,
    first.no_hang,
    first.memory_budget,
    first.whole_log,
    one_true_history,
    first.nodes_recover,
    first.nothing_left_behind,
    takeovers_hit,
]


def resumed_in_mid_stream(query: Query, record: Record) -> bool:
    return bool(_taken_over(query) and query.first_row_at) and any(
        query.coordinator in fault.nodes and query.first_row_at <= fault.began_at
        for fault in record.faults_during(query)
    )


def _taken_over(query: Query) -> list:
    return [entry for entry in query.entries if entry.takeovers and entry.state == "finished"]


def _failure(query: Query, record: Record) -> str:
    return (
        f"{query} at {query.coordinator} failed after {len(query.rows)} rows with {query.error}, "
        f"under {first.named_faults(query, record)}"
    )


def _may_break(query: Query, record: Record) -> bool:
    if query.error.sqlstate != _ROWS_LOST:
        return met_no_database(query, record)
    struck = {node for fault in record.faults_during(query) for node in fault.nodes}
    with_coordinator = any(node.startswith("coordinator") for node in struck)
    lost_a_page = with_coordinator and record.workers_struck_during(query) > 0 and bool(query.rows)
    may_be_half_printed = query.last_row_at - query.sent_at >= _SLOW_PAGE_SECONDS
    return (lost_a_page and (query.unrepeatable or may_be_half_printed)) or first.excused(
        query, record
    )


def _history_flaw(query: Query, record: Record) -> str | None:
    if not uses_shell(query):
        return first.history_flaw(query, lost_its_coordinator(query, record))
    # The shell sends a query again if its coordinator failed before any row came.
    tries = sorted(query.entries, key=lambda entry: (entry.state == "finished", entry.submitted_at))
    for entry in tries[:-1]:
        if entry.state not in ("failed", "cancelled") or not record.faults_during(query):
            return f"it was also run as {entry}"
    at_end = query.entries_at_end and [
        entry for entry in query.entries_at_end if tries and entry.query_id == tries[-1].query_id
    ]
    last = replace(query, entries=tries[-1:], entries_at_end=at_end)
    return first.history_flaw(last, bool(query.error) and met_no_database(query, record))
