"""Grants and views keep to their own columns through time, and writes outlast an `ALTER`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.bugs import known_issue
from tests.rights.conftest import ann, ben, boss, cluster, log_in, new_analyst

__all__ = ["ann", "ben", "boss", "cluster", "log_in", "new_analyst"]

DENIED = "42501"
#: The second statement writes the table again.
SHIFT = """ALTER TABLE t RENAME note TO memo; ALTER TABLE t ALTER id SET NOT NULL;
    ALTER TABLE t RENAME label TO note"""


@pytest.fixture
def then(ann, ben) -> str:
    """A time at which `t` had a secret in `note`."""
    ann(f"""GRANT USAGE ON SCHEMA {ann} TO {ben};
        CREATE TABLE t AS SELECT 1 AS id, 'open' AS label, 'secret' AS note""")
    ann("ALTER TABLE t SET (retention = '1 day')")
    return f"'{ann('SELECT now()')[0][0]}'"


def test_a_restore_keeps_a_grant_on_its_own_column(ann, ben, then):
    ann(f"GRANT SELECT (label) ON t TO {ben}; {SHIFT}")
    ann(f"RESTORE TABLE t TO TIMESTAMP {then}")
    assert ben.refusal(f"SELECT note FROM {ann}.t") == DENIED
    assert ben(f"SELECT label FROM {ann}.t") == [("open",)]


def test_a_restore_keeps_a_view_on_its_own_column(ann, then):
    ann(f"CREATE VIEW v AS SELECT label FROM t; {SHIFT}")
    ann(f"RESTORE TABLE t TO TIMESTAMP {then}")
    assert ann("SELECT * FROM v") == [("open",)]


def test_a_grant_on_a_column_does_not_reach_past_a_replacement(ann, ben, then):
    ann("ALTER TABLE t DROP note")
    ann("CREATE OR REPLACE TABLE t AS SELECT id, label, 'masked' AS note FROM t")
    ann(f"GRANT SELECT (note) ON t TO {ben}")
    assert ben.refusal(f"SELECT note FROM {ann}.t FOR SYSTEM_TIME AS OF {then}") == DENIED


@pytest.mark.parametrize(
    "undo", ["RESTORE TABLE t TO TIMESTAMP {}", "ALTER TABLE t RENAME TO u; UNDROP TABLE t"]
)
def test_nor_does_it_when_the_replacement_is_undone(boss, ann, ben, then, undo):
    ann(f"GRANT SELECT (note) ON t TO {boss}")
    ann("CREATE OR REPLACE TABLE t AS SELECT id, label, 'masked' AS note FROM t")
    ann(f"GRANT SELECT (note) ON t TO {ben}")
    ann(undo.format(then))
    assert ben.refusal(f"SELECT note FROM {ann}.t") == DENIED


@pytest.mark.parametrize(
    ("change", "row"),
    [
        ("ADD note TEXT DEFAULT 'new'", (1, "one", "new")),
        ("RENAME word TO term", (1, "one")),
        ("ALTER id TYPE BIGINT", (1, "one")),
        ("DROP id, ADD id INT", ("one", None)),
    ],
)
def test_a_copy_outlasts_a_change_of_columns(ann, log_in, change, row):
    loader = log_in(ann)
    ann("CREATE TABLE t (id INT NOT NULL, word TEXT)")
    loader("SET statement_timeout = '5s'")
    with loader.connection.cursor().copy("COPY t FROM STDIN") as copy:
        ann(f"ALTER TABLE t {change}")
        copy.write_row([1, "one"])
    assert ann("SELECT * FROM t") == [row]


def test_an_update_outlasts_changes_of_other_columns(ann, log_in):
    ann("CREATE TABLE t (id INT, n INT, a INT DEFAULT 1, b INT DEFAULT 2, c INT DEFAULT 3)")
    ann("INSERT INTO t (id, n) SELECT generate_series(0, 2), 0")

    def count_up(user, row: int) -> None:
        for _ in range(25):
            user(f"UPDATE t SET n = n + 1 WHERE id = {row}")

    with ThreadPoolExecutor(3) as pool:
        updates = [pool.submit(count_up, log_in(ann), row) for row in range(3)]
        while not all(it.done() for it in updates):
            ann("ALTER TABLE t ADD extra INT DEFAULT 4")
            ann("ALTER TABLE t DROP extra")
    assert [it.result() for it in updates] == [None] * 3
    assert ann("SELECT n, a, b, c FROM t") == [(25, 1, 2, 3)] * 3


@known_issue("it comes back as a plain table", fails_with="42809: .* is not a materialized view")
def test_a_materialized_view_that_is_undropped_can_be_refreshed(ann):
    ann("CREATE TABLE t AS SELECT 1 AS n; CREATE MATERIALIZED VIEW kept AS SELECT n FROM t")
    ann("ALTER TABLE kept SET (retention = '1 day')")
    ann("DROP MATERIALIZED VIEW kept")
    ann("UNDROP TABLE kept; INSERT INTO t VALUES (2)")
    ann("REFRESH MATERIALIZED VIEW kept")
    assert ann("SELECT n FROM kept ORDER BY n") == [(1,), (2,)]


@known_issue("its text is taken for a time", fails_with="0A000: adding a second default")
def test_a_column_with_an_array_for_its_default_can_follow_one_with_a_date(ann):
    ann("CREATE TABLE t AS SELECT 1 AS id")
    ann("ALTER TABLE t ADD since DATE DEFAULT '2026-01-01'")
    ann("ALTER TABLE t ADD tags INT[] DEFAULT '{1}'")
    assert ann("SELECT tags FROM t") == [([1],)]
