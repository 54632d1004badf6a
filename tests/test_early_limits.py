"""A `LIMIT` that keeps the order of its rows does no work for the rows beyond it."""

import pytest

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, cases, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]

#: Each has 1, 2 and 3 first, and a 9 later.
SOURCES = [
    "generate_series(1, 20) g(n)",
    "generate_series(1, 900000) g(n)",
    "generate_series(1, 3000000) g(n)",
    "unnest(ARRAY[1, 2, 3, 9]) g(n)",
    "(VALUES (1), (2), (3), (9)) g(n)",
    "(SELECT id * id AS n FROM u ORDER BY nullif(id, 3)) g",
]


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize(
    "items",
    [
        "10 / (9 - n), (SELECT max(id) FROM u)",
        "(SELECT 10 / (9 - n) FROM u WHERE id = 1)",
        "(SELECT id FROM u WHERE id = 1 OR n = 9)",
    ],
)
def test_a_select_list_with_a_subquery_fails_for_no_later_row(agree, items, source):
    agree(f"SELECT n, {items} FROM {source} LIMIT 3")
    agree(f"SELECT array_agg(n) FROM (SELECT n, {items} FROM {source} LIMIT 2 OFFSET 1) s")


@pytest.mark.parametrize("seed", ["SELECT id FROM u WHERE id = 1", "SELECT 1"])
def test_a_limit_ends_a_recursion_beside_a_correlated_subquery(agree, seed):
    agree(f"""SET statement_timeout = '60s';
        WITH RECURSIVE r(n) AS ({seed} UNION ALL SELECT n + 1 FROM r)
        SELECT n, (SELECT 10 / (9 - n) FROM u WHERE id = 1) FROM r LIMIT 3""")


@cases(
    items="SELECT g, generate_series(1, g) FROM generate_series(1, 90000) g LIMIT 4",
    condition="SELECT g FROM generate_series(1, 90000) g WHERE 10 / (80000 - g) >= 0 LIMIT 3",
)
def test_a_short_series_ends_at_its_limit(agree, sql):
    """The first would have four billion rows."""
    agree(f"SET statement_timeout = '60s'; {sql}")


def test_a_longer_series_ends_at_its_limit(agree):
    agree("SELECT g FROM generate_series(1, 900000) g WHERE 10 / (800000 - g) >= 0 LIMIT 3")


@known_issue(
    "under a LIMIT, a condition can meet the later slices of a long series",
    strict=False,
    fails_with="AssertionError.*22012",
)
def test_a33_a_limit_is_not_failed_by_a_later_slice(agree):
    agree("SELECT g FROM generate_series(1, 900000) g WHERE 10 / (g < 100000)::int > 0 LIMIT 3")
