"""A view that hides rows, and whose own expressions can fail on them, is computed apart."""

import psycopg
import pytest

from harness.web import ask, log_in
from tests.bugs.test_security import ada, cluster, grant_view, root

__all__ = ["ada", "cluster", "root"]

#: Shows the ids 1, 4 and 7. Its condition could fail, but does not.
ISOLATED = "FROM staff WHERE 3 / (department + 2) = 1 AND department + 0 > 0"


def ids(connection: psycopg.Connection, sql: str) -> list[int]:
    return [row[0] for row in connection.execute(sql)]


@pytest.mark.parametrize("bound", [0, 1999, 2000, 9000])
def test_a_condition_cannot_search_for_a_hidden_value(root, ada, bound):
    view = """SELECT id, salary FROM (SELECT * FROM staff WHERE 1 / (salary - 2000) <> random()) s
        JOIN (SELECT 1 AS department) shown USING (department)"""
    grant_view(root, "searched", view)
    with pytest.raises(psycopg.errors.DivisionByZero):
        ada.execute(f"SELECT id FROM searched WHERE salary > {bound}")


@pytest.mark.parametrize("limit", ["", "LIMIT 3", "LIMIT 5 OFFSET 0"])
def test_an_isolated_view_keeps_its_order(root, ada, limit):
    grant_view(root, "sorted", f"SELECT id {ISOLATED} ORDER BY -salary {limit}")
    assert ids(ada, "SELECT id FROM sorted") == [7, 4, 1]
    assert ids(ada, "SELECT id FROM sorted LIMIT 1 OFFSET 1") == [4]
    assert ids(ada, "SELECT id FROM sorted WHERE id < 7") == [4, 1]
    assert ids(ada, "SELECT array_agg(id) FROM sorted") == [[7, 4, 1]]


@pytest.mark.parametrize(
    "view",
    [
        f"SELECT id, id + 0 AS copy, 12 / (id - 4) AS ratio {ISOLATED}",
        f"SELECT id, id + 0 AS copy, min(12 / (id - 4)) AS ratio {ISOLATED} GROUP BY id",
        "SELECT id, id + 0 AS copy, 12 / (id - 4) AS ratio FROM staff WHERE department = 1",
    ],
)
def test_a_shown_row_fails_only_if_its_value_is_read(root, ada, view):
    grant_view(root, "ratios", view)
    assert sorted(ids(ada, "SELECT id FROM ratios")) == [1, 4, 7]
    assert sorted(ids(ada, "SELECT ratio FROM ratios WHERE id <> 4")) == [-4, 4]
    assert sorted(ids(ada, "SELECT ratio FROM ratios WHERE copy <> 4")) == [-4, 4]
    with pytest.raises(psycopg.errors.DivisionByZero):
        ada.execute("SELECT ratio FROM ratios")


def test_each_use_of_an_isolated_view_draws_its_own_values(root, ada):
    grant_view(root, "drawn", f"SELECT id, random() AS x {ISOLATED}")
    sql = "SELECT count(*) FROM drawn a JOIN drawn b USING (id) WHERE a.x <> b.x"
    assert ids(ada, sql) == [3]


def test_a_view_that_cannot_fail_on_hidden_rows_is_not_isolated(cluster, root, ada):
    """The plan is hidden from the reader, but an administrator sees it in the history."""
    view = """SELECT id, doubled FROM (SELECT *, salary * 2 AS doubled FROM staff) s
        JOIN (SELECT department FROM staff WHERE name = 'person 1') own USING (department)"""
    grant_view(root, "safe", view)
    assert ids(ada, "SELECT doubled FROM safe WHERE id = 7") == [14000]
    [query] = ids(root, "SELECT max(query_id) FROM system.queries")
    http = cluster.addresses["http"]
    shown = ask(http, f"/api/queries/{query}", Cookie=log_in(http, "root", "root")).text
    assert "id = 7" in shown and "shared" not in shown.lower(), shown
