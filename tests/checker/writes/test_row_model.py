"""The model of changed rows accepts a true record, and catches each kind of forgery."""

from dataclasses import replace

import pytest

from tests.checker.writes.row_model import Event, violations


def event(number: int, outcome: str, logs: dict[int, str], deletes=(), lasts=0.5) -> Event:
    rows = [(g, log, 1, 1) for g, log in logs.items()]
    return Event(number, number, number + lasts, outcome, rows, list(deletes))


PAST = [
    event(1, "confirmed", {0: "1", 1: "1", 2: "1", 8: "1"}),
    event(2, "confirmed", {0: "1 2", 8: "1"}, deletes=[8]),
    event(3, "refused", {}),
    event(4, "confirmed", {1: "1 4", 2: "1 4"}, lasts=9),
]
NOW = {0: "1 2", 1: "1", 2: "1"}


def test_a_true_record_passes():
    unknown = event(6, "unknown", {}, deletes=[0])
    later = event(7, "read", {1: "1 4", 2: "1 4 6"})
    assert not list(violations([*PAST, event(5, "read", NOW), unknown, later]))


@pytest.mark.parametrize(
    ("forged", "complaint"),
    [
        (event(5, "read", NOW | {8: "1"}), "had been deleted"),
        (event(5, "read", NOW | {0: "1"}), "an old version"),
        (event(5, "read", {1: "1", 2: "1"}), "nobody has deleted"),
        (event(5, "read", NOW | {1: "1 4"}), "a part of"),
        (event(5, "read", NOW | {0: "1 2 3"}), "refused"),
        (event(5, "read", NOW | {0: "1 2 2"}), "twice"),
        (event(5, "confirmed", {0: "1 5"}), "is lost"),
        (event(5, "confirmed", {8: "1 5"}), "changed it since"),
        (event(5, "confirmed", {8: "1"}, deletes=[8]), "changed it since"),
        (Event(5, 5, 6, "confirmed", [(9, "5", 2, 2)]), "once"),
        (Event(5, 5, 6, "read", [(0, "1", 1, 1), (0, "1 2", 1, 1)]), "two versions"),
    ],
)
def test_a_forgery_is_caught(forged, complaint):
    assert complaint in " ".join(violations([*PAST, forged]))


def test_a_read_of_the_past_is_judged_by_its_time():
    def complaints(*reads: tuple[float, dict]) -> str:
        late = [replace(event(20, "read", logs), sent_at=at, is_past=True) for at, logs in reads]
        return " ".join(violations([*PAST, *late]))

    first, last = dict.fromkeys([0, 1, 2, 8], "1"), NOW | {1: "1 4", 2: "1 4"}
    assert not complaints((1.7, first), (2.7, NOW), (5, NOW), (6, last))
    assert "an old version" in complaints((2.7, first))
    assert "from after its end" in complaints((2.7, last))
    assert "nobody has deleted" in complaints((1.7, {0: "1", 1: "1", 2: "1"}))
    assert "as of one time" in complaints((5, NOW), (5, last))
