"""An overflowing total, or a call with a bad constant, lets no reader search the hidden rows."""

import psycopg
import pytest

from tests.bugs.test_security import ada, cluster, grant_view, root

__all__ = ["ada", "cluster", "root"]

#: Only the hidden id 2 has extreme values. There are enough rows for a scan to skip some.
TABLES = """
    CREATE TABLE IF NOT EXISTS people AS SELECT i id, i % 3 team, 1.50::numeric(12, 2) AS pay,
        'n' || i AS name, timestamp '2020-01-01' AS hired, CASE i WHEN 2 THEN 'x' END AS note,
        CASE i WHEN 2 THEN 9e37 ELSE 1 END::numeric(38, 0) AS wide,
        CASE i WHEN 2 THEN 1e308 ELSE 1 END::float8 AS huge,
        CASE i WHEN 2 THEN interval '170000000 years' ELSE interval '1 day' END AS span
    FROM generate_series(1, 300000) g(i);
    CREATE TABLE IF NOT EXISTS twice AS SELECT 1 AS one FROM generate_series(1, 2)
"""
GROUPS = "SELECT id FROM people, twice GROUP BY id HAVING {} IS NOT NULL AND min(team) = 1"
WINDOWS = """SELECT id FROM (SELECT *, {} OVER (PARTITION BY id) AS total FROM people, twice) s
    WHERE total IS NOT NULL AND team = 1"""
ROWS = "SELECT id FROM people WHERE team = 1 OR {} IS NOT NULL"
OVERFLOWS = ["sum(wide)", "sum(wide::numeric)", "sum(span)", "sum(huge)"]


@pytest.fixture(autouse=True)
def tables(root):
    root.execute(TABLES)


@pytest.mark.parametrize(
    "view",
    [
        *(form.format(total) for form in (GROUPS, WINDOWS) for total in OVERFLOWS),
        ROWS.format("substr(note, 1, -1)"),
        ROWS.format("date_trunc('era', CASE id WHEN 2 THEN hired END)"),
    ],
)
def test_the_view_fails_whichever_rows_its_reader_asks_for(root, ada, view):
    grant_view(root, "failing", view)
    for condition in "id < 10", "id > 299990":
        with pytest.raises(psycopg.DataError):
            ada.execute(f"SELECT count(*) FROM failing WHERE {condition}")


@pytest.mark.parametrize(
    "view",
    [
        *(form.format(total) for form in (GROUPS, WINDOWS) for total in ("sum(pay)", "sum(team)")),
        ROWS.format("substr(name, 1, 2)"),
        ROWS.format("split_part(name, '1', 2)"),
        ROWS.format("(hired >= '2020-01-01')"),
        ROWS.format("(CASE WHEN id > 3 THEN name || '.' END)"),
    ],
)
def test_a_lookup_in_a_view_that_cannot_fail_still_skips_rows(root, ada, view):
    """The reader is told no counts, but an administrator sees them in the history."""
    grant_view(root, "sound", view)
    assert ada.execute("SELECT DISTINCT id FROM sound WHERE id = 7").fetchall() == [(7,)]
    [(query,)] = root.execute("SELECT max(query_id) FROM system.queries")
    steps = f"SELECT max(output_rows) FROM system.query_steps WHERE query_id = {query}"
    assert root.execute(steps).fetchone()[0] < 1000
