"""The judge passes a sound record, and fails each way of spoiling it for the right reason."""

import copy

import pytest

from tests.checker.hostile import attacks_end_as_documented
from tests.checker.judge import errors_follow_rows, judge
from tests.checker.record import Answer, Entry, Error, Fault, Pivot, Query, Record

ROWS = [(1, "a"), (2, "b"), (2, "b"), (3, None)]
LOST = Error(None, "server closed the connection unexpectedly")
UNREPEATABLE = Error("40001", "rows that cannot be computed again were lost")


def pivot(version: int) -> Pivot:
    return Pivot(version, "swap_sides", 10 + version, "the probe side is smaller", 5, 50, 1, 1, 0)


@pytest.fixture
def record() -> Record:
    """One query that pivots twice, and completes though a worker is killed."""
    entry = Entry(1, "finished", 10, 20, 3, len(ROWS), 1, pivots=[pivot(2), pivot(3)])
    query = Query("query-0", "case", "SELECT", sent_at=9, ended_at=21, rows=ROWS[::-1])
    query.entries = [entry]
    return Record(
        {"case": Answer(ROWS, len(ROWS))},
        memory_budget_bytes=100,
        queries=[query],
        faults=[Fault("kill", ["worker-0"], began_at=15, ended_at=16)],
        memory_peak_bytes={"worker-0": 100},
    )


def add_query(record: Record, rows: list[tuple], error: Error | None = None) -> Query:
    """Another query at the same time, with a history that agrees with its client."""
    query = copy.deepcopy(record.queries[0])
    query.rows, query.error, query.entries[0].rows_streamed = rows, error, len(rows)
    if error:
        query.entries[0].state, query.entries[0].error = "failed", error.message
    record.queries.append(query)
    return query


def kill_coordinator(record: Record, at: float = 19) -> None:
    record.faults.append(Fault("kill_coordinator", ["coordinator-0"], began_at=at, ended_at=at))


def test_a_sound_record_passes(record):
    assert judge(record) == {}


@pytest.mark.parametrize(
    "rows",
    [ROWS + ROWS[:1], ROWS[1:], [], ROWS[:2] + ROWS[:1] + ROWS[3:], ROWS[:3] + [(3, "c")]],
    ids=["doubled", "missing", "none", "one for another", "altered"],
)
def test_a_wrong_answer(record, rows):
    add_query(record, rows)
    assert list(judge(record)) == ["exact_answers"]


@pytest.mark.parametrize(
    ("killed_at", "error", "is_excused"),
    [(8, "Connection refused", True), (6, "Connection refused", False), (8, LOST.message, False)],
)
def test_t11_only_a_refusal_is_excused_by_a_death_since_the_last_probe(
    record, killed_at, error, is_excused
):
    add_query(record, [], Error(None, error)).probed_at = 7
    kill_coordinator(record, killed_at)
    assert ("no_needless_failure" not in judge(record)) == is_excused


def test_rows_out_of_order(record):
    record.answers["case"].ordered = True
    assert list(judge(record)) == ["exact_answers"]


@pytest.mark.parametrize(("rows", "right"), [(ROWS[2:], 1), (ROWS[1:], 0), (ROWS[:1] * 2, 0)])
def test_a_limit_may_keep_any_rows_but_not_more_or_twice(record, rows, right):
    record.answers["limit"] = Answer(ROWS, 2)
    add_query(record, rows).case = "limit"
    assert list(judge(record)) == ([] if right else ["exact_answers"])


def test_a_partial_answer_may_lack_rows_but_not_repeat_them(record):
    kill_coordinator(record)
    add_query(record, ROWS[1:3], LOST)
    assert judge(record) == {}
    add_query(record, ROWS[:1] * 2, LOST)
    assert list(judge(record)) == ["true_partial_answers"]


def test_only_a_coordinator_that_dies_during_a_query_excuses_its_connection(record):
    add_query(record, [], LOST)
    kill_coordinator(record, at=22)
    record.faults.append(Fault("pause_coordinator", ["coordinator-0"], began_at=9, ended_at=21))
    assert list(judge(record)) == ["no_needless_failure"]


def test_a_coordinator_that_dies_excuses_no_other_error(record):
    kill_coordinator(record)
    add_query(record, [], Error("XX000", "the planner broke an invariant"))
    assert list(judge(record)) == ["no_needless_failure"]


@pytest.mark.parametrize(
    ("unrepeatable", "second_victim", "excused"),
    [(True, "worker-1", True), (False, "worker-1", False), (True, "worker-0", False)],
)
def test_only_unrepeatable_rows_may_be_lost_and_only_with_both_copies(
    record, unrepeatable, second_victim, excused
):
    add_query(record, ROWS[:1], UNREPEATABLE).unrepeatable = unrepeatable
    record.faults.append(Fault("kill", [second_victim], began_at=17, ended_at=18))
    assert list(judge(record)) == ([] if excused else ["no_needless_failure"])


@pytest.mark.parametrize(
    ("received", "released", "retried", "right"),
    [(1, 500, 0, 1), (0, 99, 0, 1), (0, 0, 7, 1), (0, 500, 7, 0), (0, 0, 6, 0)],
)
def test_rows_are_called_lost_only_after_some_came(record, received, released, retried, right):
    (entry,) = add_query(record, ROWS[:received], UNREPEATABLE).entries
    entry.rows_streamed, entry.attempts_retried = released, retried
    assert bool(judge(record, [errors_follow_rows])) != right


def test_a_hang(record):
    add_query(record, [], LOST).hung = True
    assert list(judge(record)) == ["no_hang"]


@pytest.mark.parametrize(
    "pivots",
    [
        [pivot(3)],
        [pivot(2)],
        [pivot(2), pivot(3), pivot(4)],
        [pivot(2), pivot(3)._replace(kind="spill")],
        [pivot(2), pivot(3)._replace(observed_rows=None)],
        [pivot(2), pivot(3)._replace(occurred_at=11)],
        [pivot(2), pivot(3)._replace(occurred_at=30)],
        [pivot(2), pivot(3), pivot(3)],
    ],
    ids=["gap", "no end", "unreached", "only a spill", "no trigger", "early", "late", "twice"],
)
def test_a_flawed_log(record, pivots):
    record.queries[0].entries[0].pivots = pivots
    assert list(judge(record)) == ["whole_log"]


@pytest.mark.parametrize(
    ("name", "value"), [("state", "running"), ("error", None), ("rows_streamed", 1)]
)
def test_a_false_history_after_a_restart(record, name, value):
    kill_coordinator(record)
    setattr(add_query(record, ROWS[:2], LOST).entries[0], name, value)
    assert list(judge(record)) == ["true_history"]


def test_a_history_that_is_missing_or_late(record):
    add_query(record, ROWS).entries = []
    add_query(record, ROWS).entries_at_end = [Entry(1, "running", 10, None)]
    assert len(judge(record)["true_history"]) == 2


SPOILED_FIELDS = {
    "memory_budget": ("memory_peak_bytes", {"worker-0": 101}),
    "whole_log": ("pivots_seen", {(1, pivot(4))}),
    "confirmed_tables": ("tables_confirmed", {"saved"}),
    "nodes_recover": ("incidents", ["worker-1 died unprovoked"]),
    "nothing_left_behind": ("leftovers", ["worker-1/outputs/run is still there"]),
    "faults_hit": ("faults", []),
}


@pytest.mark.parametrize("check", SPOILED_FIELDS)
def test_a_flaw_outside_the_queries(record, check):
    setattr(record, *SPOILED_FIELDS[check])
    assert list(judge(record)) == [check]


def test_only_an_attack_excuses_a_worker_that_restarts_itself(record):
    record.own_restarts = 1
    assert list(judge(record)) == ["nodes_recover"]
    record.hostile = [Query("hostile-0", "abort", "")]
    assert judge(record) == {}


def test_a_budget_that_was_never_looked_at_has_not_held(record):
    record.memory_peak_bytes = {}
    assert list(judge(record)) == ["memory_budget"]


def test_a_slow_worker_excuses_no_lost_rows(record):
    add_query(record, ROWS[:1], UNREPEATABLE).unrepeatable = True
    record.faults.append(Fault("slow", ["worker-1"], began_at=17, ended_at=18))
    assert list(judge(record)) == ["no_needless_failure"]


def test_a_run_without_retries_has_shown_nothing(record):
    record.queries[0].entries[0].attempts_retried = 0
    assert list(judge(record)) == ["faults_hit"]


@pytest.mark.parametrize(
    ("error", "right"), [(Error("53200", ""), 1), (Error("XX000", ""), 0), (LOST, 0), (None, 0)]
)
def test_an_attack_ends_in_its_own_error(record, error, right):
    record.hostile = [Query("hostile-0", "huge_text", "", sent_at=9, ended_at=21, error=error)]
    assert right != bool(list(attacks_end_as_documented(record)))
