"""The judge passes a sound record of takeovers, and fails each way of spoiling it."""

import copy

import pytest

from tests.checker.judge import judge
from tests.checker.record import Answer, Entry, Fault, Query, Record
from tests.checker.takeover.judge import CHECKS
from tests.checker.test_judge import LOST, ROWS, add_query, pivot

SHELL, POSTGRES = "query-1", "query-2"
OWNER, OTHER = "coordinator-0", "coordinator-1"


@pytest.fixture
def record() -> Record:
    """The shell's answer pivots, begins to stream, and is taken over."""
    entry = Entry(1, "finished", 10, 20, 3, len(ROWS), takeovers=1, pivots=[pivot(2), pivot(3)])
    query = Query("query-0", "case", "SELECT", coordinator=OWNER, rows=ROWS, entries=[entry])
    query.sent_at, query.first_row_at, query.ended_at = 9, 14, 21
    faults = [Fault("kill_coordinator", [OWNER], began_at=15, ended_at=16)]
    answers, peaks = {"case": Answer(ROWS, len(ROWS))}, {"worker-0": 100}
    return Record(answers, 100, queries=[query], faults=faults, memory_peak_bytes=peaks)


def found(record: Record) -> list[str]:
    return list(judge(record, CHECKS))


def fail(record: Record, tag: str, sqlstate: str | None, at: str = OWNER) -> None:
    query = add_query(record, ROWS[:1], LOST._replace(sqlstate=sqlstate))
    query.tag, query.coordinator = tag, at


def strike(record: Record, kind: str, node: str, seconds: float = 1) -> None:
    record.faults.append(Fault(kind, [node], began_at=10, ended_at=10 + seconds))


def test_a_sound_record_passes(record):
    assert found(record) == []


@pytest.mark.parametrize("rows", [ROWS + ROWS[1:2], ROWS[1:], ROWS + [("id,label\n",)]])
def test_a_row_is_resent_or_skipped_or_a_second_header_is_printed(record, rows):
    add_query(record, rows)
    assert found(record) == ["exact_answers"]


@pytest.mark.parametrize(
    ("sqlstate", "also", "excused"),
    [
        ("08006", None, False),
        ("55006", None, False),
        ("40001", None, False),
        ("40001", "worker-0", False),
        ("57P03", None, False),
        ("57P03", "database", True),
        ("XX000", "database", False),
    ],
)
def test_the_shell_outlives_any_coordinator(record, sqlstate, also, excused):
    fail(record, SHELL, sqlstate)
    if also:
        strike(record, "kill", also)
    assert found(record) == ([] if excused else ["unbroken_answers"])


@pytest.mark.parametrize(("name", "value"), [("unrepeatable", True), ("last_row_at", 14)])
def test_a_page_may_be_lost_twice_only_if_it_is_unrepeatable_or_slow(record, name, value):
    fail(record, SHELL, "40001")
    setattr(record.queries[-1], name, value)
    assert found(record) == ["unbroken_answers"]
    strike(record, "kill", "worker-0")
    assert found(record) == []


@pytest.mark.parametrize(
    ("sqlstate", "kind", "seconds", "excused"),
    [
        (None, "kill_coordinator", 1, True),
        (None, "pause_coordinator", 30, False),
        ("55006", "pause_coordinator", 30, True),
        ("55006", "pause_coordinator", 5, False),
        ("57P03", "cut_coordinator_from_database", 20, True),
        ("XX000", "cut_coordinator_from_database", 20, False),
    ],
)
def test_a_postgres_client_fails_only_with_its_own_server(record, sqlstate, kind, seconds, excused):
    fail(record, POSTGRES, sqlstate, at=OTHER)
    assert found(record) == ["explicit_errors"]
    strike(record, kind, OTHER, seconds)
    assert found(record) == ([] if excused else ["explicit_errors"])


@pytest.mark.parametrize(("state", "right"), [("failed", 1), ("finished", 0), ("running", 0)])
def test_only_one_try_may_finish(record, state, right):
    record.queries[0].entries.append(Entry(0, state, 9, 10, error="its coordinator died"))
    assert found(record) == ([] if right else ["one_true_history"])


def test_the_history_counts_other_rows_than_the_shell_printed(record):
    record.queries[0].entries[0].rows_streamed += 1
    assert found(record) == ["one_true_history"]


def test_the_old_owner_wakes_and_writes(record):
    query = record.queries[0]
    query.entries_at_end = copy.deepcopy(query.entries)
    query.entries[0].pivots.append(pivot(3))
    assert found(record) == ["whole_log", "one_true_history"]


def test_the_new_owner_begins_another_log(record):
    del record.queries[0].entries[0].pivots[0]
    assert found(record) == ["whole_log"]


def test_a_run_without_a_takeover_in_mid_stream_has_shown_nothing(record):
    record.queries[0].first_row_at = 17
    assert found(record) == ["takeovers_hit"]
