"""A short run of the fuzzer. `python -m tests.fuzz` makes a long one."""

import pytest

from tests.fuzz import (
    borrowed,
    bounds,
    conditions,
    exports,
    loading,
    meetings,
    parameters,
    sessions,
    statements,
    untyped_texts,
    windows,
)
from tests.fuzz.expressions.run import servers
from tests.fuzz.rounds import FIRST_VOLATILE_SEED, play

ROUNDS = 4


@pytest.mark.parametrize("first_seed", range(1, 33, ROUNDS))
def test_random_queries(tmp_path, first_seed):
    tally = play(tmp_path, range(first_seed, first_seed + ROUNDS))
    assert not tally.failures, "\n".join(tally.failures[:3])
    assert not tally.disputed, tally
    assert tally.pivots["broadcast_to_shuffle"] and tally.pivots["shuffle_to_broadcast"], tally


def test_random_queries_with_volatile_parts(tmp_path):
    tally = play(tmp_path, range(FIRST_VOLATILE_SEED, FIRST_VOLATILE_SEED + 2 * ROUNDS, 2))
    assert not tally.failures, "\n".join(tally.failures[:3])
    assert not tally.disputed, tally


def test_borrowed_functions_agree_with_duckdb(connection):
    answered, failures = borrowed.run(connection, seed=1, cases=1500)
    assert not failures, "\n".join(failures[:5])
    assert len(answered) == len(set(borrowed.KINDS)) and answered.total() > 1000, answered


def test_random_conditions(tmp_path):
    answered, wrong = conditions.compare(tmp_path, seed=1, count=500)
    assert not wrong, "\n".join(wrong[:3])
    assert answered > 1400


@pytest.mark.parametrize("first", [1, 201, statements.FIRST_WIDE_SEED + 200])
def test_whole_statements_agree_with_postgres(tmp_path, first):
    found = statements.fuzz(tmp_path, range(first, first + 200))
    assert not [shown for verdict, shown in found if verdict not in ("same", "invalid")]


def test_declared_types_meet_as_in_postgres(tmp_path):
    found = list(meetings.fuzz(tmp_path, range(1, 601)))
    assert not [shown for verdict, shown in found if verdict not in ("same", "invalid")]
    assert sum(verdict == "same" for verdict, _ in found) > 570


def test_untyped_parameters_take_the_type_of_text_that_postgres_gives_them(tmp_path):
    found = list(untyped_texts.fuzz(tmp_path, range(1, 1001)))
    assert not [shown for verdict, shown in found if verdict in ("differs", "refused")]
    assert sum(verdict == "same" for verdict, _ in found) > 860


def test_unasked_orders_agree_with_postgres(tmp_path):
    found = statements.fuzz(tmp_path, range(1408, 3008, 8))
    assert not [shown for verdict, shown in found if verdict != "same"]


def test_chains_without_brackets_agree_with_postgres(tmp_path):
    first = statements.FIRST_GROUPING_SEED + 1
    found = list(statements.fuzz(tmp_path, range(first, first + 2000, 4)))
    assert not [shown for verdict, shown in found if verdict not in ("same", "invalid")]
    assert sum(verdict == "same" for verdict, _ in found) > 350


def test_false_statistics_change_no_answer(tmp_path):
    findings, _ = bounds.fuzz(tmp_path, range(len(bounds.FORGERIES)), filters=25)
    assert not findings, "\n".join(findings[:3])


@pytest.fixture(scope="module")
def both(tmp_path_factory):
    with servers(tmp_path_factory.mktemp("servers")) as both:
        yield both


def test_conversations_agree_with_postgres(both):
    for seed in range(1, 13):
        assert not sessions.converse(both, seed)


def test_parameters_agree_with_postgres(both):
    compared, found = parameters.fuzz(both, 1, r"^(lag|substr\(|round|make_|array_app)| (\*|IN) ")
    assert compared.total() > 400 and not found


def test_random_windows_on_the_smallest_worker(tmp_path):
    assert windows.fuzz(tmp_path, range(1, 13)) == []


@pytest.mark.parametrize("share", range(2))
def test_exports_read_back_the_same(tmp_path, share):
    """A sixth of the cases, with every shape among them."""
    trips = exports.run(tmp_path, lambda number, _: number % 13 == share)
    assert not trips.findings, "\n".join(trips.findings[:3])


@pytest.mark.parametrize("first", [1, 31])
def test_every_way_of_loading_gives_what_a_parameter_does(tmp_path, first):
    rounds = loading.run(tmp_path, range(first, first + 30))
    assert not rounds.findings, "\n".join(rounds.findings[:3])
    for way in ["copy_text", "copy_csv", "copy_binary", "ingest"]:
        assert rounds.outcomes[f"{way}: the same"] > 500, rounds.outcomes
