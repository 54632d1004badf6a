"""The judge passes a sound record of writes, and fails each way of spoiling it."""

import pytest

from tests.checker.judge import judge
from tests.checker.record import Entry, Error, Fault, Pivot
from tests.checker.writes import keys
from tests.checker.writes.judge import CHECKS
from tests.checker.writes.record import Claim, Digest, Loss, Read, Record, Write

LOST = Error(None, "server closed the connection unexpectedly")
STOPPED = Error("57P01", "the coordinator is shutting down")
ABSENT = Error("42P01", "there is no such table")
UNREACHABLE = Error("58030", "no copy of ledger_a/00417.parquet can be reached")
REPEATED = Error("23505", "duplicate key value")
SIZE = 3


def whole(batch: int) -> Digest:
    return Digest.of_whole(batch, SIZE)


def write(record, batch, at, error=None, case="insert", table="ledger_a") -> Write:
    adds = None if case == "drop" else whole(batch)
    made = Write(f"query-{batch}", case, "", sent_at=at, ended_at=at + 1, error=error)
    made.table, made.adds, made.coordinator = table, adds, "coordinator-0"
    made.entries = [Entry(batch, "failed" if error else "finished", at, at + 1)]
    record.queries.insert(0, made)
    return made


def read(record, at, *scans, tables=("ledger_a",), error=None) -> Read:
    """Each scan has the digests that it saw. The fixture's own read stays the last."""
    rows = [(place, *digest) for place, scan in enumerate(scans) for digest in scan]
    made = Read("query-read", "read", "", sent_at=at, ended_at=at + 1, rows=rows, error=error)
    made.tables, made.coordinator = tables, "coordinator-0"
    made.entries = [Entry(0, "failed" if error else "finished", at, at + 1)]
    record.queries.insert(0, made)
    return made


def found(record) -> list[str]:
    return list(judge(record, CHECKS))


@pytest.fixture
def record() -> Record:
    """Batch 1 is confirmed by 11. From 20 to 21, batches 2 and 3 lose their coordinator."""
    record = Record({}, 100, loss=Loss("00417.parquet", UNREACHABLE))
    record.memory_peak_bytes = {"worker-0": 100}
    record.faults = [
        Fault("kill", ["worker-0"], began_at=10, ended_at=11),
        Fault("kill_coordinator", ["coordinator-0"], began_at=20, ended_at=21),
    ]
    read(record, 1000, map(whole, [1, 2, 3]))
    record.rows_on_disks = dict.fromkeys([1, 2, 3], 2 * SIZE)
    pivots = [Pivot(2, "swap_sides", 10.5, "the probe side is smaller", 5, 50, 1, 1, 0)]
    write(record, 1, 10).entries = [Entry(1, "finished", 10, 11, 2, 1, 1, pivots=pivots)]
    write(record, 2, 20, LOST)
    write(record, 3, 20, LOST)
    return record


def test_a_sound_record_passes_with_an_unknown_write_there_or_not(record):
    read(record, 30, [whole(1)])
    write(record, 4, 20, LOST)
    assert found(record) == []


@pytest.mark.parametrize(
    "more",
    [Digest(2, 2, 3, 5), Digest(2, 6, 12, 28), Digest(2, 3, 6, 12), whole(1), whole(9)],
    ids=["in part", "doubled", "other rows", "listed twice", "never written"],
)
def test_a_batch_that_is_not_whole(record, more):
    read(record, 30, [whole(1), more])
    assert "whole_writes" in found(record)


def test_a_confirmed_batch_is_missing(record):
    read(record, 10.5, [])
    assert found(record) == []
    read(record, 12, [])
    assert found(record) == ["confirmed_rows"]


def test_an_unknown_write_that_was_seen_goes_away(record):
    read(record, 30, [whole(1), whole(2)])
    read(record, 40, [whole(1)])
    assert found(record) == ["confirmed_rows"]


def test_a_refused_write_is_there(record):
    record.writes[0].error = STOPPED
    assert found(record) == ["refused_writes"]


def test_two_scans_of_one_read_differ(record):
    read(record, 20, [whole(1)], [whole(1), whole(2)], tables=("ledger_a",) * 2)
    assert found(record) == ["one_snapshot"]


def test_two_reads_see_two_orders(record):
    read(record, 20, [whole(1), whole(2)])
    read(record, 20, [whole(1), whole(3)])
    assert found(record) == ["one_snapshot"]


@pytest.mark.parametrize(
    ("at", "batches", "right"),
    [
        (45, None, True),
        (45, [5], False),
        (55, None, False),
        (55, [], False),
        (60, [5], True),
        (60, [6], True),
        (60, [5, 6], False),
        (65, [5], False),
        (75, [6], False),
        (75, None, True),
    ],
)
def test_a_table_is_made_replaced_and_dropped(record, at, batches, right):
    for batch, case in [(5, "create"), (6, "replace"), (7, "drop")]:
        write(record, batch, batch * 10, case=case, table="own_0")
    error = ABSENT if batches is None else None
    read(record, at, map(whole, batches or []), tables=("own_0",), error=error)
    assert ("latest_tables" not in found(record)) == right


@pytest.mark.parametrize(
    ("error", "second_victim", "excused"),
    [
        (UNREACHABLE, "worker-1", True),
        (UNREACHABLE, "worker-0", False),
        (Error("58030", "a file cannot be reached"), "worker-1", False),
        (UNREACHABLE._replace(sqlstate="XX001"), "worker-1", False),
        (ABSENT, "worker-1", False),
        (LOST, "coordinator-1", False),
    ],
)
def test_a_read_fails_only_by_naming_a_file_of_two_struck_workers(
    record, error, second_victim, excused
):
    kind = "kill" if second_victim.startswith("worker") else "kill_coordinator"
    record.faults.append(Fault(kind, [second_victim], began_at=10, ended_at=11))
    read(record, 10, error=error)
    assert found(record) == ([] if excused else ["no_needless_failure"])


@pytest.mark.parametrize(
    ("kind", "second_at", "excused"),
    [("pause", 11, True), ("pause", 70, False), ("kill_and_empty", 70, True), ("slow", 11, False)],
)
def test_both_holders_must_be_out_at_once(record, kind, second_at, excused):
    record.faults.append(Fault(kind, ["worker-1"], began_at=110, ended_at=112))
    second = Fault("pause", ["worker-2"], began_at=100 + second_at, ended_at=101 + second_at)
    record.faults.append(second)
    read(record, 100, error=UNREACHABLE).ended_at = 200
    assert found(record) == ([] if excused else ["no_needless_failure"])


def test_a_statement_with_no_history(record):
    read(record, 30, [whole(1)]).entries = []
    write(record, 5, 30, REPEATED).entries = []
    write(record, 6, 20, STOPPED).entries = []
    assert len(judge(record, CHECKS)["true_history"]) == 2


@pytest.mark.parametrize(("which", "state"), [(0, "running"), (2, "failed")])
def test_a_false_history(record, which, state):
    record.writes[which].entries[0].state = state
    assert found(record) == ["true_history"]


@pytest.mark.parametrize(
    ("name", "value", "check"),
    [
        ("false_claims", ["worker-0 was active with 3 files to its name"], "honest_workers"),
        ("rows_on_disks", {1: SIZE, 2: 2 * SIZE, 3: 2 * SIZE}, "every_copy"),
        ("rows_on_disks", dict.fromkeys([1, 2, 3, 4], 2 * SIZE), "every_copy"),
        ("loss", Loss("00417.parquet", None), "lost_file_is_named"),
        ("loss", Loss("00418.parquet", UNREACHABLE), "lost_file_is_named"),
    ],
)
def test_a_flaw_on_the_disks(record, name, value, check):
    setattr(record, name, value)
    assert found(record) == [check]


def test_a_run_whose_faults_met_no_write_has_shown_nothing(record):
    del record.faults[0]
    assert found(record) == ["faults_hit"]


@pytest.mark.parametrize(
    ("claims", "right"),
    [({1: (7,), 2: (8,)}, True), ({1: (7,), 2: (7,)}, False), ({1: (7, True)}, False)],
    ids=["two keys", "one key from two writes", "one key twice in a write"],
)
def test_a_key_is_there_once(record, claims, right):
    for made in record.writes:
        if claim := claims.get(made.adds.batch):
            made.claim = Claim(made.table, *claim)
    assert right != bool(list(keys.unique_keys(record)))


@pytest.mark.parametrize(
    ("rival", "at", "right"), [(1, 30, True), (1, 5, False), (4, 30, False), (None, 30, False)]
)
def test_a_write_is_refused_only_for_a_key_that_is_there(record, rival, at, right):
    write(record, 4, 20, LOST)
    write(record, 5, at, REPEATED)
    for made in record.writes:
        if made.adds.batch in (5, rival):
            made.claim = Claim(made.table, 7)
    assert found(record) == ([] if right else ["no_needless_failure"])
