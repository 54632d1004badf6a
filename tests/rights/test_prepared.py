"""A lookup that has run many times is resolved anew each time, however it was prepared."""

import psycopg
import pytest

LOOKUP = "SELECT v FROM t WHERE k = {}"


@pytest.mark.parametrize("prepared_by", ["nobody", "the protocol", "PREPARE"])
def test_no_plan_outlives_a_change_of_names_or_rights(cluster, log_in, boss, ann, ben, prepared_by):
    ben = log_in(ben, cluster.coordinators[1])
    for owner, table, value in [(ann, "t", "first"), (ann, "u", "second"), (ben, "t", "own")]:
        owner(f"CREATE TABLE {table} (k int PRIMARY KEY, v text, w text)")
        owner(f"INSERT INTO {table} VALUES (1, '{value}', 'other')")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON t TO {ben}")
    # Once psycopg has prepared a statement by itself, it sends DEALLOCATE ALL after each DROP.
    ben.connection.prepare_threshold = 1000
    ben(f"PREPARE lookup (int) AS {LOOKUP.format('$1')}")

    def look_up() -> str:
        try:
            if prepared_by == "the protocol":
                return ben.connection.execute(LOOKUP.format("%s"), [1], prepare=True).fetchone()[0]
            return ben("EXECUTE lookup (1)" if prepared_by == "PREPARE" else LOOKUP.format(1))[0][0]
        except psycopg.Error as error:
            return error.sqlstate

    for user, change, expected in [
        (ben, "RESET search_path", "own"),
        (ben, f"SET search_path = {ann}", "first"),
        (ben, "CREATE TEMP TABLE t AS SELECT 1 AS k, 'temporary' AS v", "temporary"),
        (ben, "DROP TABLE t", "first"),
        (ann, "ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t", "42501"),
        (ann, f"GRANT SELECT (k, v) ON t TO {ben}", "second"),
        (ann, "ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME w TO v", "42501"),
        (boss, f"GRANT {ann} TO {ben}", "other"),
        (boss, f"REVOKE {ann} FROM {ben}", "42501"),
        (ann, f"REVOKE USAGE ON SCHEMA {ann} FROM {ben}", "42P01"),
    ]:
        user(change)
        assert [look_up() for _ in range(4)] == [expected] * 4, change
