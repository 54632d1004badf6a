"""Says what a run did, so that a reader can tell how much its verdict is worth."""

from collections import Counter
from datetime import datetime, timezone

from tabulate import tabulate

from tests.checker.record import Fault, Query, Record

_VIOLATIONS_SHOWN = 8
#: A fault counts as hitting a pivot if it begins this soon after one, while the query runs.
_PIVOT_SECONDS = 0.25


def summary(record: Record) -> str:
    queries = record.queries
    entries = [entry for query in queries for entry in query.entries]
    failed = [query for query in queries if query.error]
    errors = Counter(
        f"{query.error.sqlstate or 'connection lost'} {'after' if query.rows else 'before'} a row"
        for query in failed
    )
    pivots = Counter(pivot.kind for entry in entries for pivot in entry.pivots)
    seconds = sorted(query.ended_at - query.sent_at for query in queries) or [0]
    peak = max(record.memory_peak_bytes.values(), default=0)
    lines = [
        f"{len(queries)} queries, {sum(len(query.rows) for query in queries)} rows",
        f"{len(failed)} failed: {dict(sorted(errors.items()))}",
        f"{sum(bool(entry.attempts_retried) for entry in entries)} queries had attempts retried",
        f"{pivots.total()} pivots: {dict(pivots.most_common())}",
        f"seconds a query: median {seconds[len(seconds) // 2]:.2f}, worst {seconds[-1]:.2f}",
        f"highest VmHWM: {peak >> 20} MiB of {record.memory_budget_bytes >> 20}",
        f"{len(record.faults)} faults, and how many of them began at each moment:",
    ]
    rows = []
    for kind in sorted({fault.kind for fault in record.faults}):
        moments = [_moments(fault, queries) for fault in record.faults if fault.kind == kind]
        rows.append([kind, len(moments), *map(sum, zip(*moments, strict=True))])
    headers = ["fault", "all", "in a query", "that retried", "just after a pivot", "in mid-stream"]
    return "\n".join([*lines, tabulate(rows, headers)])


def verdict(violations: dict[str, list[str]]) -> str:
    lines = []
    for check, found in violations.items():
        lines += [f"VIOLATED {len(found)} times: {check}"]
        lines += [f"  {violation}" for violation in found[:_VIOLATIONS_SHOWN]]
    return "\n".join(lines) or "Every promise held."


def timeline(record: Record) -> str:
    """Every query and fault, by the clock of the nodes' logs."""
    events = [(fault.began_at, f"FAULT {fault}, aimed at {fault.aim}") for fault in record.faults]
    for worker, at in record.memory_peak_at.items():
        events.append((at, f"PEAK of {worker}: {record.memory_peak_bytes[worker] >> 20} MiB"))
    for query in record.queries + record.hostile:
        ids = [entry.query_id for entry in query.entries]
        retried = sum(entry.attempts_retried for entry in query.entries)
        outcome = f"{len(query.rows)} rows in {query.ended_at - query.sent_at:.2f} s"
        events += [
            (query.sent_at, f"sent {query}: {query.sql}"),
            (
                query.ended_at,
                f"ended {query.tag}, id {ids}: {outcome}, {retried} retried, {query.error or 'ok'}",
            ),
        ]
    return "".join(
        f"{datetime.fromtimestamp(at, timezone.utc):%H:%M:%S.%f} {text}\n"
        for at, text in sorted(events)
    )


def _moments(fault: Fault, queries: list[Query]) -> tuple[bool, bool, bool, bool]:
    at = fault.began_at
    running = [query for query in queries if query.sent_at <= at <= query.ended_at]
    entries = [entry for query in running for entry in query.entries]
    return (
        bool(running),
        any(entry.attempts_retried for entry in entries),
        any(0 <= at - p.occurred_at <= _PIVOT_SECONDS for entry in entries for p in entry.pivots),
        any(query.first_row_at and query.first_row_at <= at for query in running),
    )
