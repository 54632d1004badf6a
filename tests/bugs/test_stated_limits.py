"""Limits of docs/known-issues.md that belong to no one bug."""

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, both_refuse, ours, referee, servers

__all__ = ["agree", "both_refuse", "ours", "referee", "servers"]


@known_issue("it does not find a key that was added later", fails_with="42704")
def test_on_constraint_takes_the_name_of_an_added_key(agree):
    agree("""CREATE TABLE keyed (a int); ALTER TABLE keyed ADD CONSTRAINT once UNIQUE (a);
        INSERT INTO keyed VALUES (1), (1) ON CONFLICT ON CONSTRAINT once DO NOTHING;
        SELECT * FROM keyed""")


@known_issue("a NULL that is computed once spares the other side", fails_with="AssertionError")
def test_a_case_of_a_volatile_null_raises_the_errors_of_its_branches(both_refuse):
    both_refuse("""SELECT CASE nullif((random() * 0)::int, 0) WHEN 1 / (id - id) THEN 1 END
        FROM u WHERE id = 1""")


def test_a_seeded_sample_of_a_transactions_rows_outlasts_its_commit(ours):
    ours.execute("CREATE TABLE sampled AS SELECT n FROM generate_series(1, 1000) g (n)")
    ours.execute("DELETE FROM sampled WHERE n % 3 = 0")
    ours.execute("VACUUM sampled")
    sample = "SELECT n FROM sampled TABLESAMPLE BERNOULLI (50) REPEATABLE (7) ORDER BY n"
    with ours.transaction():
        ours.execute("INSERT INTO sampled SELECT n FROM generate_series(1001, 1100) g (n)")
        before = ours.execute(sample).fetchall()
    assert ours.execute(sample).fetchall() == before
