"""Many `LATERAL` lookups in one query, beside PostgreSQL."""

import pytest

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]

LATEST = "SELECT id FROM u WHERE id <= o.id + {nth} - 1 ORDER BY id DESC LIMIT 1"
CHAINED = "SELECT id FROM t WHERE id <> o.id AND id <> {previous}.id ORDER BY id LIMIT 1"


def lookups(lookup: str, count: int, kind: str = "LEFT", rows: str = "t o") -> str:
    names = [f"l{nth}" for nth in range(count)]
    for nth, (name, previous) in enumerate(zip(names, ["o", *names], strict=False)):
        rows += f" {kind} JOIN LATERAL ({lookup.format(nth=nth, previous=previous)}) {name} ON true"
    return f"SELECT o.id, {', '.join(f'{it}.id' for it in names)} FROM {rows} ORDER BY 1"


@pytest.mark.parametrize("kind", ["LEFT", "INNER"])
@pytest.mark.parametrize(
    "rows", ["t o", "(SELECT * FROM t ORDER BY id LIMIT 5) o", "t o JOIN u ON u.id = o.id"]
)
def test_n26_ten_lookups_of_the_same_rows(agree, kind, rows):
    agree(lookups(LATEST, 10, kind, rows))


def test_a_lookup_may_read_the_one_before_it(agree):
    agree(lookups(CHAINED, 7))


def test_a_lookup_sees_the_row_that_an_earlier_one_drew(agree):
    agree("""SELECT count(*) FROM generate_series(1, 200) o (id),
        LATERAL (SELECT id FROM t WHERE id <> o.id ORDER BY random() LIMIT 1) drawn,
        LATERAL (SELECT id FROM u WHERE id <> o.id LIMIT 1) other,
        LATERAL (SELECT id FROM t WHERE id >= drawn.id ORDER BY id LIMIT 1) same
        WHERE same.id = drawn.id""")


def test_a_lookup_raises_no_error_for_a_row_that_an_earlier_one_dropped(agree):
    smaller = "SELECT id FROM u WHERE id < o.id ORDER BY id LIMIT 1"
    failing = "SELECT id FROM u WHERE id <= 9 / (o.id - 1) ORDER BY id LIMIT 1"
    earlier = lookups(smaller, 4, "INNER").removesuffix("ORDER BY 1")
    agree(f"{earlier}, LATERAL ({failing}) z ORDER BY 1")


def test_n26_ten_lookups_may_each_read_the_one_before(agree):
    agree(lookups(CHAINED, 10))


@known_issue("a chain of eight LATERAL lookups is too large", fails_with="AssertionError.*54001")
def test_n26_so_may_ten_that_take_the_second_row(agree):
    agree(lookups(f"{CHAINED} OFFSET 1", 10))


BESIDE_UNREAD = """SELECT id, (SELECT {}(id) FROM t WHERE id < o.id)
    FROM (SELECT id, random() AS drawn, 10 / (id - 2) AS unread FROM t) o ORDER BY 1"""


def test_sql35_an_item_that_nothing_reads_cannot_fail(agree):
    agree(BESIDE_UNREAD.format("max"))


@known_issue("an unread item fails beside a subquery", fails_with="AssertionError.*22012")
def test_sql35_nor_can_it_beside_a_subquery_that_is_no_lookup(agree):
    agree(BESIDE_UNREAD.format("sum"))
